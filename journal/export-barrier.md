# The export barrier

## Problem

An export compared its `to` with the replica's, the leader's and each gateway's clock to decide whether a silent lease mattered. With no `to`, or one
over a minute ahead of a slow replica, it answered 200 without that lease's bids. It also counted three increases of each gateway's time within
3 s, which a gateway with syncs of 800 ms could not deliver, so such exports got 503.

## Decision

An export of closed days waits for nothing. Any other reads each lease's report number, and waits until the lease has passed a barrier that it set after a
later report. The gateway states that report's number, so the order needs no clock. Each lease must also have decided the offers with receipts
before `to`, or before the start: they can be sent after the barrier, and the next export would not include their time.

| option | why not |
|---|---|
| Wait until each `as_of` passes the ledger time of the start | It depends on how ledger time is stamped, and a correction resets it. |
| Skip the barrier if every lease has reported past `to` | It makes completeness depend on times again, for a saving of about 0.2 s. |
| Keep the timeout of 3 s | A slow lease that reports is healthy. An open lease now gets one lease TTL, in which it reports or is fenced. |

One comparison with ledger time remains, and can only lengthen the wait: a `to` of up to 2 s ahead is awaited, because a caller's "now" is on another clock.

## Cost

While a lease is in doubt, the daily rows of open days get 503 too, where 0.3.0 returned them without that lease's bids. `allow_incomplete` returns those.
