# Validating reports against a stale ledger

## Problem

Fault seed 3045622 (at d2fa93a) raised `INVALID_REPORT` for a correct grant request. The first guess, a lowered maximum
price, was wrong: the price had been raised. A deposed leader checked the request against a ledger without that edit.
Nodes read the catalog from any replica, so a current leader can be behind a sender too, and its fence would commit.

## Options

They were compared by reasoning; none was timed.

| option | problem |
|---|---|
| Put the sender's catalog version in every message | Five messages change, and a faulty version disables the check. |
| Drop grant requests with an unknown price silently | Reports and pending receipts have the same race. |
| Append every report, and check it only when it is applied | Invalid data enters the replicated log. |
| **After a failed check, commit a read barrier and check again** | The fence of a faulty gateway takes one more commit. |

## Choice

Whatever a sender has read was committed before the barrier, so the second check is exact. A deposed leader never applies
the barrier. A report that passes the first check costs nothing more. One that passes only the second is appended then,
except for a batch of grant requests or pending receipts: the report of its offers may have overtaken it, so it is dropped.
