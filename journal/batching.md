# Batches between a gateway and its bidders

## Problem

A wake-up costs a bidder 40-60 µs and a sync costs a gateway 100 µs, while a request takes 5 to 15 µs in each. Release 0.1.0
sent one frame per request, and chose a bidder anew in each iteration of its event loop. A cell of 12 bidders at 7,500
requests/s used 211 µs per request, and a gateway on real machines handled 4.0 packets per request.
