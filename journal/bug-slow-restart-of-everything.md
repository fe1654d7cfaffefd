# The first bid after a restart of everything is late

**Found by** an independent check of the promises, by a model. **Open** where nodes share few CPUs.

**Symptom.** The first bid comes about 14 s after the last node listens, against 5 s.

**Cause.** A warm-up runs five rounds, for up to 20 s, whatever its duration. That doubles the CPU time of a start. After SIGKILL of
every node, on four CPUs with production's JVM options, one campaign and no load, in two runs each:

| nodes | warm-up | first bid after all listen, s | CPU time, s |
|---|---|---|---|
| 3 | Default | 4.2; 3.7 | 27; 27 |
| 12 | Default | 17.6; 14.1 | 122; 122 |
| 12 | None | 6.0; 4.6 | 59; 63 |
| 12 | Abandoned after 3 s, also while its temporary cluster starts | 4.2; 2.7 | 60; 56 |

The fault suite hid this. It counted a node as restarted once `/healthz` answered within 1 s, which a starved gateway does only
near the end of its warm-up. It now counts from the first accepted connection, so `money_ms` of `kill-all` is 11.7 s instead of 1.5 s.

**Attempt.** The last variant was not kept. In every start, it would bring back the [timeouts of cold nodes](start.md#one-round-is-too-few).
It should apply only while no cell bids, which a starting node does not know, and its effect under load is unmeasured.

**Tests.** `WarmUpTest.endsWithinRecoveryLimitOnStarvedEventLoop` is expected to fail. With `--safety-only` too, `kill-all` requires bids,
money and reports within the 30 s of P3.
