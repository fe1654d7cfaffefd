# A stale report passed as current after a clock skew

**Found by** a model, from the source, and reproduced on processes with a preloaded clock offset.

**Symptom.** A cell fell silent while the leader's clock was 6 s ahead, or just before every replica's clock stepped back by 6 s.
From 4 to 8 s later, reports had `"stale": false` and lacked that cell's last bids.

**Cause.** Staleness compared a leader's timestamp with the reader's wall clock. A timestamp from the future was refused only until the
reader's clock reached it. Any smaller skew also extended the 2 s by its size.

**Fix.** Each replica also bounds each lease's age in monotonic time. `ReportAgeMonitor` reads the leases after a read barrier, every 100 ms and
for each request. A timestamp that a sample lacks is committed later, and the cell takes its next one from the reply to that commit.
The second change after a barrier therefore covers every bid before it. A report is current only if both clocks say so.

**Not chosen.** The time at which a replica applies a report, which a replay, a lag or a delayed report makes look recent.

**Test.** `ReportAgeTest`.

**Cost.** The interval has since [become 250 ms](../background-cpu.md). Then it was ten read barriers a second on each replica, and a second one for a campaign list or an explanation. A silent cell's reports are refused about
100 ms earlier. A replica that has just caught up delays a report until it has seen two or three reports of each cell, for at most 20 more barriers, 20 ms apart.

**Limit.** Schedules, receipt times and invoice days remain on wall clocks. A replica that differs from the leader by over 2 s still refuses reports.
