# Embedded or standalone auctions on real machines

## Question, written before the run

On one machine the embedded bidder saves CPU time, but loopback has no hop of a millisecond and no steal time. On real machines it trades the
round trip to a bidder for the second-fastest of three witnesses, and waiting for two witnesses once cost a fleet 12 points ([witnesses.md](witnesses.md)).
At equal safety (each bid on three hosts), which path answers more requests within 10 ms, in steady traffic and in a cascade? Do self-clocked
batches and measured admission hold on such a network? The smallest fleet that gives callers a choice of gateways is a quarter of the required one.

The rule, fixed in advance: the path with the higher share of good answers over all callers is the default. The paths alternate every 4 s in one
run, and the first second after each switch is left out. Callers whose send lag has a p99 under 3 ms in the preceding relay run count as qualified.

A second question, written after the first run: a request passes between threads four times, and each wake-up can wait for the host. At 7,800 requests/s,
is a gateway with four CPUs better off without workers? Half of the gateways run without them under fixed routing, and then the other half.
