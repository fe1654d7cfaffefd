"""Each check is a query with one row per judged case, and a change of the record that it must detect."""

from dataclasses import dataclass


@dataclass
class Check:
    """query has the column is_violated. A timed check can also fail because the machine is short of CPU time."""

    promise: str
    description: str
    query: str
    mutation: str
    is_timed: bool = False


def update_first(table, assignment, condition="true"):
    return f"UPDATE {table} SET {assignment} WHERE rowid = (SELECT min(rowid) FROM {table} WHERE {condition})"


def update_last(table, assignment, condition="true"):
    return update_first(table, assignment, condition).replace("min(rowid)", "max(rowid)")


# docs/load-testing.md allows ledger time to be this far from the caller's clock.
MAX_AHEAD_MICROS, MAX_BEHIND_MICROS = 100_000, 500_000
FIRST_RECEIVED_RECEIPT = "status = 'confirmed' AND bid_id = (SELECT min(bid_id) FROM bids SEMI JOIN (FROM receipts WHERE status = 'confirmed') USING (bid_id))"
ACKNOWLEDGE_EARLIER = "UPDATE writes SET start_time = start_time - 200000, end_time = end_time - 200000"
REPORTS_WITH_EARLIER_SPEND = """
    SELECT r.*, earlier_micros, r.spent_micros < earlier_micros AS is_violated FROM (FROM reports WHERE spent_micros IS NOT NULL) r ASOF JOIN (
        SELECT campaign_id, end_time, max(spent_micros) OVER (PARTITION BY campaign_id ORDER BY end_time) AS earlier_micros FROM reports) e
    ON e.campaign_id = r.campaign_id AND r.start_time > e.end_time"""
HEALTHY_IMPRESSIONS = """
    SELECT i.*, i.budget_micros - coalesce(b.received_micros, 0) - f.presumed_micros AS remaining_micros
    FROM (FROM eligible_impressions WHERE is_healthy AND tmax >= 100) i JOIN final_reports f USING (campaign_id)
    ASOF LEFT JOIN bids b ON b.campaign_id = i.campaign_id AND i.receive_time >= b.receive_time"""

