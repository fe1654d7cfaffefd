# The end of a wallet outage fenced healthy gateways

**Found by** two independent tests, of fault schedules and of the money protocol, by models.

**Symptom.** After the replicas were unreachable for 1 to 5 s, the last gateway to reconnect was fenced, and answered
`unavailable`.

**Cause.** Once most other cells had reported, the whole outage counted as the silence of the rest. Gateways returned up to 1.3 s
apart.

**Fix.** Other cells' reports justify a fence only 2 s after the last moment at which every cell was silent.

**Not chosen.** The same wait after each election would delay the recovery from the loss of a gateway with the leader. A gateway
that reaches a new leader over 750 ms after the others is therefore still fenced.

**Test.** `FenceRuleTest.waitsForAGatewayToReconnectAfterAnOutageOfTheWallet`.

**Cost.** A gateway that loses only the wallet, just after an outage, is fenced up to 2 s later.
