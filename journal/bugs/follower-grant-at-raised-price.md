# A fenced cell took follower grants at a raised price

## Cause

A cell accepts 32 unsettled [follower grants](../follower-grants.md) of a campaign, and its fence holds back 32 times the peak price of that
moment. One side counted grants and the other money, so the bound held only while the price did not rise.

A cell whose packets do not reach the leader is fenced, but still receives the catalog. If its follower is cut off from the leader too,
that follower keeps granting from its share. After a price increase the cell spent more than its holdback, while the leader gave the rest
of the share to other cells. `DelegationScenarioTest` does this with 24 cells and a twentyfold price, and the sent bids passed the budget.

It was found by reading. The model has one price, and the fault seeds have at most three cells at the start, where the allowance alone exceeds a follower's share.

## Fix

A cell uses its follower only for a campaign whose revision is at most the wallet's catalog version in the last reply that found the lease open.
The peak price at the fence, or at the end of the term, includes that revision. An edited campaign's requests go to the leader for one report interval.

## Other options

None was built.

| Option | Why not |
|---|---|
| Raise a fenced lease's holdback with the price | The leader may have given that money away already, and the charge of a write-off would rise after the fence |
| Tell the fenced cell that its assignment has ended | A cell that is behind gets the catalog from followers, so the notice need not arrive first |
| Compare the whole catalog's version | A stream of edits would send every request to the leader |
