# Admission, pacing and cascades on real machines, after their fixes

## Questions, written before the run

The [full fleet](full-fleet.md) refused 14% of its requests with idle CPUs, missed 23% of the impressions with paced campaigns, and 57% in a cascade.
Each has a fix since. Loopback has neither a hop of a millisecond nor the hosts' stalls, and one machine showed none of the three at that rate, so it cannot confirm them.

1. Does the new admission rule give more good answers than the old one on the same machines? How far is it from the relay?
2. Do paced campaigns get their refills, and does P5 hold in a cascade, with real stalls?

Each gateway needs its share of the required rate, 7,800 requests/s, and callers need a choice of gateways. So the smallest fleet has 8 gateways, with the
three bidders that each needs as witnesses. Two builds run side by side on other ports, and the load alternates between them every 5 s.
Callers are qualified as [before](full-fleet.md). The scripts were rehearsed in one network namespace.
