# CSV cells that a spreadsheet has changed

**Problem.** A review by a model imported `#N/A` as the invoiced advertiser, `"1,234,567"` as three segments and
`1.23457e+14` as an id, and `25.000` was 25 USD in any comma-separated file. All got status 200.

| Option | Result |
|---|---|
| A list of error values | Rejected. Excel translates them into dozens of languages, and adds new ones |
| Their form: `#` and a word without lower case | Chosen. It also refuses an id such as `#SALE` |
| Remove digit grouping | Rejected. `100,200` can be two ids |
| No comma as a list separator | Rejected. It breaks `US,CA`, which has one reading |
| The separator decides the decimal mark | Removed. Google Sheets and scripts write commas in every locale |

**The round trip.** The importer's check is also the exporter's: a cell that it would refuse is written as JSON, and an amount
with three decimals gets a fourth. Files of earlier releases lack both, so a refused cell is accepted if it is exactly the
exported text of the stored value. We compare text, not values, so that `25.000` is refused even if 25 USD are stored.

**Costs.** One in ten random ids of 16 digits ends in a zero, and must be written as JSON in a sheet that is not an export. An
old export with an ambiguous cell needs an edit before it imports into an empty cluster. An id that a spreadsheet turned into a
date, or whose leading zeros it dropped, is still not detected; exports escape such ids.

**Tests.** 43 of the 82 cases of `AmbiguousCellsTest` failed before the change. Of 151 generated variants of two CSV files and one
NDJSON file, none was misread.
