Superseded by [token-lease.md](../token-lease.md).

# A replica overwrote a hand revocation in the token file

**Found by** an independent test of tokens, by a model.

**Symptom.** A script deleted 150 token lines, with one `sed -i` each, up to 20 ms apart. 15 of them were back in the file, and stayed valid.

**Cause.** A deletion makes the replicas rewrite the file. `TokenFile.updateContent` read it, synced a copy and renamed that. An editor takes no lock, so the rename undid an edit made since the read.

**Fix.** After the sync, the update compares the file with the text that it read. It then exchanges the two files (`renameat2` with `RENAME_EXCHANGE`) and compares the replaced one, which it moves back if it differs.
After either difference the update starts again. The script then lost 0 of 150 deletions, in each of two runs.

**Test.** `SecretsTest.keepsHandEditMadeDuringUpdate` and `restoresHandEditMadeAfterFirstComparison`.

**Still open.** No system call replaces a file only if it is unchanged, and editors honor no lock. An edit can still be lost in these cases, of which only the first was reproduced:

- The editor opened the file before the exchange, and writes in place after the second comparison (`SecretsTest.keepsHandEditThroughDescriptorOpenedBeforeUpdate`, expected to fail).
- The edit falls between the first comparison and the exchange, and a second edit or a crash follows before the file is moved back.
- The edit falls between the first comparison and the rename, on a file system without the exchange, such as NFS.

Keeping the replicas' records in another file would avoid their rewrites. That changes a format, and was not tried.

**Cost.** Two more reads for each update. Edits that follow each other faster than a sync delay the update until they pause. The package `security` now depends on `os`.
