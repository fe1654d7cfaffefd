/*
 * Raft with one replica that loses its disk and restarts behind the vote filter. Run with models/check-vote-filter.
 *
 * A leader appends one entry when it is elected, so a log is a set of terms, stored as a bit mask, and a greater mask
 * is a more up-to-date log. A request is delivered and answered in one step, and can be delayed or lost by not taking
 * that step. A voter or follower stays counted after it has lost its disk. Membership changes are not modelled.
 *
 * REPLICAS        size of the group
 * REPLIES         probe replies that open the filter
 * REQUIRE_LEADER  the replies must include the leader of the highest reported term
 * NO_*_CHECK      removes one rule of the filter
 */
#define MAJORITY (REPLICAS / 2 + 1)
#define RESTARTED 0
#define BIT(position) (1 << (position))
#define COUNT_BITS(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#define IS_OPEN (!hasRestarted || isOpen)
#define ALLOWS_LEADER(leader) (IS_OPEN && (NO_LEADER_TERM_CHECK || term[leader] >= minimumTerm))
#define ALLOWS_VOTE(candidate) (IS_OPEN && (NO_VOTE_TERM_CHECK || term[candidate] > minimumTerm) \
                                        && (NO_LOG_CHECK || entries[candidate] >= minimumEntries))
#define IS_UNFILTERED (sender != RESTARTED && receiver != RESTARTED)

mtype = {FOLLOWER, CANDIDATE, LEADER};
mtype role[REPLICAS] = FOLLOWER;
byte term[REPLICAS];
byte entries[REPLICAS];
bool hasVoted[REPLICAS];
/* A candidate's voters, or the replicas that acknowledged a leader's entry. */
byte supporters[REPLICAS];

bool hasRestarted, isOpen, hasLeaderReply;
byte repliedPeers, minimumTerm, minimumEntries;

/* History, for the assertions. */
byte electedTerms, committedEntries;

inline stepDown(replica, newTerm) {
    hasVoted[replica] = hasVoted[replica] && newTerm == term[replica];
    term[replica] = newTerm;
    role[replica] = FOLLOWER;
    supporters[replica] = 0
}

proctype runReplica(byte replica) {
    do
    :: d_step {
        role[replica] != LEADER && term[replica] < MAX_TERM && (replica != RESTARTED || IS_OPEN) ->
        term[replica]++;
        role[replica] = CANDIDATE;
        hasVoted[replica] = true;
        supporters[replica] = BIT(replica)
    }
    :: d_step {
        role[replica] == CANDIDATE && COUNT_BITS(supporters[replica]) >= MAJORITY ->
        /* Election safety: one leader per term. */
        assert(!(electedTerms & BIT(term[replica])));
        electedTerms = electedTerms | BIT(term[replica]);
        role[replica] = LEADER;
        entries[replica] = entries[replica] | BIT(term[replica]);
        supporters[replica] = BIT(replica)
    }
    :: d_step {
        role[replica] == LEADER && COUNT_BITS(supporters[replica]) >= MAJORITY ->
        /* State machine safety: of two committed logs, one is a prefix of the other. */
        assert((committedEntries & entries[replica]) == committedEntries
            || (committedEntries & entries[replica]) == entries[replica]);
        committedEntries = committedEntries | entries[replica]
    }
    :: d_step {
        replica == RESTARTED && !hasRestarted ->
        hasRestarted = true;
        stepDown(replica, 0);
        entries[replica] = 0
    }
    od
}

proctype deliverRequests(byte sender; byte receiver) {
    do
    :: d_step { /* RequestVote */
        role[sender] == CANDIDATE && term[sender] >= term[receiver] && (IS_UNFILTERED || ALLOWS_VOTE(sender)) ->
        if
        :: term[sender] > term[receiver] -> stepDown(receiver, term[sender])
        :: else
        fi;
        if
        :: !hasVoted[receiver] && entries[sender] >= entries[receiver] ->
            hasVoted[receiver] = true;
            supporters[sender] = supporters[sender] | BIT(receiver)
        :: else
        fi
    }
    :: d_step { /* AppendEntries */
        role[sender] == LEADER && term[sender] >= term[receiver] && (IS_UNFILTERED || ALLOWS_LEADER(sender)) ->
        stepDown(receiver, term[sender]);
        entries[receiver] = entries[sender];
        supporters[sender] = supporters[sender] | BIT(receiver)
    }
    :: d_step { /* Status probe */
        sender == RESTARTED && !IS_OPEN && !(repliedPeers & BIT(receiver)) ->
        repliedPeers = repliedPeers | BIT(receiver);
        hasLeaderReply = (hasLeaderReply && term[receiver] <= minimumTerm) ||
            (role[receiver] == LEADER && term[receiver] >= minimumTerm);
        minimumTerm = MAX(minimumTerm, term[receiver]);
        minimumEntries = MAX(minimumEntries, entries[receiver]);
        isOpen = COUNT_BITS(repliedPeers) >= REPLIES && (hasLeaderReply || !REQUIRE_LEADER);
        hasLeaderReply = hasLeaderReply && REQUIRE_LEADER
    }
    od
}

init {
    byte sender, receiver;
    atomic {
        for (sender : 0 .. REPLICAS - 1) {
            run runReplica(sender);
            for (receiver : 0 .. REPLICAS - 1) {
                if
                :: sender != receiver -> run deliverRequests(sender, receiver)
                :: else
                fi
            }
        }
    }
}
