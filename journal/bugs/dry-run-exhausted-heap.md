# The dry run of a large import stopped the replica

**Found by** an independent test of the admin API, by a model.

**Symptom.** A CSV of 127 MiB that replaced the markup of 40,000 campaigns exhausted a heap of 2 GB.

**Cause.** All old and new values were held as a tree, and then copied as text and as bytes.

**Fix.** The differences are computed one at a time while the response is streamed.

**Test.** `LargeInputTest.streamsDifferencesOfDryRun`, which does not measure memory.

**Cost.** The response has no `Content-Length`.
