# Gateways stopped when a replica had two addresses

**Found by** an independent test of the money protocol, by a model.

**Symptom.** With `--wallets` naming a replica by another address than the advertised one, gateways reconnected about four times a
second, raised `WALLET_REGRESSED`, and answered `unavailable` until a restart.

**Cause.** The dialer kept one connection per spelling. The gateway followed the leader's announcement on each in turn, and compared
an announcement with a later reply that had overtaken it on the other connection.

**Fix.** A replica starts each connection with a random process id. The dialer uses a connection only if no other one to that process has been
in use since it was dialed. It dials the other addresses again when the one in use fails.

**Not chosen.** Ignoring a second announcement of the same term leaves two connections, so probes and request samples count twice,
and a late announcement still races with the close of the first connection.

**Test.** `WalletDialerTest.usesOneConnectionToAReplicaWithTwoAddressesAndTheOtherAfterItsFailure`.

**Cost.** One more message per connection, in version 6 of the `wallet` protocol.
