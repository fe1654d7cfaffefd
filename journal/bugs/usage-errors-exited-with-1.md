# Usage errors exited with status 1

**Found by** an independent test of the admin API, by a model.

**Symptom.** `--budget abc`, `--size big`, `--limit 0` and missing options gave 1, and not the documented 2.

**Cause.** Checks outside the option parser threw `IllegalArgumentException`.

**Fix.** They throw `UsageException`, in every command. Mapping each `IllegalArgumentException` to 2 was rejected, because
errors in files and in the cluster's state throw it too.

**Test.** `CommandInputIT.exitsWithStatus2OnUsageError`.

**Cost.** None.
