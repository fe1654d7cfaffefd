Superseded by [worker-placement.md](worker-placement.md) for `cluster up --pin-cpus`. The options of a node remain.

# CPU placement

## Problem

Unpinned, release 0.1.0 answered only 42-83% of 80,000 requests/s in time on 8 CPUs. Its published figures needed a script
that pinned threads by name from outside, which a user of the release archive did not have.

## Layouts

| layout on 8 CPUs | result |
|---|---|
| Only each gateway's loop pinned, and other threads free to use its CPU | No gain ([speed](speed.md#the-tail)) |
| Bidders' loops pinned, and their collector threads on one background CPU | 4.5% bad answers, against 0.15% with the collector beside its loop |
| Three gateway loops with a CPU each | Saturated sooner than four |
| Five | Lost most pairs against four |
| **Four, and everything else on the other four CPUs** | 229,000 requests/s in the batching prototype |

## Choice

A node takes two lists: one for its event loop and the JVM's VM thread, and one for the rest. `cluster up --pin-cpus` derives
them. They apply after the warm-up, which is mostly compilation and would otherwise crowd the shared CPUs.

A thread inherits its creator's CPUs, and event loops start other threads lazily. Setting the CPUs in each thread factory
would miss the JVM's and the libraries' threads, so one task lists the threads every second.

It stays an option, because a pinned loop cannot leave a CPU that other work takes: pinned senders that shared their CPUs
with a build dropped 13% of all requests.
