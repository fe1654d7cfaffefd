# One node's malformed host halted the others

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** A gateway started with `--listen-host '[::1]'`, or with an empty host or a trailing space. Within 20 s the other gateway and all six bidders had halted.

**Cause.** Nothing validated the host, and each node that parsed the registered address threw.

**Fix.** `Address` accepts only a host name or an IP address. The options drop brackets and surrounding whitespace, and refuse an advertised wildcard.
An invalid address from another node, which an old ledger can hold, is a failed connection.

**Tests.** `NodeOptionsTest`, `TransportTest.reportsInvalidAddressAsClose` and `WalletDialerTest.findsLeaderFromTheAddressOfOneFollower`.

**Cost.** None.
