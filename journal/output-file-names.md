# A file has the format of its name

**Problem.** `receipts export x.csv.gz` and `x.parquet` wrote plain CSV and succeeded.

**Decision.** Every command that writes a file checks the name first. `.gz` compresses, and the extension of another known format is a usage error.

Accepting only known extensions would catch every format, but would refuse names such as `mktemp`'s `tmp.Xa81b2` and `bids.2027-01`, which the manual allowed.
So an extension that is in no list is still accepted. Parquet was not added: it needs a large library, and tools that read Parquet read gzipped CSV.