CHECKS = [
    Check("P1", "The bids that callers received, and the spend, are within each fixed budget", """
        SELECT campaign_id, c.budget_micros, spent_micros, max(received_micros) AS received,
               greatest(received, spent_micros) > c.budget_micros AS is_violated
        FROM campaigns c JOIN final_reports USING (campaign_id) JOIN bids USING (campaign_id) WHERE kind IN ('fixed', 'even_flight')
        GROUP BY campaign_id, c.budget_micros, spent_micros""",
          "UPDATE campaigns SET budget_micros = (SELECT max(received_micros) - 1 FROM bids WHERE campaign_id = 'fixed-1') WHERE campaign_id = 'fixed-1'"),
    Check("P1", "No bid exceeds an acknowledged lower budget", """
        SELECT *, received_micros > budget_micros AS is_violated FROM edited_bids WHERE budget_micros < 1e13""",
          "UPDATE writes SET budget_micros = budget_micros - 10000"),
    Check("P1", "No acknowledged budget is below the bids received before it", """
        SELECT w.*, received_micros, received_micros > w.budget_micros AS is_violated
        FROM (FROM writes WHERE status = 200) w ASOF JOIN bids b ON b.campaign_id = w.subject AND w.end_time >= b.receive_time""",
          update_last("writes", "budget_micros = 1", "status = 200 AND subject = 'edited-1'")),
    Check("P2", "No bid follows 10 s without the wallet", """
        SELECT i.*, bid_id IS NOT NULL AS is_violated
        FROM impressions i JOIN events e ON e.kind = 'cut_off' AND send_time > start_time + 10e6 AND receive_time < end_time""",
          "UPDATE events SET start_time = start_time - 60000000 WHERE kind = 'cut_off'"),
    Check("P3", "A lost gateway's lease is settled within 5 s, and a lost bidder or leader fences none", """
        SELECT e.nodes, l.*, len(list_filter(l.leases, lambda lease: lease.state != 'open' OR list_contains(e.nodes, lease.gateway))) > 0 AS is_violated
        FROM leases l JOIN events e ON e.kind = 'only_fault' AND l.end_time < e.end_time
         AND l.start_time > e.start_time + CASE WHEN e.nodes[1] LIKE 'gateway%' THEN 5e6 ELSE 0 END""",
          "UPDATE events SET start_time = start_time - 10000000 WHERE kind = 'only_fault'", is_timed=True),
    Check("P3", "No money is stranded: after the faults, nothing is in doubt, and a campaign that is refused has under one price left", """
        SELECT f.campaign_id, f.budget_micros - spent_micros AS remaining_micros, in_doubt_micros, max_price_micros, miss_count,
               in_doubt_micros > 0 OR (miss_count >= 5 AND remaining_micros >= max_price_micros) AS is_violated
        FROM final_reports f JOIN campaigns USING (campaign_id) LEFT JOIN (
            SELECT campaign_id, count(*) AS miss_count FROM eligible_impressions
            WHERE is_healthy AND tmax >= 100 AND send_time > (SELECT max(start_time) FROM events WHERE kind = 'healthy')
            GROUP BY campaign_id HAVING NOT bool_or(is_won)) USING (campaign_id)
        WHERE kind = 'fixed'""",
          "UPDATE final_reports SET spent_micros = spent_micros - 10000"),
    Check("P4", "No current report is below an earlier one of any replica", f"{REPORTS_WITH_EARLIER_SPEND} WHERE NOT stale",
          update_last("reports", "spent_micros = 0", "campaign_id = 'unlimited-1' AND NOT stale")),
    Check("P4", "Nor is a stale one, with allow_stale=true", f"{REPORTS_WITH_EARLIER_SPEND} WHERE stale",
          update_last("reports", "spent_micros = 0", "campaign_id = 'unlimited-1' AND stale AND spent_micros > 0")),
    Check("P4", "A current report has every bid received 2 s before its call", """
        SELECT r.*, received_micros, spent_micros < received_micros AS is_violated FROM (FROM reports WHERE NOT stale) r
        ASOF JOIN bids b ON b.campaign_id = r.campaign_id AND r.start_time - 2000000 >= b.receive_time""",
          update_last("reports", "start_time = start_time + 2500000", "campaign_id = 'unlimited-1' AND NOT stale AND start_time < "
                      "(SELECT min(end_time) - 3000000 FROM events WHERE kind = 'healthy')")),
    Check("P4", "A report, even a stale one, has every bid received before its as_of", f"""
        SELECT r.*, received_micros, spent_micros < received_micros AS is_violated FROM (FROM reports WHERE as_of IS NOT NULL) r
        ASOF JOIN bids b ON b.campaign_id = r.campaign_id AND r.as_of - {MAX_AHEAD_MICROS} >= b.receive_time""",
          "UPDATE reports SET as_of = as_of + 500000 WHERE campaign_id = 'unlimited-1'"),
    Check("P4", "A report's confirmed spend has only bids whose requests were sent before its response", """
        SELECT r.*, sent_micros, spent_micros - presumed_micros > coalesce(sent_micros, 0) AS is_violated
        FROM (FROM reports WHERE spent_micros > 0) r ASOF LEFT JOIN (
            SELECT c.campaign_id, send_time, sum(c.price_micros) OVER (PARTITION BY c.campaign_id ORDER BY send_time) AS sent_micros
            FROM (FROM receipts WHERE status = 'confirmed') c JOIN impressions USING (request_id, imp_id)) s
        ON s.campaign_id = r.campaign_id AND r.end_time >= s.send_time""",
          "UPDATE reports SET spent_micros = spent_micros + 1 WHERE campaign_id LIKE 'fixed-%'"),
    Check("P4", "A report's parts are not negative, and add up to the budget", """
        SELECT *, least(spent_micros - presumed_micros, presumed_micros, leased_micros, in_doubt_micros, available_micros, today_spent_micros) < 0
                  OR spent_micros + leased_micros + in_doubt_micros + available_micros != budget_micros AS is_violated
        FROM reports WHERE spent_micros IS NOT NULL""",
          update_first("reports", "leased_micros = leased_micros + 1", "NOT stale")),
    Check("P4", "Reports are current in a healthy cluster, from 2 s after the loss of one node, and 4 s after that of a gateway and another", """
        SELECT e.kind, e.nodes, r.node, r.status, r.start_time - e.start_time AS delay_micros, stale AS is_violated
        FROM (FROM reports WHERE coalesce(campaign_id, 'unlimited-1') = 'unlimited-1') r JOIN events e
          ON e.kind IN ('only_fault', 'healthy') AND r.end_time < e.end_time AND NOT list_contains(e.nodes, r.node)
         AND r.start_time > e.start_time + CASE WHEN len(e.nodes) > 1 AND e.nodes[1] LIKE 'gateway%' THEN 4e6 ELSE 2e6 END""",
          "UPDATE reports SET stale = true WHERE campaign_id = 'unlimited-1'", is_timed=True),
    Check("P5", "With 5% of its budget left, a campaign misses under 1% of its impressions (or one) in a healthy cluster", f"""
        SELECT campaign_id, count(*) AS impression_count, count_if(NOT is_won) AS miss_count, miss_count >= greatest(2, 0.01 * impression_count) AS is_violated
        FROM ({HEALTHY_IMPRESSIONS}) WHERE remaining_micros >= greatest(0.05 * budget_micros, 2 * max_price_micros) GROUP BY campaign_id""",
          "UPDATE eligible_impressions SET is_won = false WHERE campaign_id = 'unlimited-1' AND request_id % 50 = 0", is_timed=True),
    Check("P6", "The receipts of a local day, with or without presumed spend, are within the daily budget", """
        SELECT campaign_id, find_day(time, zone_offset_minutes) AS day, daily_budget_micros, sum(price_micros) AS day_micros,
               greatest(day_micros, sum(price_micros) FILTER (status = 'confirmed')) > daily_budget_micros AS is_violated
        FROM receipts JOIN campaigns USING (campaign_id) WHERE daily_budget_micros IS NOT NULL GROUP BY campaign_id, day, daily_budget_micros""",
          "UPDATE campaigns SET zone_offset_minutes = 30 WHERE kind = 'daily'"),
    Check("P6", "A report's spend of today has that day's bids", f"""
        SELECT r.*, day_micros, today_spent_micros < day_micros AS is_violated
        FROM (SELECT r.*, find_day(as_of - {MAX_BEHIND_MICROS}, zone_offset_minutes) AS day FROM reports r JOIN campaigns USING (campaign_id)
              WHERE NOT stale AND day = find_day(r.end_time + {MAX_AHEAD_MICROS}, zone_offset_minutes)) r
        ASOF JOIN daily_bids b ON b.campaign_id = r.campaign_id AND b.day = r.day AND r.as_of - {MAX_AHEAD_MICROS} >= b.receive_time""",
          "UPDATE reports SET today_spent_micros = today_spent_micros - 1"),
    Check("P6", "After the faults, a campaign is refused only if less than one price of its daily budget is left", """
        SELECT c.campaign_id, c.daily_budget_micros - today_spent_micros AS remaining_micros, max_price_micros, count(*) AS impression_count,
               count_if(i.campaign_id = c.campaign_id) AS bid_count, impression_count >= 5 AND coalesce(bid_count, 0) = 0 AND remaining_micros >= max_price_micros AS is_violated
        FROM campaigns c JOIN final_reports f USING (campaign_id) JOIN impressions i USING (group_index),
             (SELECT max(start_time) AS healthy_time FROM events WHERE kind = 'healthy')
        WHERE kind = 'daily' AND send_time > healthy_time AND tmax >= 100 AND floor_micros = 0 AND (bid_id IS NOT NULL OR reason IN ('budget', 'no-match'))
          AND find_day(healthy_time - 5000000, zone_offset_minutes) = find_day(f.end_time, zone_offset_minutes)
        GROUP BY c.campaign_id, remaining_micros, max_price_micros""",
          "UPDATE final_reports SET today_spent_micros = today_spent_micros - 10000"),
    Check("P6", "No bid exceeds an acknowledged lower daily budget", """
        SELECT *, day_micros > daily_budget_micros AS is_violated FROM edited_bids WHERE daily_budget_micros < 1e15""",
          "UPDATE writes SET daily_budget_micros = daily_budget_micros - 10000"),
    Check("P6", "An even flight is at most one price ahead of its schedule", f"""
        SELECT b.*, budget_micros * ((receive_time + {MAX_AHEAD_MICROS} - flight_start) / (0.98 * (flight_end - flight_start))) AS scheduled_micros,
               received_micros > scheduled_micros + max_price_micros AS is_violated
        FROM bids b JOIN campaigns USING (campaign_id) WHERE kind = 'even_flight'""",
          "UPDATE campaigns SET flight_end = flight_end + (flight_end - flight_start) // 10 WHERE kind = 'even_flight'"),
    Check("P6", "An even day is at most one price ahead of its schedule, plus what the day before can accumulate", f"""
        SELECT b.*, day * 86400000000 - zone_offset_minutes * 60000000::BIGINT AS day_start, greatest(day_start, flight_start) AS period_start,
               daily_budget_micros * ((receive_time + {MAX_AHEAD_MICROS} - period_start) / (0.98 * (day_start + 86400000000 - period_start))) AS scheduled_micros,
               CASE WHEN flight_start < day_start THEN greatest(0.02 * daily_budget_micros, 2 * max_price_micros) ELSE 0 END AS accumulated_micros,
               day_micros > scheduled_micros + accumulated_micros + max_price_micros AS is_violated
        FROM daily_bids b JOIN campaigns USING (campaign_id) WHERE kind = 'even_daily'""",
          "UPDATE campaigns SET daily_budget_micros = daily_budget_micros // 2 WHERE kind = 'even_daily'"),
    Check("Edits", "No bid follows an acknowledged pause or earlier end time", f"""
        SELECT *, NOT is_active OR send_time > flight_end + {MAX_BEHIND_MICROS} AS is_violated FROM edited_bids""",
          ACKNOWLEDGE_EARLIER),
    Check("Edits", "No bid breaks an acknowledged exclusion of its campaign or of a shared list", """
        SELECT *, ((excluded_mask | list_excluded_mask) >> variant) & 1 = 1 AS is_violated FROM edited_bids WHERE excluded_mask | list_excluded_mask != 0""",
          ACKNOWLEDGE_EARLIER + " WHERE campaign_id IS NULL"),
    Check("Edits", "A read shows the last acknowledged write or a later one, also after a restore", """
        SELECT r.subject, r.node, r.start_time, r.write_index, list(w.write_index) AS possible_indexes,
               NOT list_contains(possible_indexes, r.write_index) AS is_violated
        FROM reads r JOIN list_possible_writes(read_calls) w ON w.call_id = r.rowid
        WHERE NOT EXISTS (FROM events WHERE kind = 'restore_wallet' AND r.end_time >= start_time AND r.start_time <= end_time)
        GROUP BY r.subject, r.node, r.start_time, r.write_index""",
          update_last("reads", "write_index = 0")),
    Check("Answers", "Each bid has the campaign and price of the auction rule, within its flight and exclusions", f"""
        SELECT b.*, c.group_index IS DISTINCT FROM b.group_index OR price_micros != greatest(bid_price_micros, floor_micros) OR price_micros > max_price_micros
                    OR (excluded_mask >> variant) & 1 = 1 OR coalesce(receive_time < flight_start - {MAX_AHEAD_MICROS}, false)
                    OR coalesce(send_time > flight_end + {MAX_BEHIND_MICROS}, false) AS is_violated
        FROM bids b LEFT JOIN campaigns c USING (campaign_id)""",
          update_first("bids", "price_micros = price_micros + 1")),
    Check("Answers", "Bid ids are unique, and an impression has at most one bid", """
        SELECT count(*) AS bid_count, bid_count - count(DISTINCT bid_id) AS repeated_ids, bid_count - count(DISTINCT (request_id, imp_id)) AS repeated_impressions,
               repeated_ids + repeated_impressions > 0 AS is_violated FROM bids""",
          "INSERT INTO bids FROM bids LIMIT 1"),
    Check("Answers", "Each response is a bid for its request, or a no-bid with a reason", """
        SELECT request_id, status, reason, NOT (status = 0 OR (status = 200 AND bid_count > 0) OR (status = 204 AND reason IS NOT NULL)) AS is_violated
        FROM (SELECT request_id, status, reason, count(bid_id) AS bid_count FROM impressions GROUP BY ALL)""",
          update_first("impressions", "status = 500")),
    Check("Answers", "No request that an unlimited campaign matches gets no-match, under any fault", """
        SELECT *, reason IS NOT DISTINCT FROM 'no-match' AS is_violated FROM eligible_impressions WHERE kind = 'unlimited'""",
          update_first("eligible_impressions", "reason = 'no-match'", "kind = 'unlimited'")),
    Check("Receipts", "Each received bid has exactly one receipt, with its campaign, request and price", """
        SELECT b.bid_id, b.campaign_id, b.gateway, b.send_time, count(r.bid_id) AS receipt_count, receipt_count != 1 AS is_violated
        FROM bids b LEFT JOIN (FROM receipts WHERE status != 'adjustment') r USING (bid_id, campaign_id, request_id, imp_id, price_micros) GROUP BY ALL""",
          f"DELETE FROM receipts WHERE {FIRST_RECEIVED_RECEIPT}"),
    Check("Receipts", "Each confirmed receipt is of a received bid, or of a request without a response", """
        SELECT r.*, i.status AS response_status, i.reason, (i.bid_id IS DISTINCT FROM r.bid_id OR i.campaign_id != r.campaign_id) AND i.status IS DISTINCT FROM 0 AS is_violated
        FROM (FROM receipts WHERE status = 'confirmed') r LEFT JOIN impressions i USING (request_id, imp_id)""",
          update_first("impressions", "bid_id = NULL, status = 204", "bid_id IS NOT NULL")),
    Check("Receipts", "A confirmed receipt's time is between its request and its response", f"""
        SELECT b.*, time, time NOT BETWEEN send_time - {MAX_BEHIND_MICROS} AND receive_time + {MAX_AHEAD_MICROS} AS is_violated
        FROM bids b JOIN (FROM receipts WHERE status = 'confirmed') USING (bid_id)""",
          f"UPDATE receipts SET time = time + 60000000 WHERE {FIRST_RECEIVED_RECEIPT}"),
    Check("Receipts", "Each campaign's receipts equal its spend and its presumed spend", """
        SELECT campaign_id, spent_micros, presumed_micros, coalesce(sum(price_micros), 0) AS receipt_micros,
               coalesce(sum(price_micros) FILTER (r.status != 'confirmed'), 0) AS presumed_receipt_micros,
               (spent_micros, presumed_micros) IS DISTINCT FROM (receipt_micros, presumed_receipt_micros) AS is_violated
        FROM final_reports FULL JOIN receipts r USING (campaign_id) GROUP BY campaign_id, spent_micros, presumed_micros""",
          update_first("final_reports", "spent_micros = spent_micros + 1")),
    Check("Receipts", "Spend is presumed only for requests that a gateway took shortly before or during a fault", """
        SELECT r.*, i.gateway, i.send_time, NOT EXISTS (
            FROM events WHERE len(nodes) > 0 AND i.send_time BETWEEN start_time - 2e6 AND end_time + 10e6) AS is_violated
        FROM (FROM receipts WHERE status = 'presumed') r LEFT JOIN impressions i USING (request_id, imp_id)""",
          "DELETE FROM events WHERE kind = 'kill'"),
    Check("Invoices", "The daily rows equal the export, summed by invoice date", """
        SELECT *, (d.bid_count, d.confirmed_micros, d.presumed_micros) IS DISTINCT FROM (r.bid_count, r.confirmed_micros, r.presumed_micros) AS is_violated
        FROM (FROM daily_rows WHERE bid_count != 0 OR presumed_micros != 0) d FULL JOIN (
            SELECT invoice_date AS date, advertiser_id, campaign_id, count_if(status = 'confirmed') AS bid_count,
                   coalesce(sum(price_micros) FILTER (status = 'confirmed'), 0) AS confirmed_micros,
                   coalesce(sum(price_micros) FILTER (status != 'confirmed'), 0) AS presumed_micros
            FROM receipts GROUP BY ALL HAVING bid_count != 0 OR presumed_micros != 0) r USING (date, advertiser_id, campaign_id)""",
          update_first("daily_rows", "confirmed_micros = confirmed_micros + 1", "bid_count > 0")),
    Check("Invoices", "A final day's rows never change, on any replica", """
        SELECT *, digest != (SELECT arg_min(digest, end_time) FROM closed_days WHERE is_final) AS is_violated
        FROM closed_days WHERE start_time > (SELECT min(end_time) FROM closed_days WHERE is_final)""",
          update_last("closed_days", "digest = ''")),
    Check("Tokens", "A revoked token works on no node, also after a restore", """
        SELECT *, status = 200 AS is_violated FROM revoked_token_calls""",
          update_first("revoked_token_calls", "status = 200")),
]
