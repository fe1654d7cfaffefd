"""Creates the campaigns, and records edits, reads, spend reports, leases, closed days and token revocations."""

import datetime
import hashlib
import json
import random
import threading

from cluster import DAY_SECONDS, SECOND

# A request's variant selects one value of each type, so any exclusion is a bit mask of variants.
VARIANT_VALUES = {
    "countries": ["USA", "FRA", "DEU", "GBR", "JPN", "BRA", "IND", "CAN"],
    "domains": [f"page-{index}.example" for index in range(8)],
    "segments": [f"segment-{index}" for index in range(8)],
}
LIST_TYPES = list(VARIANT_VALUES)
# Each kind's number of campaigns, and its share of the requests.
KINDS = {"unlimited": (150, 0.35), "fixed": (200, 0.25), "daily": (60, 0.12), "even_flight": (40, 0.08), "even_daily": (30, 0.05),
         "edited": (8, 0.15)}
UNLIMITED_MICROS = 10**13
FALLBACK_PRICE_MICROS = 100


def format_time(time_micros):
    return datetime.datetime.fromtimestamp(time_micros // 1000 / 1000, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def list_values(value_type, mask):
    return [value for index, value in enumerate(VARIANT_VALUES[value_type]) if mask >> index & 1]


def draw_mask(generator):
    return 1 << generator.randrange(8) | 1 << generator.randrange(8)


def encode_campaign(campaign):
    targeting = {"domains": [f"group-{campaign['group_index']}.example"],
                 f"excluded_{campaign['excluded_type']}": list_values(campaign["excluded_type"], campaign["excluded_mask"]),
                 "excluded_list_ids": [name for index, name in enumerate(LIST_TYPES) if campaign["list_mask"] >> index & 1]}
    offset_minutes = campaign["zone_offset_minutes"]
    fields = {
        "id": campaign["campaign_id"], "name": str(campaign["write_index"]), "advertiser_id": f"advertiser-{campaign['group_index'] % 7}",
        "status": "active" if campaign["is_active"] else "paused", "budget_micros": campaign["budget_micros"],
        "daily_budget_micros": campaign["daily_budget_micros"], "pacing": "even" if campaign["kind"].startswith("even") else None,
        "time_zone": f"UTC{'-' if offset_minutes < 0 else '+'}00:{abs(offset_minutes):02}" if offset_minutes else None,
        "bid_price_micros": campaign["bid_price_micros"], "max_bid_price_micros": campaign["max_price_micros"],
        "start_time": campaign["flight_start"] and format_time(campaign["flight_start"]),
        "end_time": campaign["flight_end"] and format_time(campaign["flight_end"]),
        "targeting": {name: values for name, values in targeting.items() if values},
        "creatives": [{"id": campaign["campaign_id"], "width": 300, "height": 250, "markup": "ad"}]}
    return json.dumps({name: value for name, value in fields.items() if value is not None})


class Workload:
    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.campaigns = []
        self.write_counts = dict.fromkeys(LIST_TYPES, 0)
        self.revoked_tokens = []

    def create_campaigns(self, generator):
        start_time = (self.cluster.get_time() // SECOND + 8) * SECOND
        group_lines = []
        for kind, (count, share) in KINDS.items():
            zipf_sum = sum(1 / rank for rank in range(1, count + 1))
            for rank in range(1, count + 1):
                weight, price_micros = share / rank / zipf_sum, generator.randint(500, 9000)
                campaign = {
                    "campaign_id": f"{kind}-{rank}", "kind": kind, "group_index": len(group_lines), "write_index": 0, "is_active": True,
                    "bid_price_micros": price_micros, "max_price_micros": price_micros + 100, "budget_micros": UNLIMITED_MICROS,
                    "daily_budget_micros": None, "zone_offset_minutes": 0, "flight_start": None, "flight_end": None,
                    "excluded_type": "countries", "excluded_mask": 0, "list_mask": 0,
                    "demand_micros_per_second": weight * self.cluster.options.rate * price_micros}
                group_lines.append(f"{weight},{price_micros}\n")
                self.campaigns.append(campaign | self.draw_limits(campaign, start_time, generator))
                if generator.random() < 0.4:
                    self.campaigns.append(campaign | {"campaign_id": f"fallback-{campaign['group_index']}", "kind": "fallback",
                                                      "bid_price_micros": FALLBACK_PRICE_MICROS, "max_price_micros": FALLBACK_PRICE_MICROS})
        (self.cluster.output_directory / "groups.csv").write_text("".join(group_lines))
        call = self.cluster.call_wallet("POST", "/v1/campaigns:import", body="\n".join(map(encode_campaign, self.campaigns)),
                                        headers={"Content-Type": "application/x-ndjson"})
        if call.end_time > start_time:
            raise TimeoutError(f"the import ended at end_time={call.end_time}, after the flights' start_time={start_time}")
        for campaign in self.campaigns:
            self.cluster.append_row("campaigns", campaign)
            if campaign["kind"] == "edited":
                self.cluster.append_row("writes", campaign | call.describe() | {"subject": campaign["campaign_id"]})
        for list_type in LIST_TYPES:
            while self.write_list(list_type, generator, {}).status not in (200, 201):
                self.stop_event.wait(0.2)

    def draw_limits(self, campaign, start_time, generator):
        def draw_micros(min_seconds, max_seconds):
            return campaign["max_price_micros"] * 3 + int(campaign["demand_micros_per_second"] * generator.uniform(min_seconds, max_seconds))

        # One of these zones has its midnight in each minute of a run.
        zone = {"zone_offset_minutes": generator.randint(-3, 1)}
        flight_start, flight_seconds = start_time + generator.randrange(100) * SECOND, generator.randint(30, 200)
        # An even day either starts before its midnight and is short, or starts at or just after it and lasts for all of the run.
        local_midnight_time = self.cluster.midnight_time - zone["zone_offset_minutes"] * 60 * SECOND
        day_start = max(start_time, local_midnight_time + generator.choice([-generator.randint(20, 60), 0, 1]) * SECOND)
        day_seconds = (local_midnight_time - day_start) // SECOND % DAY_SECONDS or DAY_SECONDS
        return {
            "unlimited": {"excluded_type": generator.choice(LIST_TYPES), "excluded_mask": generator.choice([0, draw_mask(generator)])},
            "fixed": {"budget_micros": draw_micros(5, 0.6 * self.cluster.options.fault_seconds)},
            "daily": zone | {"daily_budget_micros": draw_micros(1, 25)},
            "even_flight": {"flight_start": flight_start, "flight_end": flight_start + flight_seconds * SECOND,
                            "budget_micros": draw_micros(flight_seconds / 10, flight_seconds / 3)},
            "even_daily": zone | {"flight_start": day_start, "daily_budget_micros": draw_micros(day_seconds / 10, day_seconds / 3)},
            "edited": zone,
        }[campaign["kind"]]

    def start_threads(self, executor, seed):
        steps = [(self.edit_campaign, dict(campaign)) for campaign in self.campaigns if campaign["kind"] == "edited"]
        steps += [(self.edit_list, list_type) for list_type in LIST_TYPES]
        steps += [(step, node) for step in (self.read_spend, self.read_leases, self.read_closed_day) for node in self.cluster.wallets]
        steps += [(self.revoke_token, None), (self.use_revoked_token, None)]
        return [executor.submit(self.repeat_step, step, argument, random.Random(f"{seed}/{index}")) for index, (step, argument) in enumerate(steps)]

    def repeat_step(self, step, argument, generator):
        """step returns the seconds until its next call."""
        while not self.stop_event.wait(step(argument, generator)):
            pass

    def call_random_wallet(self, generator, *arguments, **options):
        return self.cluster.send_request(generator.choice(self.cluster.wallets), *arguments, **options)

    def edit_campaign(self, campaign, generator):
        """Each campaign has one writer, so its writes have an order. The history check races several."""
        path = f"/v1/campaigns/{campaign['campaign_id']}"
        read = self.call_random_wallet(generator, "GET", path, timeout_seconds=1)
        spend = self.call_random_wallet(generator, "GET", f"{path}/spend?allow_stale=true", timeout_seconds=1)
        if read.status == 404:
            self.cluster.append_row("reads", read.describe() | {"subject": campaign["campaign_id"], "write_index": -1})
        if read.status != 200:
            return 0.2
        self.cluster.append_row("reads", read.describe() | {"subject": campaign["campaign_id"], "write_index": int(json.loads(read.body)["name"])})
        report = json.loads(spend.body) if spend.status == 200 else {}
        margin_micros = int(campaign["demand_micros_per_second"] * generator.choice([0, 0.1, 0.3, 1, 2])) + generator.randint(1, 30000)
        no_limits = {"is_active": True, "budget_micros": UNLIMITED_MICROS, "daily_budget_micros": None, "flight_end": None}
        changes = [{"is_active": False}, {"flight_end": (self.cluster.get_time() // 1000 + generator.randint(-2000, 1000)) * 1000},
                   {"excluded_type": generator.choice(LIST_TYPES), "excluded_mask": generator.choice([0, draw_mask(generator)])},
                   {"list_mask": generator.randrange(8)}]
        if "spent_micros" in report:
            changes += 2 * [{"budget_micros": report["spent_micros"] + margin_micros},
                            {"daily_budget_micros": max(1, report["today_spent_micros"] + generator.choice([1, 1, -1]) * margin_micros)}]
        campaign |= no_limits if generator.random() < 0.7 else {}
        campaign |= generator.choice(changes) if generator.random() < 0.7 else {}
        campaign["write_index"] += 1
        write = self.call_random_wallet(generator, "PUT", path, encode_campaign(campaign), {"If-Match": read.entity_tag},
                                        timeout_seconds=generator.choice([0.05, 1, 8, 8, 8, 8]))
        self.cluster.append_row("writes", campaign | write.describe() | {"subject": campaign["campaign_id"], "body": write.body[:300].decode()})
        return generator.choice([0, 0.2, 0.5, 1, 2])

    def edit_list(self, list_type, generator):
        read = self.call_random_wallet(generator, "GET", f"/v1/lists/{list_type}", timeout_seconds=1)
        if read.status == 200:
            self.write_list(list_type, generator, {"If-Match": read.entity_tag})
        return generator.choice([0.1, 1, 3])

    def write_list(self, list_type, generator, headers):
        mask = draw_mask(generator) if headers else 1
        body = json.dumps({"type": list_type, "values": list_values(list_type, mask)})
        call = self.call_random_wallet(generator, "PUT", f"/v1/lists/{list_type}", body, headers, timeout_seconds=8)
        self.cluster.append_row("writes", call.describe() | {"subject": list_type, "write_index": self.write_counts[list_type], "excluded_mask": mask})
        self.write_counts[list_type] += 1
        return call

    def read_spend(self, node, generator):
        self.record_reports("reports", self.cluster.send_request(
            node, "GET", generator.choice(["/v1/spend", "/v1/spend?allow_stale=true"]), timeout_seconds=3))
        return generator.uniform(0.2, 0.8)

    def record_reports(self, table, call):
        prefix = json.dumps(call.describe()).encode()[:-1]
        lines = call.body.splitlines() if call.status == 200 else [b'{"stale": true}']
        self.cluster.append_bytes(table, b"".join(prefix + b"," + line[1:] + b"\n" for line in lines))

    def read_leases(self, node, _):
        call = self.cluster.send_request(node, "GET", "/v1/cluster", timeout_seconds=2)
        if call.status == 200:
            leases = [{name: lease[name] for name in ("id", "gateway", "state")} for lease in json.loads(call.body)["leases"]]
            self.cluster.append_row("leases", call.describe() | {"leases": leases})
        return 0.5

    def read_closed_day(self, node, _):
        """Records a digest of the rows of the UTC day in which the run started."""
        midnight_time = self.cluster.midnight_time
        dates = [format_time(time)[:10] for time in (midnight_time - 1, midnight_time)]
        if self.cluster.get_time() > midnight_time - 10 * SECOND:
            call = self.cluster.send_request(node, "GET", f"/v1/spend/daily?from={dates[0]}&to={dates[1]}", timeout_seconds=5)
            if call.status == 200:
                rows = [json.loads(line) for line in call.body.splitlines()]
                self.cluster.append_row("closed_days", call.describe() | {
                    "is_final": any(row["final"] for row in rows), "row_count": len(rows),
                    "digest": hashlib.sha256(json.dumps([row | {"final": True} for row in rows]).encode()).hexdigest()})
        return 2

    def revoke_token(self, _, generator):
        name = f"temporary-{generator.randrange(10**9)}"
        creation = self.call_random_wallet(generator, "POST", f"/v1/tokens?name={name}&scope=read-only")
        if creation.status in (200, 201):
            while not self.stop_event.wait(0.5):
                if self.call_random_wallet(generator, "DELETE", f"/v1/tokens/{name}").status in (200, 204):
                    self.revoked_tokens.append((name, json.loads(creation.body)["secret"]))
                    self.use_token(*self.revoked_tokens[-1], generator)
                    break
        return 4

    def use_revoked_token(self, _, generator):
        if self.revoked_tokens:
            self.use_token(*generator.choice(self.revoked_tokens[-generator.choice([1, 3, 100]):]), generator)
        return 0.2

    def use_token(self, name, secret, generator):
        call = self.cluster.send_request(generator.choice(self.cluster.nodes), "GET", "/metrics", token=secret, timeout_seconds=1)
        self.cluster.append_row("revoked_token_calls", call.describe() | {"name": name})

    def read_final_state(self):
        def read_totals():
            call = self.cluster.call_wallet("GET", "/v1/spend")
            return call, [(report.get("spent_micros"), report.get("presumed_micros")) for report in map(json.loads, call.body.splitlines())]

        directory = self.cluster.output_directory
        dates = [format_time(self.cluster.midnight_time + days * DAY_SECONDS * SECOND)[:10] for days in (-1, 1)]
        for _ in range(5):
            call, totals = read_totals()
            (directory / "receipts.csv").write_bytes(self.cluster.call_wallet("GET", "/v1/receipts?format=raw-csv", timeout_seconds=120).body)
            (directory / "daily_rows.ndjson").write_bytes(self.cluster.call_wallet("GET", f"/v1/spend/daily?from={dates[0]}&to={dates[1]}").body)
            if totals == read_totals()[1] and (None, None) not in totals:
                return self.record_reports("final_reports", call)
        raise TimeoutError("expected constant and current spend reports after the load had stopped")
