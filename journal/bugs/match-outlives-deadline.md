# Ordinary pods occupied a bidder long after their deadline

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** With 40,000 campaigns, two pods a second (four slots, `poddedupe` and `mincpmpersec`) all timed out, and so did 332 of
another caller's 1,171 requests. With a long deadline the pods got 400.

**Cause.** The work limit allowed about 200 ms, and a bidder did not know a request's deadline. Each duration floor of each slot
evaluated every distinct video, even if the pod was full or all videos of that duration were duplicates.

**Fix.**

- Each request carries its remaining time. The bidder checks it before parsing and every 10,000 steps, on the node's `Clock`,
  so the simulator stays deterministic. The wait behind earlier batches counts too. It follows from the gateway's send intervals and the
  bidder's own auction times, so no two clocks are compared.
- `SlotFilters` groups campaigns by their videos' durations and keys of `poddedupe` 1, 2 or 3. A group is evaluated once per floor,
  and a floor that excludes all groups opens no lists. Neither does a slot of a full pod.

Afterwards 29 of 30 pods got bids within 10 ms, and 7 of 1,159 other requests timed out, on four cores shared with a second cluster.

**Failed attempts.** With the groups applied only posting by posting, the pod took 1.5 million steps and still timed out; it now takes
about 30,000. The first deadline check restarted its count for each runner-up, and so never ran while they were listed.

**Tests.** `AuctionRequestTest`, `OrdinaryPodsTest`.

**Cost.** A clock reading and a few bytes per request, 16 bytes per campaign, and a filter for each distinct group. Throughput was not
measured. Slots that also take banners, and `poddedupe` 4, still read each video, up to the deadline or the work limit.
