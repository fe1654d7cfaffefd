# The upgrade widened a domain with a path to the whole site

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A campaign of 0.1.0 for `news.example/sports` bid on 100 of 100 requests for `news.example/politics`.

**Cause.** Release 0.2.0 compares hosts, and refuses a path only in new values.

**Fix.** A stored domain with a path, query, fragment or user gets a term that no request has.

**Test.** `RequestRestrictionsTest.appliesSeatsAndTargeting`.
