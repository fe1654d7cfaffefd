# Review of the last test changes of 0.4.0

A fault test is never weakened, and someone who did not write a change to one checks it. This review covers bddfb3e0 to 8daed6d6.
It changed no test. One check judges fewer cases than before, for a valid reason: Delivery.
Its runs used three shared CPUs. **It ran no scenario of the fault suite, no `*IT` test, and neither the chart's check nor the promise check.** A row without a run rests on the source.

## Files that lost lines

`bin/test`, `.ci` and the fault suite's scenarios did not change.

| File | Change | As strict? | Evidence |
|---|---|---|---|
| `DeliveryChecker.java` | A `budget` no-bid that P5 counts as a miss is no demand of cheaper campaigns | No, but the old rule was wrong. By the author's count, one record keeps 108 of 118 schedules | A cheaper campaign could not have won that impression. The campaign that missed it keeps its demand, and the fault suite requires P5. Run: ignoring every `budget` no-bid fails `PacingVerifierTest`. The rule ignores `--clock-skew-ms`, so above the default of 0 it also excuses a miss that P5 does not count |
| `ScheduleChecker.java` | Adds the line of an even day. A sum moved to a method | Stricter | The daily budget's check is the same, and the skipped days are skipped only by the new check. Run: seed 242 catches `even-day-ends`, and 3,000 fresh seeds pass |
| `MissBound.java`, `SliceResult.java` | Print each campaign's bound, and one more count | Yes | No target changed |
| `check_chart.py` | Repeats every `server` line of the shipped file for four gateways | Yes | It now includes the unchecked backup entries. No assertion changed |
| `BatchScenarioTest.java` | A burst stays in batches, where it had to spend the bidder's slice | Yes, for the new rule | The old rule is deleted. Its purpose, timely refills of the runners-up, is now asserted for eight campaigns, with the source of over 1,700 bids |
| `ReportAgeTest.java` | During a restore it expects 503 for `allow_stale=true`, and reads with `local` | Yes | The bounds on `as_of` are the same, and the other tests still use `true` |
| `SocketReaderTest.java` | Runs with and without a lasting backlog | Stricter | The old expectation is the first case |
| `PacedIoHandlerTest.java` | The loop is made busy by a task instead of by events | Yes | The assertions are the same. One test is new, which fails by its timeout |
| `CpuOptionsTest.java` | Waits for each affinity, because workers are pinned only while busy | Stricter | The same CPU sets are required, and so is the release. The other threads' assertions remain |
| `WorkerAdmissionTest.java` | Passes a busy share | Yes | Old tests pass 1, which gives the former limit. That of the stalled cell passes 0, where a refusal is hardest to get |
| `CatalogFollowerTest.java` | A step ends by time instead of by an entry's size | Yes, for the new rule | It also requires the confirmation after the last entry, and the limit of 16 entries |
| `PredictedReceiptTest.java` | The replacement is appended before the first sync ends | Stricter | No answer may follow the first sync, as before |
| `GrantDelegateTest.java`, `SimulatedRun.java` | A constructor's new argument, and a field's visibility | Yes | No assertion changed |
| `binary-formats.txt` | The digest of `ShareUpdate` | Yes | Release 0.3.0 has no such message |

## Other changes

| Check | Change | As strict? | Evidence |
|---|---|---|---|
| The even day of `experiments/promise-check` | Allows 2% of the daily budget, or two prices, on a campaign's second day | As strict as the manual, which allowed it at bddfb3e0 already | Only campaigns whose first day lasts at most 60 s get it, and for those the manual's amount is 2%. Campaigns that start at or after midnight get none, and one such case [found a bug](promise-check-0.4.md#findings). It does not test that the first day lacked demand |
| `DurabilityLimitsTest`, `MissedDeadlineTest` (db18e055) | Four paths in `@ExpectedToFail` | Yes | Only the message changed, and the four files exist |
| `simulator/mutate` | One new mutation | Stricter | Run: the patterns of all 121 mutations match the source |

## Dependence on timing

Each new test asserts something. Run: `importWaitsWhileItsLowerDailyBudgetsKeepBinding` fails without its fix.
Five classes use real time. They were repeated together for up to three minutes, with six busy loops on the same three CPUs.

| Class | Runs that passed | Why load does not fail it |
|---|---|---|
| `PacedIoHandlerTest` | 99 | It repeats until the state is reached, within 60 s |
| `SocketReaderTest` | 2,051 | The loop itself writes all input before its next poll |
| `CpuOptionsTest` | 28 | It waits 30 s for each affinity, and took 12 s in all at most. An idle loop wakes each second, so a high busy share from its start decays |
| `RestartCostTest` | 12 | Each wait has 30 s. The whole class took 10 to 29 s, and 7 s without the load |
| `HaproxyConfigurationTest` | 127 | It waits 60 s for HAProxy's log line |

The review's own setup failed further runs. A build replaced the class files during six runs of `CpuOptionsTest`. And each run of `HaproxyConfigurationTest` reserves one of the machine's
128 port ranges until its JVM exits, so every run after the 127th found none. Do not repeat that test in one JVM.

## Product changes

Reading found no bug that loses data, overspends, answers wrongly, or makes replicas diverge.

| Change | Why it is safe |
|---|---|
| Decoding during the election | The file is verified and open, and the ledger's thread has begun the restore, before any port opens. Every read and entry follows it on that thread. Tokens need a quorum's confirmation |
| Snapshots by size, and RocksDB's limit | A hidden snapshot only delays a truncation. One whose last entry the log lacks is never hidden, and a start passes the latest one to the log. The limit only causes a flush |
| Grants on the socket's thread | One lock covers the delegate's state. A connection's batches precede its close, so a lost reply still ends the delegation |
| Refusals by followers | The refused price counts the followers' shares. A follower that has one change gets all later ones, and a new delegation starts with none |
| `EvenRelease` | No new branch lowers what is released or exceeds the daily limit. They read only replicated state and the command. No earlier release has schedules or standing slices |
| Indexing by time | A bidder still confirms only what it has applied, and a gateway applies a whole delta at once |
| Imports that wait | Only the timeout moves. A change that is still pending is reported as before |
| Early replacement of a predicted receipt | Each sync has its own log position, and the bid waits for both |
