Superseded by [token-lease.md](../token-lease.md).

# A revocation by root revoked nothing, and stopped the next start

**Found by** an independent test of the admin API, by a model.

**Symptom.** `token revoke --secrets-dir`, run by root on the service user's directory, exited with 0. The token kept
working, and the replica's next start failed with `permission denied`.

**Cause.** The edit replaced the file with one of mode 0600 that root owned.

**Fix.** An edit gives the new file the owner, group and permissions of the old one before the rename, and fails without a
change if it cannot. The owner alone would not do for a file of root that the service reads through its group.

**Test.** `SecretsTest.keepsOwnerGroupAndPermissionsOfEditedTokenFile`.

**Cost.** An edit no longer narrows permissions that an operator has widened. Access control lists are not copied.
