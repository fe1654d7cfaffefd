# The cost of a request at saturation

## Problem

The product took 50 µs per request where the batching prototype took 31 to 39 on the same CPUs. Its bidders took twice the
prototype's time, and saturated the CPUs that they share with the log writers and the wallets.
