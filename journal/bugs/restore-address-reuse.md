Superseded by [connection-addressee.md](../connection-addressee.md).

# A restore was refused if a gateway had a removed one's address

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `finish-restore` called a running gateway unreachable.

**Cause.** Each address was asked once, and its reply credited to the first name.

**Fix.** A store states its name in the reply.

**Test.** `RestoreEvidenceTest.creditsReplyToGatewayThatHasAddressOfRemovedOne`.
