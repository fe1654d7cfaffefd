Superseded by [token-lease.md](../token-lease.md).

# Without a quorum, only the replica that created a token could revoke it

**Found by** an independent test of the admin API, by a model.

**Symptom.** `token revoke --secrets-dir` on the surviving replica failed with "no token has name=leaked", and the token kept
working.

**Cause.** Only the creating replica stored the token in its file.

**Fix.** Each replica records the digest, name and scope of every other token as a `# known` comment, which `token list` and
`token revoke` read. These tokens are also added again after a restore. A revocation by name alone was rejected: it cannot
detect a mistyped name, and would revoke a later token of that name.

**Test.** `TokenApiTest.revokesTokenOfAnotherReplicaWithoutQuorum`.

**Cost.** Each replica rewrites its file for each new token. One that cannot write its file has no such record.
