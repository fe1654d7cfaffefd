# Offers that were never sent are charged when their gateway is lost

**Found by** the comparison in [witnesses](../witnesses.md). **Open** under local durability, where no complete fix is possible.

**Symptom.** Each offer without a known outcome is presumed, for every candidate, and twice for a hedged request. A gateway that loses
only its inbound packets keeps dispatching requests, so its bidders gather many such offers.

**Why no fix exists.** Sending the response and telling another node are two steps. Compare a run in which the gateway never gets an
offer with one in which it sends the bid and is then lost, before the outcome leaves. Bidders, witnesses and the wallet can see the
same in both. Returning the money overspends in the second (P1), and waiting for the gateway breaks P3, so both are charged. The
gateway also chooses the candidate without a round trip, so each candidate is the funded one in some such run.

**Not tried.** The amount could be smaller. Only one of a hedged request's offers can be sent, so a campaign in both could be charged
once, but the two streams close independently, and nothing identifies the request in both. A refund from a returning gateway's log
would make spend decrease (P4).

**What reduces it.** Under quorum durability the ledger presumes only what the gateway has committed: one funded candidate of one
offer. The first argument still applies to those, between the commit and the report of the outcome.

**Test.** `DurabilityLimitsTest.offersThatTheGatewayNeverReceivedAreFreeUnderLocalDurability` is expected to fail: 104 offers are
charged, and no bid was sent. Under quorum durability the same scenario charges nothing.
