# Pricers

## Problem

The fleet is sized for pricing models that take real CPU time, and there was no place for one. Third-party code must not be able to
break a budget, a floor or a restriction, nor stall the thread that renews leases and acknowledges other bidders' offers.

## Design

The event loop matches up to 16 candidates for each impression, and copies what the pricer may see. The pricer's thread gets only that copy.
The loop reads back one number for each candidate, checks it against limits that the matcher computed, ranks, and only then debits. So the money
code is that of an auction without a pricer, and a failure has nothing to undo.

| question | choice | the alternative, which was not built |
|---|---|---|
| Where the match runs | On the event loop. The simulator then runs everything but the thread | On the pricer's thread. It would take 35 to 45 µs for each request off the loop, but no CPU time off a bidder with one CPU, and a hung call would hold a reader of the index |
| Threads | One for each bidder, so a model needs no locks, and a bidder is a unit of capacity | A pool shares a model's memory, and needs a router that knows each bidder's parallelism |
| Isolation | A class loader that exports only the API | A process for the pricer would survive its heap exhaustion, and costs two more system calls for a batch. A bidder's crash already costs no money |
| The selection | A name in the ledger. Each batch says whether to use the pricer | "Whoever has a jar uses it" mixes built-in and model prices during the first rollout, and lets a misconfigured bidder overbid unnoticed |
| Ties | The built-in order, which is random among equal built-in prices | |

**Pods.** Every listed candidate already reserves its creative, so any choice among the lists satisfies a pod's rules.

**Hangs.** Java cannot stop a thread. The loop answers each batch at its deadline without the pricer, and submits at most two batches, so a hung
pricer holds no growing queue. After 1 s a new instance takes over. Four abandoned threads are the limit, because each may keep a CPU busy.
Batches that a hung pricer never began are answered `unavailable`: with `timeout` and no measured work, the gateway would see an idle bidder.

**Priority.** The pricer's thread has nice 5, between the event loop and the compiler. On a CPU of its own, nice 10 lowered the p99 from 9.6 to 7.9 ms and timeouts
from 536 to 181 in one pair of runs, but the first seconds were worse, while the compiler took half of the CPU. Nice 5 was not measured by itself.

**Warm-up.** The warm-up cluster runs the real jar, in an instance of its own, so that generated requests reach no model's state.

## Checks

A fifth of the simulator's fault seeds have pricers that return random and invalid prices, throw and stall. `PricingTest` tries each kind of floor
and a fixed-price deal on the real index. `PricerIT` compiles a pricer as the manual says, and makes it throw and hang in a real cluster.

## Costs

- A bidder takes about 80 µs for a request besides the pricer's time, on shared CPUs: 35 to 45 for 16 candidates, and the rest for its batch.
- A cluster with a pricer has no embedded bidder, so each request has one more round trip.
- In a cascade an offer lists at most 16 candidates, against 32 without a pricer.
- A campaign that cannot pay its built-in price is not shown to the pricer, so a shading pricer leaves up to one built-in price unspent.
- The verifier does not know a pricer's prices, so it judges only runs whose pricer changes none.
