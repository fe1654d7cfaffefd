# `cluster scale` removed the last copies of receipts

**Found by.** Two independent tests, of the operator's tools and of receipts, by models.

**How it showed.** Three of four gateways crashed, and `cluster scale --gateways 1` succeeded. 100 of 400 bids then had no receipt.

**Cause.** It waited for records with too few copies, and not for those with none.

**Fix.** A gateway that does not answer is started first while any record is unreachable. It is unregistered only if stopping it has made no further record unreachable.

**Test.** `ReceiptsIT.settlesCrashedGatewaysAndCopiesTheirReceiptsBeforeScalingIn`.

**Cost.** Such a scale-in takes a start and a drain of each needed gateway.
