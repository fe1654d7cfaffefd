/*
 * One midnight of a daily budget: one campaign of price 1, two cells and one election. A cell's clock passes midnight at any step,
 * before or after the ledger's, and any message can be delayed for ever. The bids that receipts date on one day, with the spend
 * that is presumed for it, must not exceed the daily budget. Each switch removes one rule. See journal/schedules.md.
 */
#define DAILY_BUDGET 2
#define ALLOWANCE 1
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { OPEN, IN_DOUBT, CLOSED };

/* The ledger. A lease with has_limit may have spent grants that the ledger lacks, all such leases together at most lost_limit. */
bit ledger_day;
bit started_day;
byte ceiling = DAILY_BUDGET;
byte spent;
byte carried;
mtype lease[2] = OPEN;
byte held[2];
bit reported_day[2];
bool has_limit[2];
byte lost_limit;

/* The leader's answered grants, which are not in the ledger. */
byte reserved[2];
bool is_elected;

/* The cells. committed_day is the ledger's day in the last reply. An offer is funded, and has no receipt yet. */
bit clock_day[2];
bit committed_day[2];
byte slice[2];
byte grant[2];
bool has_offer[2];
byte slice_bids[2];
byte grant_bids[2];
bit latest_day[2];

/* By day, the bids, and the written-off money that paid for no bid. A write-off can take the money of another lease's lost grant,
 * whose bid then converts it. */
byte bid_total[2];
byte presumed_total[2];
byte converted;

#define AVAILABLE (ceiling - spent - held[0] - held[1])
#define LOST_LIMIT (NO_LOST_LIMIT -> AVAILABLE : MIN(lost_limit, AVAILABLE))
#define OVERDRAFT(i) (has_limit[i] -> MIN(ALLOWANCE, LOST_LIMIT) : 0)
#define HOLDBACK (NO_HOLDBACK -> 0 : MIN(OVERDRAFT(0) + OVERDRAFT(1), LOST_LIMIT))
#define IS_FREE (AVAILABLE > reserved[0] + reserved[1] + HOLDBACK)
#define HAS_PASSED_MIDNIGHT(i) (lease[i] != OPEN || reported_day[i] || STARTS_BEFORE_REPORTS)
#define UNCOUNTED(i) ((IGNORES_LEASED && lease[i] == OPEN) || (IGNORES_IN_DOUBT && lease[i] == IN_DOUBT) -> held[i] : 0)

inline send_bid(index) {
    latest_day[index] = clock_day[index];
    bid_total[clock_day[index]]++;
    assert(bid_total[clock_day[index]] <= DAILY_BUDGET)
}

hidden byte chargeable;

/* Lowers amount to what is chargeable, and converts the difference. */
inline convert_excess(amount) {
    converted = converted + amount - MIN(amount, chargeable);
    amount = MIN(amount, chargeable);
    assert(converted <= presumed_total[0] + presumed_total[1])
}

inline charge(amount, may_follow_midnight) {
    spent = spent + amount;
    carried = carried + (may_follow_midnight && !started_day -> amount : 0);
    lost_limit = MIN(lost_limit, AVAILABLE)
}

