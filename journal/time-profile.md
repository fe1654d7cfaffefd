# Where the time goes at full size

## Question, written before the run

On one 32-core machine, 85% of 250,000 requests/s are in time, and the tail is run-queue wait. Loopback has no network hop, and 400 bidders
do not fit. The only full fleet had 31% in time, on an earlier build and without stage times. So, for release 0.3.0 at 250,000 requests/s,
40,000 campaigns and 400 bidders: which stage takes a typical and a slow request's time, are the machines busy or waiting, and why are the
slowest gateways slow? What gives way first in a cascade, and at a higher rate? The smallest fleet that answers it is the required one.
