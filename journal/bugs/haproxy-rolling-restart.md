# A rolling restart behind the shipped HAProxy configuration returned 503

**Found by** an independent test of the bid port, by a model.

**Symptom.** When the second gateway was stopped as soon as the first was ready, HAProxy had no server, and 2 to 7 requests got 503.

**Cause.** Marking a gateway up took up to 250 ms, and marking one down as little as 50 ms.

**Fix.** Up takes one check, every 25 ms, and down takes three checks, 100 ms apart.

**Test.** `HaproxyConfigurationTest`.

**Cost.** Twice as many health checks. A gateway that is not ready gets requests for 200 to 300 ms, instead of 50 to 250.
