# The work limit refused ordinary video requests

**Found by** an independent test of the bid port and auction fixes, by a model. No release had it.

**Symptom.** With 40,000 campaigns, half of them videos, one impression with `maxbitrate` and `mincpmpersec` got 400, and so did pods
of three and six slots.

**Cause.** Real bitrates make each video its own creative class, so one scan of the classes takes a million steps. Each duration
floor and each slot repeated the scan. The catalogs that had set the limit had few classes.

**Fix.**

- A class's result is kept for the request. Duration floors and deals share it, and so do slots with equal restrictions.
- A duration that no longer fits its pod opens no lists.
- The limit grows with the catalog, from 4 million steps at 10,000 campaigns to 16 million at 40,000.

These are medians of the CPU time of 31 matches against 40,000 campaigns, on a heavily loaded machine.

| request | million steps before | after | ms in 0.2.0 | ms now |
|---|---|---|---|---|
| One video, `maxbitrate` and `mincpmpersec` | 5.2 | 1.7 | 26 | 22 |
| Pod of 3, `maxbitrate` | 7.6 | 1.8 | 19 | 10 |
| Pod of 6, `poddur` and `mincpmpersec` | 10.4 | 1.2 | 95 | 6 |
| Pod of 12, `maxbitrate` and `mincpmpersec` | over 40 | 11.2 | 401 | 57 |

**Test.** `DistinctVideosTest`.

**Cost.** 8 bytes per creative filter. With 40,000 campaigns a refused request takes four times as many steps: a pod of 128 slots
with 500 segments took 47 ms in the same run. The effect on throughput was not measured.
