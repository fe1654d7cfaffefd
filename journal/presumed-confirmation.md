# A returned log confirms presumed bids

**Problem.** Recovery charges what bidders and witnesses know, and never read the log afterwards, except after a write-off. In one `kill -9` of a loaded gateway, 28 of 60
presumed bids had reached the caller and were never invoiced. The advice to raise the budget by `presumed_micros` would have overspent by those.

**Decision.** The write-off's rule now covers every closed stream: a sent outcome converts the charge that was presumed for its offer and campaign.
The leader searches every 2 s. Before, each scan did that, which made exports write.

| option | result |
|---|---|
| The gateway reports its old logs at its start | Misses backups, and a paused gateway that logs outcomes after its fence |
| Change the presumed row to `confirmed` in place | One row instead of three, but it changes a closed day's presumed spend |
| Refund void offers and the other candidates | `spent_micros` must never decrease |
| **Append the bid and a negative adjustment, and turn the presumed rows into adjustments** | Closed days keep their totals, and the bid id appears once |

## What it gains

128 closed-loop connections at about 20,000 bids/s, six kills and restarts, with 318,382 bids received:

| presumed at the kills | count |
|---|---|
| All | 408 |
| Confirmed from the restarted gateway's log, by the time the cluster was ready | 29 |
| No receipt in the log | 173 |
| A receipt without an outcome | 206, of which the caller had received 111 |
| Shown as sent, and still presumed | 0 |

No bid was confirmed twice, for another campaign, or without reaching the caller, and spend did not change.

**Wrong guess:** that the log would show most received bids as sent. It showed 29 of 140. An outcome stays in the gateway's memory until the next receipts are synced, and the
bidder gets it with the next batch, so both usually lack the same ones. A closed-loop caller makes that worse, because its next requests follow the responses.
Writing outcomes without a sync at the end of each event loop turn would narrow the window for a killed process, at one more system call per batch. [outcome-delay.md](outcome-delay.md) measures that.
Writing them before the response would invoice bids that were never sent.

## Interactions

- A prune would delete the receipt record whose outcome only the lost gateway has. It now keeps the unreported end of a log while a presumed row of it stays.
- A backup can have a presumed row whose lease is still open. A restore then both repeated the confirmation and copied its recorded adjustments. It now omits the copies.
- The simulator proposes each copy's receipts with delays and duplicates, and requires every logged sent bid to be confirmed.

## The write-off scenario

It compared two sums of `presumed_micros`, and failed once by one bid's price: a confirmation fell between the reads. With a search every 2 s that would be frequent.
The entry now returns what it charged. The scenario compares that and the stored adjustments with the shown amount, and the final reconciliation ties those to the accounts.

## Cost

Nothing per request. While the ledger has a presumed row or a write-off, the leader asks every store for its extents every 2 s, as the repair of copies does. It reads a log only when
its reachable extents or closed streams have changed.
