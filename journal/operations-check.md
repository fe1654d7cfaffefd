# An independent check of the upgrade, the console and the ad features

By a model that wrote none of them. The cluster, the client and the browser shared two to four CPUs of a busy machine, so the times are upper bounds.

## The upgrade from 0.3.0

Eleven nodes with HTTPS had 40,024 campaigns, 24,803 receipts, an added token and a revoked one. They were upgraded by the changelog's steps, with bids arriving until
the stop. The campaign export and the audit log were identical afterward, every receipt kept its fields, and the 468 bids around the backup and the stop were charged.
The revoked token got 401, and the cluster restarted without the file `tokens`. The steps for S3 and systemd were not run.

## The console

Milliseconds from the action until the page has its result, once each. The larger catalog had 200 requests/s.

| action | 40,000 campaigns | 400,000 |
|---|---|---|
| The first list after an import | 754 | 5,021 |
| Sort, or next page | 240 to 363 | 308 to 450 |
| Search, with 200 ms of debouncing | 494 | 602 |
| A campaign, with its chart | 1,160 | 970 |
| Save, pause or resume | 209 to 456 | 348 to 763 |
| The lists, the audit log, the cluster, a small dry run | 144 to 364 | 315 to 657 |
| Open a list of 100,000 values | 2,219 | 4,390 |
| Export everything (47 and 309 MB) | 2,809 | 31,344 |

With those 400,000 campaigns, the peak resident memory was 1,631 MiB for a wallet, 1,352 for a gateway and 432 for a bidder. The JVMs were told limits of 2 GiB, 2 GiB and 512 MiB.

## Exclusions, notices and native ads

397 assertions from the manual held on a cluster. Of 75 variants of a campaign CSV with the new columns, none was misread, and 22 were refused by row and column.

Two faults were fixed: [HAProxy's 503s](bugs/haproxy-marks-every-gateway-down.md), and `list import`, which stored `1.23457E+14`, `#N/A` and `s1,s2` as segments that exclude nothing, and
emptied a list from an empty file. It now applies the CSV reader's rules. The API and the console's form still take any text as a segment.

## Drains and list writes under load

`experiments/drains-and-list-writes 60000 0-21 22-31` ran twice on commit 8daed6d6, on an otherwise idle development machine. The verifier found no violation.

- **Four drains of a gateway with three bidders lost no request.** Of the 660,000 requests around each pair, 71 and 765 got `timeout` or `overload`.
- **Replacing a list of 100,000 domains makes some answers late.** It took 0.3 to 0.4 s. In nine of ten writes, 263 to 3,123 of that second's 60,000 answers were not good, against none in most other seconds.
  The tenth fell into four bad seconds, with up to 14,072, which began before it. The cause was not traced; each node applies a list in one step.

## Not run

- Prebid Server. The manual agrees with its source at 7e847b5d91.
- The image, and limits that a kernel enforces.
