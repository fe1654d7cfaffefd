Superseded by [token-lease.md](../token-lease.md).

Superseded by [write preconditions](../write-preconditions.md).

# The loser of a race for a token's name got 503

**Found by** a review of changed tests, by a model: `TokenApiTest.acceptsConcurrentAdditionsOncePerName` passed reliably only with a stopped clock.

**Symptom.** An addition that stalled for 1 s, while a later one took the same name, got 503 `superseded`. Release 0.2.0 answered 409.

**Cause.** The ledger checked the order before the name.

**Fix.** An overtaken addition of a used name gets its 409. The later write has already superseded everything that this answer must. The test's clock runs again.

**Test.** `TokenApiTest.answersOvertakenAdditionOfUsedNameWithStatus409`.

**Cost.** None.
