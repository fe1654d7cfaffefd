Superseded by [write preconditions](../write-preconditions.md).

# A delayed creation took effect after a later pause got 404

**Found by** an independent test of the admin API, by a model.

**Symptom.** Packet loss delayed a creation, which got 503. A pause then got 404, and the campaign bid 1.8 s after the repair.

**Cause.** Refusals that the API decided from a read never reached `WriteOrder`, so they superseded nothing.

**Fix.** The ledger decides a plain pause or resumption, including its 404. For a failed precondition, an import's 409 and the
revocation of an unknown token, the API commits `RecordWrite` before it answers.

**Tests.** The three tests of statuses 404, 409 and 412 in `AbandonedWriteTest`.

**Cost.** Each such refusal is a commit.
