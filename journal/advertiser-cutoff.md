# The advertiser of spend

## Problem

A daily row belonged to the advertiser that had the campaign at the end of its day. A user who changed the advertiser at noon moved the
morning's spend to the other invoice.

## Options

| option | result |
|---|---|
| The advertiser's revision in each receipt | Exact, but it adds a field to every offer, outcome and log record for an edit that is rare. |
| Each stream's reported sequence at the change | The bids of the last 100 ms, or 10 s of a silent cell, are unreported, and would move. It stores 8,000 bounds per edit at the target size, and a restore would need them. |
| The time of the change alone | After ledger time is lowered, later bids precede the change, or earlier ones follow a later change. |
| The time, limited by ids (chosen) | Three numbers per edit or import. Streams that had ended precede the change, streams that open later follow it, and time decides for the rest. Gateways take new leases after a correction, so no stream has both times. |

The stores sum bids separately between any two cutoffs, so a rollup still reads each log once. Without a change, that costs one comparison per bid.
Rows store how many of the campaign's changes precede them, which a restore keeps, unlike an index among all cutoffs.

## Limits

A bid that is concurrent with the edit can belong to either advertiser, by the few milliseconds in which nodes differ about ledger time.
The bids of a cell that is cut off during the edit are divided by their time, although they carry the old creative.
Changes made by 0.3.0 keep their whole-day rule, because those days are final.

## Exact ids in CSV

`jan-001` gets an apostrophe in CSV, because spreadsheets read such text as a date, and so joined no row of a user's table in a database.
No cell is both exact and safe, and callers choose request ids, so the default stays escaped. `raw-csv` has exact text. It lacks
the byte order mark, which lets a prune tell the two formats apart.
