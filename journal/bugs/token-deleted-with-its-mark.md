Superseded by [token-lease.md](../token-lease.md).

# A token that was deleted with its comment stayed valid

**Found by** an independent test of the admin API, by a model.

**Symptom.** Both lines that `token add` had written were deleted, and the token still got 200.

**Cause.** The result was identical to a copy of the file from before the addition, which must revoke nothing.

**Fix.** The first line has a random `revision-id`, which changes with each addition. A token that disappears under the
same id was deleted. Revoking on every disappearance was rejected: deploying the original directory again would revoke the
exchange's token for good. Deleting a comment revokes nothing.

**What failed.** The id was first a comment. A file without the token and without comments then equalled the original one.

**Tests.** `TokenApiTest.revokesTokenThatIsDeletedWithItsMark`, `revokesTokenThatIsDeletedWithEveryComment` and `keepsTokensWhoseCommentsAreDeleted`.

**Cost.** A file with an added token has format version 2, which earlier releases refuse.
