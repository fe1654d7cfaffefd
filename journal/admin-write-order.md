Superseded by [write preconditions](write-preconditions.md).

# The order of admin writes

**Problem.** A cut-off follower answered 503 to a raise, and its proposal committed after the heal, over an acknowledged
decrease: 3 USD were spent of 2.

| option | verdict |
|---|---|
| Require the campaign version that was read | A write that changes nothing keeps the version, so the delayed raise still commits after it |
| Raise the version on every write | Idempotent calls would change entity tags |
| A deadline in the entry | Safety would depend on clocks |
| One counter for all writes | Edits of different campaigns would refuse each other |
| The number of the last write per campaign, and one for everything else (`WriteOrder`) | Chosen |

Only the last was built. The replica repeats a superseded write while its caller is connected, for up to 5 s.

**What failed.** At first every refused write counted. Of 2,000 concurrent `If-Match` edits of one campaign, 79 then got
503, because the losers superseded each other. A version mismatch no longer counts.

**Replica changes** are Raft configuration entries, which the ledger never sees. Each carries the leader's term and its count
of started changes, as the caller read them. The index of the last configuration entry would not do, because a change
without effect appends none. **A node removal** checked for a lease before it was proposed; the ledger now checks.
