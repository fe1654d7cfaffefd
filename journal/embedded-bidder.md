# The embedded bidder

## Problem

A request to a standalone bidder costs two frames, TLS in both directions and a wake-up of another process, and then waits
in that process's queue. In a profile at 60,000 requests/s, frames, TLS and sockets took 14 of 91 µs, and the bidder was the
largest stage of the slowest requests. A gateway's workers can match only if the money that they spend is in their process.

A bidder in the gateway is lost with it, though. It cannot be the second copy of a bid, and it cannot report after a fence.

## Design

It is an ordinary `Bidder` inside `Cell`, with one more witness and one more acknowledgement than the lease's policy. A bid is
thus on three hosts, as before, and any two of the three witnesses close the stream.

| question | choice | alternative, and why it lost |
|---|---|---|
| How does it get a stream? | The gateway's report asks for one, and names the lease as its predecessor. The stream's bidder is the gateway's own identity. | The prototype registered it with the wallet like any bidder. That needs a second port, a second connection to each replica, and an exception in placement, in the floor's registrations and in the node list. None of those sees it now. |
| Who asks for its grants? | The gateway. | An early request saves a hop only between two processes. |
| Who drives it? | `Cell.poll`, which delivers its messages by reference before the log's sync. | A second node on the event loop needed a change of the loop's pacing, and would have been invisible to the simulator. |
| With too few witness hosts | It gets an idle stream, and standalone bidders serve. | With two hosts, a standalone bidder and its witness already survive the gateway and one of them. |
| Which witnesses get offers? | All three. | See [cheap-witnesses.md](cheap-witnesses.md). |
| When are they asked to report? | At the fence. | The 300 ms that a standalone bidder gets to report first would delay every recovery. |
| When may the log close its stream? | Once every witness that has not reported is presumed dead. | Its bidder is always dead then, so recovery rule 5 would otherwise trust the log at once. |
| Under quorum durability | It needs no witness. | The ledger has each bid. |

## What went wrong

- **Asking witnesses at once presumed spend that used to be exact.** A gateway that has lost only the wallet still sends outcomes,
  and a witness ended its stream at the request. It now takes no further offer, and waits up to 100 ms for the outcomes, as
  a bidder does. With 30 ms syncs in the simulator, 85 offers are presumed without that wait, and none with it.
- **Outcomes reached witnesses only with later offers or after a tick.** That sufficed while the bidder was the first source of a
  report. They now leave with the batch that carries only outcomes, 2 ms after the last request.
- **The switch to an idle stream lost one request each time.** The open batch left after the switch, and its offers could never be
  witnessed. Streams below the floor had the same bug.
- **Two paused witnesses of five cost 21 requests at 2,000/s,** in the simulator. Waiting requests were auctioned again only at
  ticks, and then went to the paused bidders, which looked fast because they had been idle. They now move in the next poll, and a bidder
  that owes the embedded one an acknowledgement counts as late. At most 10 are lost, and none if the two are killed.
- **A silent witness without a replacement first stopped the embedded bidder after 100 ms.** Two of three still acknowledge each bid,
  and the fallback is not free, so it is now kept until its stream ends after 1 s.
- **Wrong guess:** placement would need a rule for three witness hosts. Its rule of at most a third of a cell's bidders on one host
  already gives them, in all 12 layouts of `EmbeddedScenarioTest`, with zones and with gateways on the bidders' hosts.

## Faults on real processes

One gateway at 15,000 requests/s, with the whole cluster and the generator on 4 CPUs of a busy machine; one run each.

| fault | bidders | failed requests |
|---|---|---|
| One witness stops for 0.5 s | 3 | 0 |
| One stops for 3 s, so standalone bidders take over after 1 s | 3 | 112, and 583 around its return |
| Two are killed | 3 | 2,643, or 175 ms of traffic |
| One stops for 0.5 s, and is replaced | 5 | 1,400 |
| Two are killed | 5 | 216, none of them waiting for a witness |

The five-bidder run also lost 1,191 requests to the disk with no fault, and the stall's failures were spread over all stages.
They probably come from processes that compile new code on the same 4 CPUs; that was not confirmed. When two of three bidders die, the last
one waits 120 ms for a witness to rejoin before it bids without one, as it does without an embedded bidder.

## Cost

- Each cell needs bidders on three other hosts. With exactly three, a restart of one moves all traffic to the other two, whose code is cold.
- The gateway holds the campaign index, even while its embedded bidder lacks witnesses.
- A gateway's loss always needs its witnesses. A gateway and two of them leave money in doubt, as a gateway, a bidder and its witness do.

`experiments/alternate-paths.patch` switches all gateways between both paths within one run.
