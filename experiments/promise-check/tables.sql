-- Loads a run's record. Times are microseconds since the epoch, and amounts are micros.
CREATE MACRO find_day(time_micros, zone_offset_minutes) AS (time_micros + zone_offset_minutes * 60000000::BIGINT) // 86400000000;

CREATE TABLE campaigns AS FROM read_json('campaigns.ndjson', sample_size = -1);
CREATE TABLE events AS FROM read_json('events.ndjson', columns = {kind: 'TEXT', nodes: 'TEXT[]', start_time: 'BIGINT', end_time: 'BIGINT'});
CREATE TABLE writes AS FROM read_json('writes.ndjson', sample_size = -1);
CREATE TABLE reads AS FROM 'reads.ndjson';
CREATE TABLE leases AS FROM read_json('leases.ndjson', sample_size = -1);
CREATE TABLE closed_days AS FROM 'closed_days.ndjson';
CREATE TABLE daily_rows AS FROM 'daily_rows.ndjson';
CREATE TABLE revoked_token_calls AS FROM 'revoked_token_calls.ndjson';
CREATE TABLE final_reports AS FROM 'final_reports.ndjson';
CREATE TABLE reports AS SELECT * REPLACE (epoch_us(as_of) AS as_of) FROM read_json('reports.ndjson', columns = {
    node: 'TEXT', start_time: 'BIGINT', end_time: 'BIGINT', status: 'INT', campaign_id: 'TEXT', budget_micros: 'BIGINT', spent_micros: 'BIGINT',
    leased_micros: 'BIGINT', in_doubt_micros: 'BIGINT', available_micros: 'BIGINT', presumed_micros: 'BIGINT', today_spent_micros: 'BIGINT',
    as_of: 'TIMESTAMP', stale: 'BOOLEAN'});
CREATE TABLE impressions AS FROM read_csv('impressions.csv', types = {reason: 'TEXT', imp_id: 'TEXT', bid_id: 'TEXT', campaign_id: 'TEXT', price_micros: 'BIGINT'});
CREATE TABLE receipts AS
    SELECT bid_id, campaign_id, try_cast(request_id AS BIGINT) AS request_id, imp_id, (price_usd::DECIMAL(18, 6) * 1000000)::BIGINT AS price_micros,
           epoch_us(time::TIMESTAMP) AS time, status, advertiser_id, invoice_date::DATE AS invoice_date
    FROM read_csv('receipts.csv', all_varchar = true);

-- received_micros is the sum of the campaign's bids that callers had received up to this one.
CREATE TABLE bids AS
    SELECT *, sum(price_micros) OVER (PARTITION BY campaign_id ORDER BY receive_time)::BIGINT AS received_micros
    FROM impressions WHERE bid_id IS NOT NULL;

-- day_micros is the same for the local day of the bid's receipt.
CREATE TABLE daily_bids AS
    SELECT b.*, find_day(r.time, c.zone_offset_minutes) AS day,
           sum(b.price_micros) OVER (PARTITION BY b.campaign_id, find_day(r.time, c.zone_offset_minutes) ORDER BY b.receive_time)::BIGINT AS day_micros
    FROM bids b JOIN campaigns c USING (campaign_id) JOIN receipts r ON r.bid_id = b.bid_id AND r.campaign_id = b.campaign_id AND r.status != 'adjustment'
    WHERE c.kind IN ('daily', 'even_daily', 'edited');

-- The writes that may have been in effect during a call: from the last one acknowledged before it, to the last one started before its end.
CREATE MACRO list_possible_writes(calls) AS TABLE
    WITH ranges AS (
        SELECT c.*, unnest(range(first_write.write_index, last_write.write_index + 1)) AS possible_index
        FROM query_table(calls) c
        ASOF JOIN (FROM writes WHERE status IN (200, 201)) first_write ON first_write.subject = c.subject AND c.start_time >= first_write.end_time
        ASOF JOIN writes last_write ON last_write.subject = c.subject AND c.end_time >= last_write.start_time)
    SELECT r.call_id, w.* FROM ranges r JOIN writes w ON w.subject = r.subject AND w.write_index = r.possible_index
    WHERE w.status NOT IN (400, 412, 428);

CREATE VIEW edited_calls AS
    SELECT bid_id AS call_id, campaign_id AS subject, send_time AS start_time, receive_time AS end_time FROM bids WHERE campaign_id LIKE 'edited-%';
CREATE VIEW list_calls AS SELECT * REPLACE (unnest(['countries', 'domains', 'segments']) AS subject) FROM edited_calls;
CREATE VIEW read_calls AS SELECT rowid AS call_id, subject, start_time, end_time FROM reads;

-- Each bid of an edited campaign, with the least restrictive value of each field that may have been in effect.
CREATE VIEW edited_bids AS
    WITH limits AS (
        SELECT call_id, bool_or(is_active) AS is_active, max(budget_micros) AS budget_micros,
               max(coalesce(daily_budget_micros, 1e15::BIGINT)) AS daily_budget_micros, max(coalesce(flight_end, 1e18::BIGINT)) AS flight_end,
               bit_and(excluded_mask) AS excluded_mask, bit_and(list_mask) AS list_mask, min(write_index) AS first_index, max(write_index) AS last_index
        FROM list_possible_writes(edited_calls) GROUP BY call_id),
    list_masks AS (
        SELECT call_id, 1 << (list_position(['countries', 'domains', 'segments'], subject) - 1) AS list_bit, bit_and(excluded_mask) AS excluded_mask
        FROM list_possible_writes(list_calls) GROUP BY call_id, subject),
    list_limits AS (
        SELECT call_id, bit_or(CASE WHEN list_mask & list_bit != 0 THEN list_masks.excluded_mask ELSE 0 END) AS list_excluded_mask
        FROM limits JOIN list_masks USING (call_id) GROUP BY call_id)
    SELECT b.*, d.day_micros, limits.* EXCLUDE (call_id), list_excluded_mask
    FROM bids b JOIN limits ON call_id = b.bid_id JOIN list_limits USING (call_id) LEFT JOIN daily_bids d USING (bid_id);

-- The answered impressions that a campaign without pacing or edits wins if it has money.
CREATE TABLE eligible_impressions AS
    SELECT i.* EXCLUDE (campaign_id), c.campaign_id, c.kind, c.budget_micros, c.max_price_micros, coalesce(i.campaign_id = c.campaign_id, false) AS is_won,
           EXISTS (FROM events WHERE kind = 'healthy' AND i.send_time BETWEEN start_time AND end_time) AS is_healthy
    FROM impressions i JOIN campaigns c USING (group_index)
    WHERE c.kind IN ('unlimited', 'fixed') AND i.floor_micros <= c.max_price_micros AND (c.excluded_mask >> i.variant) & 1 = 0
      AND (i.bid_id IS NOT NULL OR i.reason IN ('budget', 'no-match'));
