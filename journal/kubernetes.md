# The Helm chart, and how it is tested without a container engine

## Problem

There was no image and no manifest. Three things stood in the way, each found by a review by a model: addresses that change, a
formatting step that must run once, and a removed gateway that made token revocations fail until an operator unregistered it.

## Addresses

The JVM's name cache was already down to 1 s. Two faults remained.

| fault | chosen | rejected |
|---|---|---|
| Only a name's first address was dialed | Probe the addresses in random order with a plain socket, and dial the first that listens | One address per dial, in turn, which fails commands that dial once. The fastest of parallel probes, which always picks the same wrong node if that is nearest |
| A dial of the old address waited 1 s, so the worst case was 1 s of cache, 1 s of dial and 0.3 s of backoff | A connect timeout of 500 ms. TCP resends a SYN only after 1 s, so the longer one gained nothing | |

Replicas advertise names, because a Raft member is its address. Gateways and bidders advertise their pod's IP address, so that a
cluster's DNS cache, often 30 s, cannot delay them.

From the publication of a record, on three shared CPUs: a gateway reached a replica after 0.1, 0.4 and 1.3 s, and HAProxy sent a gateway requests after 0.2, 0.4 and 0.6 s.

## Formatting

| option | verdict |
|---|---|
| An init container formats the first pod's empty volume | Creates a second cluster when that volume is lost |
| The same, if it can delete a one-time ConfigMap | Safe, but every replica needs API access and the tokens |
| **A `pre-install` job on a claim that the stateful set adopts** | Chosen. It also needs an explicit value, because some tools run hooks at every synchronization |

Helm's default policy deletes an existing hook resource before it creates it, which would erase the first replica at a second
installation. The claim has another policy, and the test installs twice. One risk remains: with node-local volumes, another replica could
be scheduled onto the node of the formatted volume first. The first pod is created first and its claim is already bound, so that is unlikely.

## Zones

An init container could read the node's label, but needs a cluster-wide role. Kubernetes 1.35 copies the label to the pod. On
an older version the zone would be empty, and the cluster would silently lose its protection, so the pod refuses to start.

## Removing a gateway

| option | verdict |
|---|---|
| The drain unregisters the gateway | Its receipts have no replacement copies yet, and every restart would need a new admission |
| A `preStop` hook or a job runs `node remove` | Needs an admin token in the cluster, and cannot tell a restart from a removal |
| **The leader removes it after 30 s, under the conditions that an operator had to check** | Chosen. It works without Kubernetes too |

The test removes a gateway and three bidders at under 200 requests/s, and loses none. The one request that was lost at 60,000
requests/s was not reproduced. With HTTP/1.1, a request can always cross the closing of an idle connection.

## Autoscaling and monitoring

Both are off by default, because an installation fails or the autoscaler stays idle without their operators. CPU use is no signal: a gateway
keeps few bidders busy, and the others idle. Checked once by hand: with a stand-in metrics API that served 5.2, 3 and 4.1, Kubernetes' own controller scaled
6 bidders to 12, within its tolerance of 10%. The Prometheus Operator's schemas, version 0.96, accepted both resources.

## The test

Rendering alone would not have shown hooks, claims, disruption budgets or scheduling, so the real controllers run, and only the kubelet is
a script. It takes about 75 s on three CPUs.