active [2] proctype cell() {
    byte i = _pid;
    do
    :: d_step { !clock_day[i] -> clock_day[i] = 1 }
    /* A cell that is cut off bids until recovery has closed its lease. An offer in flight can become a bid even later. */
    :: d_step { slice[i] > 0 && !has_offer[i] && lease[i] != CLOSED -> slice[i]--; has_offer[i] = true }
    :: d_step { has_offer[i] -> has_offer[i] = false; slice_bids[i] = (lease[i] == CLOSED -> 0 : slice_bids[i] + 1); send_bid(i) }
    /* The leader answers a grant before its commit. The answer carries no time. */
    :: d_step { lease[i] == OPEN && !has_limit[i] && reserved[i] < ALLOWANCE && IS_FREE -> reserved[i]++; grant[i]++ }
    :: d_step { grant[i] > 0 && lease[i] != CLOSED -> grant[i]--; grant_bids[i]++; send_bid(i) }
    /* A report charges the bids, cancels unused grants and switches terms. Its reply carries the time. */
    :: d_step {
        lease[i] == OPEN ->
        chargeable = AVAILABLE;
        convert_excess(grant_bids[i]);
        held[i] = held[i] - slice_bids[i];
        charge(slice_bids[i] + grant_bids[i], latest_day[i] && !NO_CARRY);
        slice_bids[i] = 0; grant_bids[i] = 0; grant[i] = 0; reserved[i] = 0; has_limit[i] = false;
        reported_day[i] = committed_day[i];
        committed_day[i] = ledger_day;
        clock_day[i] = MAX(clock_day[i], ledger_day)
    }
    :: d_step { lease[i] == OPEN && IS_FREE -> held[i]++; slice[i]++; lost_limit = MIN(lost_limit, AVAILABLE) }
    :: d_step { lease[i] == OPEN && slice[i] > 0 -> slice[i]--; held[i]-- }
    /* The fence follows this term's grants in the log. */
    :: d_step {
        lease[i] == OPEN ->
        lease[i] = IN_DOUBT; held[i] = held[i] + reserved[i]; reserved[i] = 0; lost_limit = MIN(lost_limit, AVAILABLE)
    }
    /* Recovery charges the bids and the offer in flight, and returns the rest. */
    :: d_step {
        lease[i] == IN_DOUBT ->
        slice_bids[i] = slice_bids[i] + grant_bids[i] + has_offer[i];
        chargeable = held[i] + OVERDRAFT(i);
        convert_excess(slice_bids[i]);
        lost_limit = lost_limit - MIN(lost_limit, MAX(slice_bids[i], held[i]) - held[i]);
        held[i] = 0;
        charge(slice_bids[i], (latest_day[i] || !NO_HORIZON));
        slice[i] = 0; grant[i] = 0; slice_bids[i] = 0; grant_bids[i] = 0; has_limit[i] = false; lease[i] = CLOSED
    }
    /* A write-off charges all that the expired lease could have spent. What was no bid is dated at its last report. */
    :: d_step {
        lease[i] == IN_DOUBT && !has_offer[i] ->
        chargeable = held[i] + OVERDRAFT(i);
        slice_bids[i] = slice_bids[i] + grant_bids[i];
        convert_excess(slice_bids[i]);
        presumed_total[reported_day[i]] = presumed_total[reported_day[i]] + chargeable - slice_bids[i];
        lost_limit = lost_limit - MIN(lost_limit, chargeable - held[i]);
        held[i] = 0;
        charge(chargeable, true);
        slice[i] = 0; grant[i] = 0; slice_bids[i] = 0; grant_bids[i] = 0; has_limit[i] = false; lease[i] = CLOSED
    }
    od
}

active proctype wallet() {
    do
    :: d_step {
        grant_bids[0] + grant_bids[1] == 0 ->
        assert(bid_total[0] + presumed_total[0] <= DAILY_BUDGET + converted);
        assert(bid_total[1] + presumed_total[1] <= DAILY_BUDGET + converted)
    }
    :: d_step { !ledger_day -> ledger_day = 1 }
    :: d_step {
        ledger_day && !started_day && HAS_PASSED_MIDNIGHT(0) && HAS_PASSED_MIDNIGHT(1) ->
        started_day = 1;
        ceiling = spent - carried + DAILY_BUDGET + UNCOUNTED(0) + UNCOUNTED(1);
        carried = 0
    }
    :: d_step {
        !is_elected ->
        is_elected = true; reserved[0] = 0; reserved[1] = 0;
        has_limit[0] = lease[0] == OPEN; has_limit[1] = lease[1] == OPEN; lost_limit = AVAILABLE
    }
    od
}
