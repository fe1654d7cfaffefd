# The fault suite's default cluster

**Problem.** The embedded bidder is the default, and needs three bidders per gateway. The history check and about 45 fault scenarios had two, so the default path was never restored, rolled or run on a full disk.
The suite had no time left for more JVMs.

| default cluster | JVMs | result |
|---|---|---|
| 3 gateways and 6 bidders (before) | 12 | No embedded bidder serves |
| 3 gateways and 9 bidders | 15 | A rolling upgrade would need 47 restarts instead of 38, in a duration that is already tight. Not run |
| `bidder --count` | 15 | A wrong guess: it starts one process per bidder |
| **2 gateways and 6 bidders** | 11 | The upgrade's 35 restarts took about 176 s on three CPUs, against 167 and 203 s before |

**Cost.** Each gateway gets 1,000 requests/s instead of 667, and a fault of one gateway leaves one peer instead of two. Three cells remain in the scenarios of two gateways, of standalone bidders and of quorum durability.
The history check has two more bidders, so each seed selects other ones.

The first run of `rolling-upgrade` outlasted its load, because a simulation shared its three CPUs: that round took 128 s instead of 54 s. It passed with the CPUs to itself.
