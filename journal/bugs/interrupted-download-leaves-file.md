# An interrupted download left a hidden file

**Found by** an independent test of the operator's tools, by a model, from the source. A test reproduced it with SIGTERM.

**Symptom.** After SIGINT or SIGTERM, a `.saltmarsh-*.partial` file of any size stayed beside the target of a backup or an export.

**Cause.** Only a `finally` block deleted it.

**Fix.** A shutdown hook deletes it too. SIGKILL still leaves it.

**Test.** `FileDownloadTest.deletesPartialFileWhenProcessIsTerminated`.

**Cost.** None.
