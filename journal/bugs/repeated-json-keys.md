# The last value of a repeated key often did not count

**Found by** independent tests of the auction and of the bid port, by models.

**Symptom.** Bids on a domain, segment, deal or banner that the last value lacked, in 8 of 8 cases.

**Cause.** Each reader merged into the earlier values, and the cursor skipped `null`.

**Fix.** The cursor notices a repeated name. Such a request, or a refused one, is scanned again, the superseded members get an unknown
name, and the result is parsed. Resetting fields in each reader would have missed invalid earlier values and the limits that they use up.

**Test.** `BidRequestParserTest.ignoresEarlierValuesOfRepeatedKey`. It replaces a test that expected, against the manual, that
`null` and a cleared privacy signal do not count.

**Cost.** Such a request is read three times, and a refused one twice.
