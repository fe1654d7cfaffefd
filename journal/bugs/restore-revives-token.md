Superseded by [token-lease.md](../token-lease.md).

# A restore revived a revoked token

**Found by** a review of the manual's promises, by a model.

**Symptom.** A token that was revoked after a backup was valid again after a restore with read-only or original secrets.

**Cause.** Only the ledger and the replicas' token files stored revocations.

**Fix.** Gateways store them too (`RevocationFile`). Each replica of a restored ledger asks each gateway process once, and commits what it learns.

**Test.** `TokenApiTest.keepsRevocationAfterRestoreWithOriginalSecrets`.

**Limit.** The restored wallet accepts the token until it reaches a gateway, because until then nothing that it can read has the revocation.
