# HAProxy answered 503 while every gateway could bid

**Found by** the chart's check, on CPUs that it shared with the browser tests.

**Symptom.** While bidders restarted, 11 of 5,207 requests got 503. HAProxy had marked both gateways down for "Layer6 timeout".

**Cause.** A health check's TLS handshake must end within `inter`, 100 ms, whatever `timeout check` is. Three slow handshakes mark a gateway down,
and a shortage of CPU time delays those of all gateways together. `timeout connect` gave a request's own handshake the same 100 ms.

| option | verdict |
|---|---|
| A longer `inter` | It must also detect a drain within 500 ms, [by three checks](haproxy-rolling-restart.md) |
| A health port without TLS | One more port on each gateway, and a longer stall still fails every check |
| **Each gateway again as an unchecked `backup`, and a connect timeout of 1 s** | Chosen. While none passes its check, all are tried |

With two TLS servers that were stopped together four times for 0.8 s, 53 of 160 requests got 503 before, and none after.

**Test.** `HaproxyConfigurationTest`.

**Cost.** Each gateway has two lines. A request to a machine that has just died waits 1 s instead of 100 ms for another; both miss a 10 ms deadline.
