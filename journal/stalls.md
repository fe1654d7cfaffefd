# Stalls

## Problem

The simulated cascade had no miss, and the real one, with 100 bidders on one machine, had 3.4%. `verify --failures` lists
each miss with the campaign's remainder. Three more runs missed 23.9%, 15.0% and 19.3%, with 50 to 101 bursts of timeouts
in 12 s each. Their misses, grouped by campaign:

| A campaign's misses | Share | Likely cause |
|---|---|---|
| Last over 10 ms, while its remainder falls | 80% | Throttled cells spend their advances at different rates |
| Last over 10 ms, at a constant remainder | 16% | Void and late grants, or a stalled thread, hold the money |
| Last 3 to 10 ms | 4% | Bids in flight, in the burst after a stall |
| Last under 3 ms | 0.3% | Responses overtake each other |

The protocol thus amplified stalls of 10 ms to seconds. `--network stalling` reproduces it, with 16.6%, 8.4% and 19.1%.

## Options in the simulator

The command is in [the page of release 0.1.0](slices-release-0.1.md#stalls). Each figure is the mean of seeds 1 to 8, without timeouts, and
each row changes one rule of the first. `experiments/stall-variants.patch`, for commit `c5ac393`, has the switches.

| Variant | Misses, % | Worst campaign, % | Rule kept |
|---|---|---|---|
| All rules | 0.82 | 37 | |
| The throttle counts each late grant, not each stall (other random stalls; all rules had 1.14) | 23.1 | 81 | yes |
| No other offer uses a void or late grant | 1.36 | 67 | yes |
| ... or only a new offer does, and none that was granted a runner-up | 0.84 | 43 | yes |
| Grants are requested while a sync is overdue | 1.07 | 54 | yes |
| Runners-up wait 0.8 ms instead of 3 ms, and bidders skip an exhausted campaign at once | 0.83 | 40 | yes: see run 2 |
| Batches are sent while an earlier one is 5 ms overdue | 0.78 | 36 | no |
| Returned money ends an exhaustion at the next tick, not at its commit | 0.83 | 37 | no |
| A report does not wait 20 ms for unused grants to be used | 0.85 | 38 | no |

The chosen rules give 0.86%. Their throttle starts at 4 late samples in 32 grants instead of 6 in 8 samples, which was too
slow for Zipf demand on the tunneled network. In one seed, 82% of the remaining misses followed four stalls of the wallet
leader.

Not built, by argument:

- **The leader grants void money again before the commit.** An election could lose the release but not the first grant, and
  the next leader would grant the money a third time.
- **An unused grant becomes a slice.** If an election loses it and a recovery presumes its money, the cell holds more than
  the ledger says. It stays a grant instead, and one report cancels it and names the offer that used it.
- **Advances in healthy cells**, to outlast a stall of the leader. Uneven advances caused most of the misses above.

The ledger keeps one grant for each offer, so an offer with an unanswered request must not take an unused grant. 25,000
fault seeds did not catch the removal of that rule; a unit test does. Two other mutations failed within 200 seeds.

On the slow networks (seed 2027), the distant cascade's misses fell from 22% to 11%, while its lost requests rose from 307
to 882. No miss share rose, but the tunneled runs gained mostly from fewer timeouts, and routing changed at the same time.
Without timeouts, they went from 0.10, 0.31, 0.23 and 0.11% to 0.11, 0.27, 0.15 and 0.12%. **Their largest remainder rose from
5-8 prices to 8-15.** That figure varied from 1 to 32 between similar variants, and was not explained.

## Real runs

Each numbered run had a new 32-core virtual machine, and each row a new cluster, with seed 21: a cold start and then three
cascades. Misses in % (worst campaign). Hosts differ, so only rows of one run compare, and those were not alternated.

| Run | Variant | Steal time, % | Cold start | First cascade | Second | Third |
|---|---|---|---|---|---|---|
| 1 | Before | 1.2-2.8 | 0.0008 (0.51) | 23.9 (93) | 15.0 (95) | 19.3 (97) |
| 2 | The chosen rules, but runners-up wait 1.25 ms | 0.1-1.7 | 0.0004 (0.44) | 3.9 (94) | 2.7 (78) | 2.4 (74) |
| 2 | ... 3 ms, and the wallet collects its heap rarely | 0.6-1.9 | 0 | 2.5 (90) | 1.2 (50) | 2.5 (67) |
| 3 | ... and a cascade in the warm-up, with pinned threads | 0.1-1.3 | 0 | 11.3 (99) | 0.039 (12) | 0.020 (2.6) |
| 3 | The same, with pre-touched heaps instead | 0.1-0.4 | 0 | 0.69 (48) | 1.5 (64) | 0.39 (54) |
| 3 | The same, with both | 0.0-0.4 | 0 | 0.87 (76) | **0.0044 (0.92)** | **0.0017 (0.67)** |

- Pre-touching is `-Xms1536m -XX:+AlwaysPreTouch` in `conf/gateway.jvm` and `conf/wallet.jvm`. It slows every restart, so nodes
  [touch their heaps in the background](speed.md#untouched-memory) instead.
- In run 2, misses that lasted under 10 ms fell from 5,602 to 3,776 with the longer wait. Rare collections and the
  warm-up were not timed apart.
- Wrong guess: that the hypervisor or the collector caused the long stalls. They remained at 0.1% steal time and between
  collections. Sampled on a small cluster, a stalled event loop spent about half of the time in the run queue, and a cold
  gateway took up to 2,700 page faults in one stall.
- The lowest priority for compiler threads did not help: 10.7% and 0.45% in two cascades on 4 gateways and 4 bidders, against
  5.4% and 0.036%.
- A leader's first advance linked lambdas for 12 ms. The wallet's warm-up now runs that path.

Commit `91266b4` ran every workload twice with seed 2028. Without pinning, the cascade missed 0.30% (43.9%), the cold start's
worst campaign 1.56%, and the scale-in lost or refused 362 requests. Its 0.91% timeouts would fit a stall of the disk for
270 ms, of which the last 20 ms are `unavailable`, but that is unproven. The other run, pinned and pre-touched, got a busy host:

| Workload | Steal time, % | `timeout` or `overload`, % | Misses |
|---|---|---|---|
| Cold start | 4.5 | 3.01 | **0.070 (23.9)** |
| Zipf | 0.1 | 0.10 | **0.0051 (1.56)** |
| Correlated, uneven, flash crowds of 5 and 1,000,000 USD | 0.1-2.0 | 0.01-0.27 | 0 |
| Flash crowd, 500 USD | 0.6 | 0.08 | 0.0008 (0.78) |
| Cascade | 21.9 | 17.8 | **19.2 (93)** |
| Edits | 6.0 | 3.19 | 0.0017 (0.98) |
| Scale-out, which outlasted its 150 s of load by 10 s | 5.9 | 1.49 | 0.0003 (0.93) |
| Scale-in, with no lost request | 0.3 | 0.56 | 0.0004 (0.78) |

Runs on 12 CPUs of a shared machine could not judge the targets: at 11-35% steal time, the earlier code timed out 32-79% of
requests, and missed 53% and 66% in two cascades.

## Cold and crowded bidders

`perf record --switch-events` on all CPUs, aligned with the output of `verify --failures`, showed what each thread did
before each group of misses. One cascade for each row, on seed 21:

| Cluster | Misses, % | What the trace showed |
|---|---|---|
| Not pinned | 5.9 | Two throttled periods caused 86%. About 30 other groups mostly followed a wait of 3 to 5 ms for a CPU or a sync. |
| Pinned, with 7 CPUs for background threads | 21.7 | All but 25 misses fell in 3.5 s. The bidders' compilers filled the CPUs of the Raft threads, and had caused two elections before the load. |
| Pinned, with warm bidders on 6 CPUs | 1.3 | Those CPUs were 60% busy, and bidders waited 2 to 17 ms for one about 800 times. Each bidder deoptimized its index at the start of the cascade. |
| Pinned, with bidders on 11 CPUs, after 40 s of Zipf demand | 0 | 25 such waits |

The changes, which were not timed apart on real processes:

- The optimizing compiler gets nice 10 after the warm-up. `SCHED_IDLE` for compilers and collectors took the answers over
  7 ms from 0.79% to 0.34% (medians of eight alternating seconds, 55,000 requests/s on 8 CPUs), but a starved compiler
  can delay a safepoint. Where Linux groups processes by session, as under `cluster up`, a nice value acts only within a node.
- The warm-up fills a large leaf of the index.
- An overdue grant counts towards the throttle only if the wallet had 2.5 ms for it. The simulator has no cold bidders: its
  stalling and distant runs did not change, and the tunneled cascade went from 39.3% to 40.4%.
- An idle bidder wakes up 20 times a second instead of 100.

A longer delay for runners-up, 6 ms instead of 3, gained nothing (see below), and raised the callers' p99 from 5.9 to over 8 ms.
Keeping requests on one bidder, for its warm caches, took its loop from 145-159 µs per request to 139-153 µs, or to 132-142 µs
without any rotation. That does not repay uneven bidders. `experiments/sticky-routing.patch` applies to commit `04cdc92`.

## The reserve

The misses that remained had latencies of 8 to 11 ms: a stall had left no time for the grant. The cell could have paid from
its slice, but a cascade spends that slice in its first 2 ms, and saves no message by it.

The stalling network hid the gain, because its long stalls dominate (0.89% without the reserve and 1.08% with it, four seeds).
These are means of five seeds with 48 bidders, 10 s and shorter stalls; `--network short_stalls` is the first column.

| Variant | Misses with stalls up to 7 ms, % | Up to 10 ms | Kept |
|---|---|---|---|
| No reserve | 0.27 | 0.37 | |
| Runners-up wait 6 ms | 0.22, with 21% more timeouts | 0.37 | no |
| Reserve | 0.070 | 0.30 | yes |
| ... of which bidders get nothing | 0.059 | 0.19 | yes |
| ... and grants are requested until a sync is 5 ms overdue, not 2 | 0.049 | 0.18 | no: within the noise |

The reserve took misses at 1% left to 16% without stalls, and to 21% on real processes. I guessed that bidders hid the
exhausted campaign while the cell could still pay, but showing it changed nothing. The wallet recalls slices as a budget
ends, and the cell returned them at once, so they were in transit when the wallet ran out. Spending them until the next
report gives 3.9%. **With stalls, the reserve still costs misses at 1% left**: 16.5% in the last real cascade, against 2 to
6% in earlier ones, which had less steal time.

Real cascades with pinned threads, as misses in % (worst campaign):

| Code | Steal time, % | Cascades |
|---|---|---|
| No reserve, bidders on 6 CPUs, with and without the longer delay and the throttle's new rule in turn | 0.1-2.3 | 0.14 (8.0); 0.035 (2.3); 0.030 (4.3); **0.0026 (0.53)**; 0.0074 (3.5); 0.17 (22) |
| The same variants, bidders on 11 CPUs | 0-2 | **0**; 0.022 (2.6); 0.037 (8.7) |
| The same | up to 27 | 16.7 (96); 22.7 (93); 5.0 (91) |
| Reserve (`0013227`), seed 2029 | 3.8 | 0.051 (10) |
| Reserve (`c9e0915`), seed 2030 | 5.1 | 0.15 (13) |

Steal time differs too much for these to show the reserve's gain. With seed 2029 the scale-in also missed 0.011% (1.22%),
as 100 bidders exited on the CPUs of the Raft threads, and the scale-out outlasted its load. Raft now has its own CPUs.

## Fewer commits

Answered grants were committed by a 10 ms timer, so up to 100 times a second. They now share the commit of the next other
command, at the latest their cell's report, or are committed when more than 64 have accumulated. The CPU time that this saves
was not measured.

Letting four reports share a commit (`experiments/report-group-commit.patch`, for commit `590bf78`) was not kept. Under Zipf
demand a cell reports only 12 times a second, and the wallets took 10.6 µs per request instead of 11.8. Two real cascades
missed 0.04% with it and 0.09% and 0.35% without, but with less steal time. Simulated misses under short stalls rose by 39%.

## The receipt before the grant

A trace of each request's stages showed that the largest groups of misses on a busy host followed a sync of 6 to 10 ms **on
all gateways at once**, since they share a disk. The simulator's disks stall independently, which had hidden this. Granted
money waited for the disk, some of it timed out, and the wallet meanwhile funded runners-up.

The grant is now the last step. The receipt names the predicted winner, and a wrong one is voided and replaced. Every reader
of the log already handled that sequence, so the format is unchanged. A receipt that lists all candidates would save the
second sync, but needs a new format. The fault simulator catches a missing replacement, and an unsynced one, within 40 seeds.

Misses in six simulated cascades of 160,000 requests with short stalls, each row on top of the previous:

| Change | Misses | Timeouts |
|---|---|---|
| Before | 558 | 1,535 |
| The receipt first, which leaves a stalled wallet less time | 953 | 1,466 |
| A stored offer awaits its grant until the cutoff | 228 | 1,757 |
| Overdue offers are handled in the order of their cutoffs | 172 | 1,782 |
| Three batches may follow a pause at once | 155 | 1,558 |

A first version of the third row had 133 misses. It funded a runner-up too late to store it, so its misses were merely
answered `timeout`. Both columns must be read together.

Real cascades with 16 bidders, as misses in % (worst campaign). The versions did not alternate, so rows pair runs with similar
steal time.

| Cascade | Steal time, cores | Before | After |
|---|---|---|---|
| The cluster's first | 3.2 and 3.5 | 8.2 (95) | 0.78 (42) |
| Its second | 2.8 and 2.6 | 1.07 (83) | 0.069 (12) |

Later runs missed 0.02 to 0.35% at 1.8 to 2.9 cores of steal time once warm, and 1.9 to 2.5% above 3.5 cores. First cascades of 4 s, with
the final compiler settings, still missed 0.4 and 1.4% at 2 cores. A burst's
throttle now needs 12 late samples instead of 4: one run at 5.5 cores had missed 25% while throttled, and none has been
throttled since. With 100 bidders on a quiet host, a cluster's first cascade had one group of 96 misses, in which
73 prices of one campaign arrived 7 ms late. That fits a stalled gateway, but the run was not traced. On busy hosts, most remaining misses are `budget` answers, for offers that were stored at an age of 7 to 8 ms.

At full size most predictions are wrong, and the second sync reordered bids: 169 to 234 misses in 3 s. Letting runners-up wait
until 0.5 ms before the cutoff, instead of 1 ms, removed those. Predicting only while few grants are refused was no better
(`experiments/adaptive-prediction.patch`, for commit `590bf78`).

New seeds also exposed an older defect, with 4,820 misses in one of four. Cells prefer a campaign's reserve to the next one's
grants, and reported those unused grants at the same instant, so over 5% of a small budget was in transit for 20 ms. A
report now waits for them to be spent, a rule that the first table had dismissed. Eight seeds then had 3 misses in all.

Fewer syncs did not shorten the stalls. At 20,000 requests/s on eight gateways, intervals of 1.2 and 2 ms, or syncs at common
instants, cut the disk's operations by 40 to 55%, and raised the answers over 6 ms. Busy loops at idle priority on every CPU cut
the steal time from 2.9-5.5 cores to 0.3-1.0, and the answers over 8 ms by 41 to 89%. So most steal time is the host's delay in
waking a halted CPU. No published figure uses such loops.

## Event loops wait for compilers

A cluster's first cascade had stalls of 10 to 76 ms in the wallet's loop, without a CPU sample. Stacks at context switches
showed the loop in `CompileBroker::compile_method`: on the queue's lock, or in `pthread_cond_broadcast`. Queuing a compilation
can wait until a compiler thread has run, and I had given those threads a low priority and four CPUs for all nodes.

| Compilers of gateways and wallets | Longest such wait, ms | Kept |
|---|---|---|
| Nice 10, on the CPUs of every node's background threads | 42 | |
| `SCHED_IDLE`, on their own loop's CPU | 267, and leases were fenced | no |
| No optimizing compiler in wallets | 4 | no: the median grant of a full-size cascade took 4.5 ms instead of 0.9 |
| Normal priority, two threads in a wallet, and separate CPUs for each role | 5 | yes |

## The wallet's heap

The first cascade of a cluster with 100 bidders missed 7.2%, and its second 0.098%, at 1.5 and 1.3 cores of steal time. I had
blamed such first runs on compilation. `perf` showed the leader's loop in the kernel's `post_alloc_hook`, for 10 ms or more in
each of its 14 longest stalls. ZGC commits a new 2 MB page in the thread that needs it, and a wallet touched only 512 MB at
its start. A follower's page faults also held the CPU that it shared with the leader.

A wallet now fills its heap after its warm-up. That had [failed a rolling restart](speed.md#untouched-memory) before, so the
replica is not ready until it has finished. A cold import of 40,000 campaigns as CSV fell from 3.3-3.6 s to 2.3 s.

No page fault appeared among the longest stalls again. The next two cascades still missed 0.83% and 1.1%, with 0.6% and 5.8%
timeouts. In the first, most misses came while the callers' latency exceeded 100 ms and the gateways' did not, so I suspect
the generator. A later run with 40 bidders and 2.1% timeouts missed 0.35%. There, the wallet's threads mostly lost their
CPU while they woke another.

All of the disk's interrupts arrive on the last CPU, which the bidders' compilers shared. Gateways have that CPU now. Answers
over 8 ms with 24 bidders, as medians of six alternating windows:

| Log writers run on | Over 8 ms, % |
|---|---|
| Four CPUs far from the interrupts | 0.24 |
| The CPU of the interrupts | 1.2 |
| That CPU and one more | 0.08 |
| Their gateway's CPU, with each cell's bidders on one CPU | 0.19 |

The published run followed all changes of this and the next section, on a quiet host. It does not show which of them mattered.

## The grant beside the sync

Outside a burst, an offer waited for its grant and then for its sync, and gave up early enough to store a runner-up. It can
store the predicted receipt meanwhile, and wait until the cutoff. Misses in two simulated Zipf runs of 480,000 requests:

| Predicted receipts | Short stalls | Stalling | Distant | Tunneled |
|---|---|---|---|---|
| Only in a burst | 8 | 14 | 110 | 2,254 |
| Also for an offer older than a quarter of its timeout | 3 | 12 | 110 | 2,053 |
| Always (kept) | 0 | 12 | 0 | 1,959 |

Timeouts rose by 48 with short stalls and by 14 on the distant network. Without the early fallback after repeated late grants,
the tunneled misses were the same. The price is a `budget` answer instead of a runner-up's bid in the first deadline of a
wallet's stall.

In a burst, an offer that was stored with under 2 ms left asked for no grant, and was answered `timeout`. Its grant is now
requested a third of the timeout before the cutoff, stored or not. `--network shared_host` stalls all disks together. Sums
over cascades of 160,000 requests on it:

| The grant is requested at the latest | Seeds 1-5: misses | Timeouts | Seeds 6-10: misses | Timeouts |
|---|---|---|---|---|
| Never before the sync | 71 | 7,809 | 187 | 8,109 |
| 2.5 ms before the cutoff | | | 242 | 7,177 |
| 3.5 ms before it | 23 | 6,810 | 309 | 7,088 |
| 5.5 ms before it | 288 | 6,825 | | |
| At once | 1,082 | 6,294 | | |

The first five seeds promised fewer misses, and the next five refuted that. With the long stalls of `stalling`, misses rose from
0.43% to 0.63%; with `short_stalls` they were equal, with a quarter fewer timeouts. I kept the rule because it has 12% fewer bad
answers in this table, and no longer calls an unfunded offer a timeout. Four variants that alternated twice a second in one real
cascade differed by less than single stalls did.

Under quorum durability with a 100 ms deadline, runners-up that wait 30 ms instead of 10 did not help. Two real cascades missed
1.1% and 0.74%, against 1.0% and 0.45% beside them. **That mode still misses in a cascade.**

The independent check found no P5 violation in its first recording of these changes. Its second, beside a full build, had two
cascade campaigns that missed 78 and 88%. Most misses came 5 to 7 s after a blocked disk of the leader was released. A
throttle's backoff could last that long, but this was not traced.
