# Pacing as users meet it

Figures are from two shared CPUs that ran the cluster and the client together.

## Where the fields are stored

The first version put them among the optional fields at the end of a campaign's encoding. The ledger would then have decoded every creative to find a daily budget, and each edit of one
would have sent the creatives to every cell again, because those fields belong to that part. They are now in the head, behind a flag in the status. A campaign without them keeps its bytes.

The zone is stored as text, and resolved only by validation and by the leader, so replicas with different zone databases decode the same campaign.

## Zones and dates

- Abbreviations are refused, with a suggestion. `EST` as a zone has no summer time, which its users rarely mean, and `IST` and `CST` have three meanings each.
- A sheet with `America/New_York` and the end date 31 March must not end at 20:00 there, so the command line and CSV read local times in the campaign's zone. Campaigns without a zone read as before.
- A daily budget of 0 is refused, because it can mean either no limit or no spend.
- Of 75 spreadsheet variants of a paced sheet, none was misread. The 23 refusals follow rules that the other columns already had, such as ambiguous dates.

## Explain was wrong for every paced campaign

With 200 even campaigns that all kept to their schedules, `explain` said of one that it was outbid in 1,024 of 1,024 impressions, and the console advised a higher bid.
The replay let a competitor with one released price win the whole sample. It now charges a paced winner, so that wins only what it can pay for. The unit tests had a sample of one request, and could not show this.

The replay also ignored a campaign's pool, so a competitor whose money was all pooled counted as exhausted.

## The console's schedule

The console drew a straight line from the start to the end of every flight. That is wrong for `asap`, for a daily budget, and after any edit. It now shows the ledger's
expected spend, and projects the line from the present only: the ledger keeps no earlier schedules.

## A new user's first minute

200 campaigns for 31 days, from a sheet, at 1,500 requests/s on two gateways:

| After 60 s | Without pacing (0.3.0, another sheet) | With it |
|---|---|---|
| Exhausted | 5 | 0 |
| Never bid | 191 | 5, which target a country without requests |
| Spend of the 191 even campaigns with demand, over their schedules | | 100.2%, because each starts one price ahead |

## Large catalogs

One wallet replica, one gateway and one bidder, all campaigns paced. Seconds for one call; the first call after the import is in brackets.

| Call | 40,000 | 400,000 |
|---|---|---|
| Import of the CSV | 5.6 | 27 |
| List by spend, with totals | 0.06 (0.2) | 0.3 to 1.2 (6.1) |
| List by pace, with totals | 0.06 | 0.4 to 0.6 |
| Explain | 0.3 (1.2) | 0.5 (5.6) |
| One spend report, and all | 0.005 and 0.2 | 0.05 and 1.0 |
| CSV export | 0.8 | 6.9 |
| Lowering one daily budget | 0.03 | 0.14 |
| Lowering all daily budgets | 4.1 | 27, and 503: 351,696 were still pending after the 5 s wait |
