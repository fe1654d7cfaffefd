# The required fleet with workers, an embedded bidder and pacing

## Questions, written before the run

One 32-CPU machine cannot hold 400 bidders beside 32 gateways, and loopback has no hop of a millisecond. The only runs at the required size were of
earlier releases ([time-profile.md](time-profile.md)), and the quarter fleet ran before the fixes of the cascade ([embedded-fleet.md](embedded-fleet.md)).
At 250,000 requests/s, with 40,000 campaigns and 400 bidders:

1. How far is the built-in auction from the relay, and from 99% good answers? Which stage do the timed-out requests wait for?
2. How far is a pricer of 300 µs, with which all 400 bidders bid, from a relay with the same work?
3. Does P5 hold with real stalls and 32 cells, in crowds, while 100 bidders join and leave, and in a cascade? Do paced campaigns keep their schedules and daily limits?
4. Do P1 to P4 hold, and receipts reconcile, through the loss of 100 bidders, a gateway with its witness, the leader, a zone, and all power? What does each cost?

The leader's packets and the spread of money over cells depend on the number of cells, so the smallest fleet that answers these is the required one.
All questions share one fleet, which is returned after the last. The scripts were rehearsed in 12 network namespaces.

The rule for callers, fixed in advance: each sends an equal share, and the 80% with the most answers within 10 ms in a preceding echo run are qualified.
Figures are given for them and for all callers. For questions 1 and 2, Saltmarsh and the relay alternate every 5 s.
