# Catalog deltas

## Problem

A price edit of a campaign with 5,000 domains sent 80 KB to every gateway and bidder, and each bidder decoded, hashed and
sorted the list again. While 4,000 such campaigns loaded, other callers' p99 was 6-7 ms with spare CPU and 12-18 ms without.

## Edits without the body

The encoded campaign already has a short head (status, prices, schedule) and a body (targeting, creatives). An edit that
keeps the body now travels as its head: under 100 bytes on both hops, and no hashing.

| how the source knows that the follower has the body | verdict |
|---|---|
| The follower's version is past the body's revision | Wrong. A follower skips a revision that a later one replaces, so it can pass the body's revision without the body. |
| The gateway compares the new body with its own copy | Wrong. After the edits A, B, A, a gateway may have skipped B, and a bidder that came from another cell may hold it. |
| A fingerprint of the body, and a second request on a mismatch | Correct, but two paths, and deltas that followers cannot share. |
| The body as a catalog item with its own revision | Correct, but changes the stored format, and a bidder must stage bodies. |
| Zstandard with the previous revision as dictionary | A bidder would keep every list's bytes: 320 MB in this case. |
| **The follower states the last version at which it was complete** | Kept. One number in each request and one in each delta. |

The ledger's log entry still has the whole campaign, as the `PUT` has. The body was [later split](large-inputs.md#edits) into targeting and creatives.

## Latency during the load

Deltas to a bidder were limited by a count and by 256 KB, and paced only while a request was in flight. They are now
limited to 96 KB without markup, and paced for 100 ms after any request.

That was not the main cause. On three shared CPUs, the scheduler's counters showed the gateway's loop running for 30% of the
time and waiting for a CPU for up to 70%, behind compilers and the wallet's import. The import took 27 s of CPU time
for 20 million domains, over a third of it in two regular expressions per domain. A plain domain now passes one. Moving the disk
to a tmpfs changed little. The gateway copies the wallet's deltas unpaced, which barely raised its CPU time.

### The collector's medium pages

CPU contention was a wrong guess too. Three quiet 8-core machines had a p99 of 113, 161 and 196 ms, from one or two stalls of
190 to 300 ms in each run. The stalls remained on a tmpfs, and with a pre-touched heap.

ZGC puts an array over 256 KiB into a page of 32 MiB, which it commits at once, and it starts a new page in each cycle. The wallet's
deltas ended just past 256 KiB. Flight Recorder showed such pages being committed for 19 to 46 ms, on a machine that had used its memory
before. With deltas of 96 KiB, the gateway's loop allocated none.
