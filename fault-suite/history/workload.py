"""Sends bid requests, racing admin writes and reads, and records each call."""

import itertools
import json
import random
import threading
from dataclasses import dataclass, field

from cluster import GATEWAYS, WALLETS, Call, wait_until

PRICE_MICROS = 1000
LARGE_BUDGET_MICROS = 10**9
EDITED_IDS = ["edited-0", "edited-1", "edited-2"]
# Only this campaign gets pauses without a version, which may take effect late and so weaken the check of its reads.
UNVERSIONED_PAUSE_ID = EDITED_IDS[0]
WRITERS_PER_CAMPAIGN = 2
BIDDING_THREADS_PER_GATEWAY = 3
# These are exhausted at different times of a run.
FIXED_BUDGETS = {f"fixed-{index}": 3 * 2**index * PRICE_MICROS + 1 for index in range(10)}
# Only the fault schedule writes this campaign.
ABANDONED_ID = "abandoned"
INITIAL_BUDGETS = FIXED_BUDGETS | dict.fromkeys([*EDITED_IDS, ABANDONED_ID], 20 * PRICE_MICROS)


@dataclass
class Operation:
    """A call about one campaign. values has the fields that it wrote or read, or its bid."""

    campaign_id: str
    call: Call
    values: dict


@dataclass
class Write(Operation):
    """entity_tag is the version that the write named, if any."""

    kind: str
    entity_tag: str | None


@dataclass
class History:
    writes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    reports: list = field(default_factory=list)
    bid_requests: list = field(default_factory=list)
    final_reports: list = field(default_factory=list)
    receipts: list = field(default_factory=list)

    def list_bids(self, campaign_id):
        return [request for request in self.bid_requests if request.values and request.campaign_id == campaign_id]


