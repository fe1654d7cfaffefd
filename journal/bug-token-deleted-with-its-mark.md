# A token that was deleted with its comment stayed valid

**Found by** an independent test of the admin API, by a model.

**Symptom.** Both lines that `token add` had written were deleted, and the token still got 200.

**Cause.** The result was identical to a copy of the file from before the addition, which must revoke nothing.

**Fix.** The file ends with a random `# revision-id`, which changes with each addition. A token that disappears under the
same id was deleted. Revoking on every disappearance was rejected: deploying the original directory again would revoke the
exchange's token for good. If the id is deleted too, the two cases are the same bytes; the replica then logs a warning, and
lists the token in the file again.

**Test.** `TokenApiTest.revokesTokenThatIsDeletedWithItsMark`.

**Cost.** None. Earlier releases ignore the comment.
