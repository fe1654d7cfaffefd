Superseded by [token-lease.md](../token-lease.md).

# A cut-off bidder accepted a token after its revocation got 200

**Found by** an independent test of the admin API, by a model.

**Symptom.** The bidder's `/metrics` answered the token 20 s later.

**Cause.** A revocation waits only for replicas and gateways. The wallet has no list of all bidders, so it cannot wait for
those.

**Fix.** Before it serves `/metrics`, a bidder asks the replicas for their revocations, on its existing connections. If none
answers within 2 s, it asks its gateway. A lease on the tokens was rejected: it would delay every revocation, and hide the
metrics during elections.

**Test.** `BidderTokenIT.acceptsTokenOnlyWhileReplicaOrGatewayConfirmsIt`.

**Cost.** One round trip per scrape, and two new messages of the wallet protocol. A bidder that reaches neither a replica nor
its gateway answers `/metrics` with 503.