class Workload:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.seed = seed
        self.history = History()
        self.stop_event = threading.Event()
        self.request_ids = itertools.count()
        self.last_entity_tags = {}

    def start_threads(self, executor):
        """Creates the campaigns, and returns the futures of loops that run until stop_event is set."""
        for campaign_id, budget_micros in INITIAL_BUDGETS.items():
            wait_until(f"the creation of campaign_id={campaign_id}",
                       lambda: self.write_campaign(WALLETS[0], campaign_id, "put", "active", budget_micros, None).status in (200, 201))
            self.last_entity_tags[campaign_id] = self.history.writes[-1].call.entity_tag
        steps = [(self.send_bid_request, node) for node in GATEWAYS * BIDDING_THREADS_PER_GATEWAY]
        steps += [(self.edit_campaign, campaign_id) for campaign_id in EDITED_IDS * WRITERS_PER_CAMPAIGN]
        steps += [(self.read_random_campaign, node) for node in WALLETS]
        return [executor.submit(self.repeat_step, step, argument, random.Random(f"{self.seed}/{index}"))
                for index, (step, argument) in enumerate(steps)]

    def repeat_step(self, step, argument, generator):
        """step returns the seconds until its next call."""
        while not self.stop_event.wait(step(argument, generator)):
            pass

    def send_bid_request(self, gateway, generator):
        campaign_id = generator.choice([*INITIAL_BUDGETS, *EDITED_IDS * 2])
        body = {"id": str(next(self.request_ids)), "site": {"domain": f"{campaign_id}.example"},
                "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}
        call = self.cluster.send_request(gateway, "POST", "/openrtb2/bid", json.dumps(body))
        bid = json.loads(call.body)["seatbid"][0]["bid"][0] if call.status == 200 else {}
        if "ConnectionRefusedError" not in call.body:
            self.history.bid_requests.append(Operation(campaign_id, call, bid))
        return generator.uniform(0, 0.02)

    def edit_campaign(self, campaign_id, generator):
        margin_micros = generator.randint(1, generator.choice([3, 10, 50, 10_000]) * PRICE_MICROS)
        kind = generator.choice(["put", "put", "action", "ndjson", "csv"])
        status = generator.choice(["active", "active", "paused"])
        if (campaign_id, kind, status) == (UNVERSIONED_PAUSE_ID, "action", "paused"):
            entity_tag = None
        elif generator.random() < 0.1:
            # An outdated version stands for a request that a proxy has held.
            entity_tag = self.last_entity_tags[campaign_id]
        else:
            entity_tag = self.read_entity_tag(generator.sample(WALLETS, len(WALLETS)), campaign_id)
        self.write_campaign(
            generator.choice(WALLETS), campaign_id, kind, status, self.sum_received_micros(campaign_id) + margin_micros,
            entity_tag, timeout_seconds=generator.choice([1, 15]))
        return generator.choice([0, 0, 0.02, 0.2, 1])

    def read_entity_tag(self, wallets, campaign_id):
        """Returns the last known version if no wallet answers, so that writes continue without a quorum."""
        for wallet in wallets:
            call = self.cluster.send_request(wallet, "GET", f"/v1/campaigns/{campaign_id}", timeout_seconds=0.3)
            if call.status == 200:
                self.last_entity_tags[campaign_id] = call.entity_tag
                break
        return self.last_entity_tags[campaign_id]

    def sum_received_micros(self, campaign_id):
        return len(self.history.list_bids(campaign_id)) * PRICE_MICROS

    def write_campaign(self, wallet, campaign_id, kind, status, budget_micros, entity_tag, timeout_seconds=15):
        values = {"status": status} if kind == "action" else {"status": status, "budget_micros": budget_micros}
        campaign = json.dumps(values | {
            "id": campaign_id, "advertiser_id": "test", "bid_price_micros": PRICE_MICROS,
            "targeting": {"domains": [f"{campaign_id}.example"]},
            "creatives": [{"id": "banner", "width": 300, "height": 250, "markup": "ad"}]})
        csv = f"id,status,budget_usd\n{campaign_id},{status},{budget_micros / 10**6:.6f}"
        request = {
            "put": ("PUT", f"/v1/campaigns/{campaign_id}", campaign),
            "action": ("POST", f"/v1/campaigns/{campaign_id}:{'pause' if status == 'paused' else 'resume'}"),
            "ndjson": ("POST", "/v1/campaigns:import", campaign, "application/x-ndjson"),
            "csv": ("POST", "/v1/campaigns:import", csv, "text/csv"),
        }[kind]
        call = self.cluster.send_request(wallet, *request, timeout_seconds=timeout_seconds, if_match=entity_tag)
        self.history.writes.append(Write(campaign_id, call, values, kind, entity_tag))
        return call

    def read_random_campaign(self, wallet, generator):
        self.read_campaign(wallet, generator.choice([*EDITED_IDS, ABANDONED_ID]))
        return 0.05

    def read_campaign(self, wallet, campaign_id):
        for suffix, operations in ("", self.history.reads), ("/spend", self.history.reports):
            call = self.cluster.send_request(wallet, "GET", f"/v1/campaigns/{campaign_id}{suffix}")
            if call.status == 200:
                operations.append(Operation(campaign_id, call, json.loads(call.body)))

    def read_final_state(self):
        """Waits until no lease is being settled, so that the reports and the receipts describe the same bids."""
        def read_totals():
            return [(report["campaign_id"], report["spent_micros"], report["presumed_micros"])
                    for report in self.cluster.read_ledger("/v1/spend").parse_lines()]

        def read_stable_state():
            self.history.final_reports = read_totals()
            self.history.receipts = self.cluster.read_ledger("/v1/receipts").parse_lines()
            leases = json.loads(self.cluster.read_ledger("/v1/cluster").body)["leases"]
            return all(lease["state"] == "open" for lease in leases) and read_totals() == self.history.final_reports

        wait_until("constant spend and only open leases", read_stable_state)
        for wallet, campaign_id in itertools.product(WALLETS, INITIAL_BUDGETS):
            self.read_campaign(wallet, campaign_id)
