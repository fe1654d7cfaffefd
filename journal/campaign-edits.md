# Edits that cannot do harm

## Problem

Both were reproduced on 0.1.0. Importing an old sheet undid a later pause and a decrease from 1,000 to 30 USD. Lowering
a CPM from 10 to 2 in an export left the maximum at 10, because the export wrote the default out.

## Stale rows

Only the third option was built.

| option | result |
|---|---|
| The version number alone | Cannot tell an unedited stale row from an edited one. One pause would refuse a sheet of 40,000 rows |
| A merge by field, against the audit log | The most lenient. It needs every intermediate version, or a repeated import reapplies an edit that was undone. The audit log grows without bound, so imports should not depend on it. It also stores combinations that nobody reviewed |
| **The number and a checksum of the exported content** | The number shows a change on the server, and the checksum an edit in the file. Needs no history, and a number from another cluster does not pass as current |

A checksum collision (2^-32) can only skip a row, which the response lists. It cannot overwrite.

## The maximum price

A flag for "set explicitly" is exact, but every campaign and export of 0.1.0 states the default as a value. Importing one
would count as a change and pin the maximum. So a maximum equal to the price is not set. The cost: raising the price to
the maximum and lowering it again also lowers the maximum, which errs towards paying less. After an upgrade, both exports
of 40,060 campaigns that 0.1.0 wrote imported as unchanged.

## New rules and old data

Domains and high prices are checked only where they differ from the stored campaign. Checking every value would block a
pause by import for exactly the campaigns that have a mistake.

Imports looked up stored campaigns from several threads in a ledger copy whose id index is filled on first use. This was
found by reading, and the lookups are now serialized.
