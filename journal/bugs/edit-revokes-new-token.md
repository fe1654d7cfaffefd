Superseded by [token-lease.md](../token-lease.md).

# An unrelated edit of the token file revokes a token that the API has just created

**Found by** an independent test of the token file, by a model. **Open:** no fix was tried.

**Symptom.** While an editor appended a comment every 100 ms (copy, sync, rename), 8 of 150 new tokens got 201 and then 401, in each of two runs.

**Cause.** A replica records `# known DIGEST` under a new revision id, and then stores the secret under the same id.
`TokenFileEdits.findEdits` takes a copy from between those writes for a deletion.

**Untried.** Change the revision id when a secret is stored. Ignoring a deletion whose digest is `# known` is simpler,
but must not lose a real revocation when replicas share the file.

**Test.** `TokenFileEditsTest.keepsTokenIfCopyPrecedesItsSecret` is expected to fail.
