# Every connection verifies its addressee

## Problem

A review by a model restarted one of five replicas on the IP address of a dead one. The leader's cached address for the
dead replica reached the restarted one, which acknowledged entries for both. Two processes were a quorum of five.
JRaft's own request processor compares a `peer_id`, but our handler had replaced it. All nodes share one certificate.

Repeated on release 0.3.0, with `-Djdk.net.hosts.file`: a budget cut from 10,000 USD to 1 got 200, and the other three
replicas then served 10,000 USD. The pause before it got 503 in that run. A first attempt did not reproduce the loss,
probably because it updated the restarted replica's record after the kill, so that the leader cached its old address too.

Receipt stores had the same fault, and three partial remedies: requests were deduplicated by address text, and two
replies carried the store's name.

## Options

| option | verdict |
|---|---|
| Compare `peer_id` in the Raft handler | Leaves every other service, and the Raft requests that are not JRaft's |
| One certificate per node | Needs an authority that signs for each new node, and changes every deployment |
| The server states its name, and each client checks it | A client can forget, and frames sent before the reply have already had their effect |
| **The client names the addressee in its first frame, and the server refuses** | Chosen. `Transport.connect` takes only an `Addressee`, so no service can omit it |

What identifies a node differs by protocol:

- A store is addressed by name. Its address is not enough where nodes advertise IP addresses, which are reused.
- A Raft member is its advertised address, in the log too. A process that advertises a dead member's address is that
  member with an empty disk, which the vote filter handles.
- Streams and witnesses use the advertised address. Their first message already names a lease or an incarnation.
- A `--wallets` seed accepts any replica. Connections were already deduplicated by process, so nothing counted twice. But a
  seed that reached the wrong replica stayed its alias, and hid the right one. Now a seed is verified once it is announced.
- An operator's Raft address can be an alias. A refusal names the replica that answered, and the probe then dials that
  address. So the Raft port needs no anonymous connection.

The incarnation is not compared for stores, because a restore must reach them while no ledger knows their new processes.

## Name lookups

The JVM cached an address for 30 s, so a refused client dialed the same wrong node again. Without a cache, 8,000 bidders
would each look up a dead replica five times per second. The cache now lasts 1 s, and serves a stale address for 30 s
if a lookup fails.

## Warnings

Ten nodes of two releases logged 14,000 refusals in two minutes. A process now logs each cause once a minute, with the
number that it suppressed. In the run above on the new code, the leader logged 3 lines and suppressed at least 194.

## What failed

A Raft peer has two connections, and the end of one closes the other. The probe's connection was closed before it had
read its own refusal, so an alias was not followed. The first cause is now given to both.

## Cost

Some tens of bytes per handshake, and nothing per request. A client that reaches the wrong node repeats a TLS handshake at
its redial rate: about 18 per second from the leader in that run.

**Tests.** `AddressReuseIT`, `TransportTest`, `StoreIdentityTest`, `ReplicaAliasTest`, `WalletDialerTest`.
