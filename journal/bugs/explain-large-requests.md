# `explain` reported no traffic for a campaign that won every request

**Found by** an independent test of the admin API, by a model.

**Symptom.** 300 requests of 10,917 bytes got 300 bids, and the sample was empty.

**Cause.** Gateways sampled no request above 8 KiB.

**Fix.** They sample requests of any size, and keep the newest 4 MiB, which was the old bound on the total.

**Test.** `RequestSamplerTest`.

**Cost.** Large requests make the sample smaller.
