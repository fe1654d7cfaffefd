# A damaged gzip file was imported in part

**Cause.** `GZIPInputStream` takes an invalid header after a member for the end of the data. An NDJSON import of two members, cut within the
second header, got 200 for the first member's campaigns. Files of several members come from `cat a.gz b.gz` and from `bgzip`.

**Fix.** At the end of the data, only the last member's trailer may remain. Trailing padding is now refused too. 240 bodies whose first member ends around
the end of the 64 KiB buffer decode whole, and are refused with one more byte.

**Not chosen.** Comparing the last four bytes with the member's length passes if the damaged member has the same length. Commons Compress is strict, but is another dependency.
