# An option for gateways stopped the bidders' units

**Found by** an independent test of the operator's tools, by a model, from the source. It was not run under systemd.

**Symptom.** A bidder refuses `--archive`, and the units' only variable for options reached every role on a machine.

**Cause.** All units shared `SALTMARSH_NODE_OPTIONS`.

**Fix.** Each unit also takes a variable of its role.

**Test.** `SystemdUnitTest.givesTheNodeEveryRequiredOptionAndNoUnknownOne`.

**Cost.** None.
