# Architecture: escrow, with streams that either end can close

## Problem

400 bidders must spend one budget with no round trip, never exceed it, and give back what a dead bidder held. A sent bid
is an external effect that cannot be aborted, so the wallet must know what a silent holder spent before it can reuse the
rest.

## Options

The literature rows come from a survey made for this project, which read the linked abstracts and summaries.

| option | what it gives | why it is not enough |
|---|---|---|
| [Escrow](http://www09.sigmod.org/sigmod/dblp/db/journals/tods/ONeil86.html) (O'Neil, 1986) | Reservations on an aggregate that do not block each other | A dead holder's reservation is aborted. That is safe only if its use had no external effect. |
| [Demarcation](https://www.cs.princeton.edu/research/techreps/TR-320-91) (Barbará and Garcia-Molina, 1991), and [bounded counters](http://www.arxiv.org/abs/1503.09052) | Local limits that move while the global constraint holds; a lost message loses slack, never safety | A dead holder's slack is stranded, which breaks P3. |
| [Leases](http://i.stanford.edu/TR/CS-TR-90-1298.html) (Gray and Cheriton, 1989) with fencing tokens | A bound on how long a silent holder matters | Expiry says that the holder has stopped, not what it spent. A token needs a resource that checks it, and an exchange checks nothing. Doorman, which forgets leases at expiry, peaked at 106% in its own simulation. |
| One central counter | Exact and simple | A round trip per bid, and about 190,000 debits/s on one hot key. See [central-counter-peer.md](central-counter-peer.md). |
| Every bid appended to a quorum | Nothing is ever in doubt | A bare relay at 250,000 requests/s took 10-13 ms at the median with a 2-of-3 append, 7 ms with a local `fdatasync`, and 5-6 ms with neither. |

## Choice

All three ideas, each for one job. Escrow accounts for the money. Demarcation moves it: a holder lowers its own limit
before it tells the wallet. A lease only starts recovery. The gateway is the resource that checks the fence, and it is on
the response path anyway. Each bid is on the gateway's disk and in the bidder's memory before the caller sees it, so
either can say what a stream spent. The quorum append remains as `--receipt-durability=quorum`.

## Where the implementation departs from the first design

- **One message carries spend, returns, refills and the renewal.** The first design had a 200 ms report and a separate
  refill that stated the cell's spend for sizing. A refill that carries the ranges states the spend for free, and one
  sequence number makes all of it idempotent.
- **The leader decides and the ledger checks.** With sizing inside the state machine, any tuning would change how an old
  log replays. It also makes both forms of on-demand grant one code path, which differs only in when the reply is sent.
- **A recall of a bidder's slice needs no round trip.** The gateway sees each offer before it is sent, so it lowers its
  record of the slice and treats a crossing offer as unfunded. A paused bidder then holds no money at all, and bidders
  can share all of a cell's money instead of half.
- **An outcome is reported only when two nodes have it.** Counterexample to reporting at once: the report commits, the
  outcome message to the bidder is lost, and the gateway's disk is destroyed before the backup has the record. The bid is
  charged, and no survivor knows whether it was sent, so receipts cannot be reconciled.
- **A gateway reports a stream as closed only when the backup has all of it.** A bidder can then forget a stream as soon
  as the wallet says that it is closed.
- **Every node stays connected to every replica, and the leader announces itself.** A failover then costs no timeout,
  redirect or TLS handshake, of which there would be more than 400 at once.
- **A lower budget takes two entries.** Any replica can commit the request, but only the leader knows which money it has
  promised, so the leader appends the decrease.
- **The catalog has one transfer format.** Followers copy compressed deltas in revision order, and a snapshot is the
  delta from version 0.

## A local cluster with fewer bidders than gateways

A bidder belongs to one cell, so `cluster scale --bidders 1` left a listed gateway that answered only `unavailable`.

| Option | Result |
|---|---|
| Warn, and let that gateway fail `/readyz` | Built first. A caller that uses every gateway in `cluster.json` loses half of its requests |
| Refuse the command | Not built: `--bidders N` should work for every `N` |
| Let a bidder serve several cells | Not built: it changes the recovery rules, for a layout that no deployment has |
| Drain the surplus gateways, and start them again with the bidders | Chosen. A caller must read `cluster.json` again after such a command |
