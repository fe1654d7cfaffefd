# The verifier passed a run whose money stayed in doubt

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After the kill of a gateway and a bidder without a repair, `verify` exited with 0, although 192 USD were in
doubt and reports were refused for 51 s.

**Cause.** The window of a compound fault without a repair never ended. A node whose name has no role prefix counted as such
a fault.

**Fix.** The window ends 5 s after the last kill, as the manual says.

**Test.** `VerifierTest.endsWindowOfKillsWithoutRepair`.

**Cost.** None.
