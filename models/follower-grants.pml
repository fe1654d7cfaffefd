/*
 * Grants from a follower's share: one campaign of price 1, two cells, one top-up and one election. Each cell has its own
 * follower. Any message can be delayed for ever. A cell sends a bid for each grant that it accepts, and the leader spends
 * all money that it regards as free. Each switch removes one rule. See journal/follower-grants.md.
 */
#define CELL_LIMIT 1
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { OPEN, FENCED, CLOSED };

/* The ledger. A lease with has_limit may hold grants that the ledger lacks, at most lost_limit. */
byte available = 2;
mtype lease[2] = OPEN;
bool has_limit[2];
byte lost_limit[2];
bool is_topped_up;

/* The leader. */
byte reserved[2];
bool is_ended[2];
bool is_confirmed[2];
bool is_elected;

/* The followers and the network. */
byte share[2];
byte replies[2];
byte returns[2];

/* The cells. */
bool accepts[2] = true;
byte unreported[2];
byte reported[2];
bool has_report[2];
bool is_final_report[2];

#define BOUND(i) (has_limit[i] && lease[i] != CLOSED -> MIN(lost_limit[i], available) : 0)
#define OVERDRAFT(i) MIN(CELL_LIMIT, BOUND(i))
#define HOLDBACK (NO_HOLDBACK -> 0 : MIN(OVERDRAFT(0) + OVERDRAFT(1), MAX(BOUND(0), BOUND(1))))
#define IS_FREE (available > reserved[0] + reserved[1] + HOLDBACK)

inline pay(amount) {
    assert(available >= amount);
    available = available - amount;
    lost_limit[0] = MIN(lost_limit[0], available);
    lost_limit[1] = MIN(lost_limit[1], available)
}

inline set_limit(index) {
    if
    :: !has_limit[index] -> has_limit[index] = true; lost_limit[index] = available
    :: else
    fi
}

active [2] proctype cell() {
    byte i = _pid;
    do
    /* The leader lends a price. */
    :: d_step { IS_FREE && !is_ended[i] && !is_elected -> reserved[i]++; share[i]++ }
    /* The follower grants or returns it. */
    :: d_step { share[i] > 0 -> share[i]--; replies[i]++ }
    :: d_step { share[i] > 0 -> share[i]--; returns[i]++ }
    :: d_step { returns[i] > 0 && !is_ended[i] && !is_elected -> returns[i]--; reserved[i]-- }
    /* The cell accepts a grant. A closed lease's bids are void. */
    :: d_step {
        replies[i] > 0 && lease[i] != CLOSED && (accepts[i] || ACCEPTS_AFTER_END) &&
            (unreported[i] + reported[i] < CELL_LIMIT || NO_CELL_LIMIT) ->
        replies[i]--; unreported[i]++
    }
    /* A report lists the grants. It is final once the cell has learned of the end or of the election. */
    :: d_step { !has_report[i] -> has_report[i] = true; reported[i] = unreported[i]; unreported[i] = 0 }
    :: d_step {
        !has_report[i] && (is_ended[i] || is_elected) ->
        has_report[i] = true; reported[i] = unreported[i]; unreported[i] = 0;
        accepts[i] = false; is_final_report[i] = true
    }
    :: d_step {
        has_report[i] && lease[i] == OPEN ->
        pay(reported[i]);
        reserved[i] = reserved[i] - MIN(reserved[i], reported[i]);
        reported[i] = 0; has_report[i] = false; is_confirmed[i] = is_final_report[i];
        has_limit[i] = has_limit[i] && !is_final_report[i];
        accepts[i] = accepts[i] && (!is_elected || ACCEPTS_AFTER_ELECTION)
    }
    /* The leader loses the follower, and frees its share without asking it. */
    :: d_step { !is_ended[i] -> is_ended[i] = true }
    :: d_step {
        is_ended[i] && reserved[i] > 0 && (is_confirmed[i] || lease[i] != OPEN || FREES_UNCONFIRMED) -> reserved[i] = 0
    }
    :: d_step { lease[i] == OPEN -> lease[i] = FENCED; set_limit(i); is_ended[i] = is_ended[i] || !LENDS_AFTER_FENCE }
    /* Recovery must be able to charge every bid. */
    :: d_step {
        lease[i] == FENCED ->
        unreported[i] = unreported[i] + reported[i];
        assert(unreported[i] <= OVERDRAFT(i));
        lost_limit[1 - i] = lost_limit[1 - i] - (SHARES_LIMIT -> MIN(lost_limit[1 - i], unreported[i]) : 0);
        pay(unreported[i]);
        unreported[i] = 0; reported[i] = 0; lease[i] = CLOSED
    }
    od
}

active proctype wallet() {
    do
    :: d_step { IS_FREE -> pay(1) }
    :: d_step { !is_topped_up -> is_topped_up = true; available++ }
    :: d_step { !is_elected -> is_elected = true; reserved[0] = 0; reserved[1] = 0; set_limit(0); set_limit(1) }
    od
}
