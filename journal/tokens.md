Superseded by [token-lease.md](token-lease.md).

# Tokens in the wallet

Each node trusted its own token file, so a revoked token worked on any node that started from the original secrets
directory, as every new machine of a growing fleet does. No option below was chosen by measurement.

| question | chosen | rejected |
|---|---|---|
| What is stored | Digests, and a permanent record of each revoked one. Merging is then safe in any order | Secrets, which backups would leak. A versioned list, whose version a restore resets |
| How nodes learn it | The leader sends the table before any other message of a connection, so no lease is renewed with old tokens | Polling: work per bidder, and a race with the lease after a partition |
| A node that has not reached a quorum | Accepts no old token. A replica accepts tokens added to its file since its start, and the Raft ports need none | Its file or its snapshot: both can predate a revocation |
| A replica that was cut off | Authorizes the caller again after each read barrier | A barrier before each request, which would also block `/metrics` |
| Editing a file without a token | Edits carry marks, which a replica commits | Importing every unknown token, which revives those revoked before the upgrade. Comparing with the last file seen on disk, by which a restart from the original directory revokes every newer token |
| Restores | Replicas copy revocations to their files, and merge them again | Dropping the backup's tokens, which revives all of an original directory |

A gateway that is cut off accepts a token that was revoked meanwhile, and can bid until its lease expires. The revocation
therefore answers 503 and names it.
