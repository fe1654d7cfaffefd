# Under systemd, a wallet replica never had its start-up cache

**Found by** an independent comparison of the documents, by a model.

**Symptom.** None was observed. By reading, a replica starts without the cache that the manual describes, and so more slowly.

**Cause.** Its unit named `/var/cache/saltmarsh`, but had no `CacheDirectory`, so `ProtectSystem=strict` left that path read-only.

**Fix.** The unit has the line, as the other two do.

**Test.** `SystemdUnitTest.mayWriteToItsCacheDirectory`.

**Cost.** A replica's first start after an installation creates the cache, which takes 10 to 30 s.
