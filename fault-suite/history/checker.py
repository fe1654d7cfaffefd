"""Finds violations of safety in a history. Only the order of calls counts, so a slow machine causes none."""

import bisect
import collections
import math

from cluster import NO_RESPONSE
from workload import FIXED_BUDGETS, INITIAL_BUDGETS, PRICE_MICROS


def is_acknowledged(write):
    return write.call.status in (200, 201)


def may_take_effect(write):
    if write.call.status == 409:
        # The problem lists campaign_ids if the change was committed before spend passed its budget.
        return '"campaign_ids"' in write.call.body
    return write.call.status != 412


def get_last_effect_time(write):
    """A pause without a version may commit at any time, unless it was acknowledged."""
    is_unordered = write.kind == "action" and write.entity_tag is None and not is_acknowledged(write)
    return math.inf if is_unordered else write.call.end_time


class CampaignChecker:
    """Each check yields the descriptions of its violations."""

    def __init__(self, history, campaign_id):
        def select_operations(operations):
            return [operation for operation in operations if operation.campaign_id == campaign_id]

        self.writes = select_operations(history.writes)
        self.reads = select_operations(history.reads)
        self.reports = select_operations(history.reports)
        self.lost_request_count = sum(request.call.status == NO_RESPONSE for request in select_operations(history.bid_requests))
        self.bids = history.list_bids(campaign_id)
        self.bid_times = sorted(bid.call.end_time for bid in self.bids)
        self.receipts = [receipt for receipt in history.receipts if receipt["campaign_id"] == campaign_id]
        self.spent_micros, self.presumed_micros = next(totals[1:] for totals in history.final_reports if totals[0] == campaign_id)

    def list_possible_values(self, field, start_time, end_time):
        """A write is out of effect once another is acknowledged that began after it ended, even by a timeout."""
        writes = [write for write in self.writes if field in write.values]
        last_start_time = max(write.call.start_time for write in writes if is_acknowledged(write) and write.call.end_time <= start_time)
        return [write.values[field] for write in writes
                if get_last_effect_time(write) >= last_start_time and write.call.start_time <= end_time and may_take_effect(write)]

    def sum_received_micros(self, end_time):
        return bisect.bisect_right(self.bid_times, end_time) * PRICE_MICROS

    def check_bids(self):
        for bid in self.bids:
            budget_micros = max(self.list_possible_values("budget_micros", bid.call.start_time, bid.call.end_time))
            if (received_micros := self.sum_received_micros(bid.call.end_time)) > budget_micros:
                yield f"overspend: received_micros={received_micros} exceeds budget_micros={budget_micros} at {bid}"
            if "active" not in self.list_possible_values("status", bid.call.start_time, bid.call.end_time):
                yield f"bid after an acknowledged pause: {bid}"
            if (bid.values["cid"], round(bid.values["price"] * 1000)) != (bid.campaign_id, PRICE_MICROS):
                yield f"wrong campaign or price: {bid}"

    def check_writes(self):
        for write in self.writes:
            if is_acknowledged(write):
                budget_micros = max(self.list_possible_values("budget_micros", write.call.end_time, write.call.end_time))
                if (received_micros := self.sum_received_micros(write.call.end_time)) > budget_micros:
                    yield f"acknowledged budget below spend: received_micros={received_micros} at {write}"
            elif not (write.call.status in (NO_RESPONSE, 503)
                      or (write.call.status == 409 and "budget_micros" in write.values)
                      or (write.call.status == 412 and write.entity_tag)):
                yield f"unexpected status: {write}"

    def check_versions(self):
        """An import row that changes nothing needs no version, so it does not use up the one that it names."""
        use_counts = collections.Counter(write.entity_tag for write in self.writes
                                         if is_acknowledged(write) and write.entity_tag and '"unchanged":1' not in write.call.body)
        for entity_tag, use_count in use_counts.items():
            if use_count > 1:
                yield f"lost update: {use_count} acknowledged writes replaced version={entity_tag}"

    def check_reads(self):
        for read in self.reads:
            statuses, budgets = (self.list_possible_values(field, read.call.start_time, read.call.end_time)
                                 for field in ("status", "budget_micros"))
            budget_micros = read.values["budget_micros"]
            # A pending decrease that spend passes becomes the amount spent.
            may_be_spend = budget_micros % PRICE_MICROS == 0 and min(budgets) < budget_micros <= min(max(budgets), self.spent_micros)
            if read.values["status"] not in statuses or not (budget_micros in budgets or may_be_spend):
                yield f"write order: expected a status in {statuses} and a budget in {budgets} from {read.call}"

    def check_reports(self):
        for report in self.reports:
            parts = [report.values[f"{name}_micros"] for name in ("spent", "leased", "in_doubt", "available")]
            if min(parts) < 0 or sum(parts) != report.values["budget_micros"]:
                yield f"unbalanced report: {report.call}"
            if any(earlier.call.end_time < report.call.start_time and earlier.values["spent_micros"] > report.values["spent_micros"]
                   for earlier in self.reports):
                yield f"decreasing spend: {report.call}"

    def check_receipts(self):
        receipt_counts = collections.Counter(receipt["bid_id"] for receipt in self.receipts)
        bid_counts = collections.Counter(bid.values["id"] for bid in self.bids)
        for bid_id, bid_count in bid_counts.items():
            if bid_count != 1 or receipt_counts[bid_id] != 1:
                yield f"bid without exactly one receipt: bid_id={bid_id} bid_count={bid_count} receipt_count={receipt_counts[bid_id]}"
        confirmed_ids = [receipt["bid_id"] for receipt in self.receipts if receipt["status"] == "confirmed"]
        if len(unreceived_ids := set(confirmed_ids) - set(bid_counts)) > self.lost_request_count:
            yield f"confirmed receipts without bids: {unreceived_ids} exceed lost_request_count={self.lost_request_count}"
        total_micros = sum(receipt["price_micros"] for receipt in self.receipts)
        if (total_micros, total_micros - len(confirmed_ids) * PRICE_MICROS) != (self.spent_micros, self.presumed_micros):
            yield (f"receipts differ from the ledger: total_micros={total_micros} confirmed_count={len(confirmed_ids)} "
                   f"spent_micros={self.spent_micros} presumed_micros={self.presumed_micros}")


def find_violations(history):
    """Yields descriptions of the form 'kind: details'."""
    for campaign_id in INITIAL_BUDGETS:
        checker = CampaignChecker(history, campaign_id)
        for check in (checker.check_bids, checker.check_writes, checker.check_versions, checker.check_reads, checker.check_reports,
                      checker.check_receipts):
            yield from (f"{violation} (campaign_id={campaign_id})" for violation in check())
    if not any(spent_micros + PRICE_MICROS > FIXED_BUDGETS[campaign_id]
               for campaign_id, spent_micros, _ in history.final_reports if campaign_id in FIXED_BUDGETS):
        yield "not exercised: no campaign was exhausted"
    if not any(write.call.status == 412 for write in history.writes):
        yield "not exercised: no write got status 412"
    if not (history.reads and history.reports):
        yield "not exercised: no read of a campaign or of its spend got status 200"
