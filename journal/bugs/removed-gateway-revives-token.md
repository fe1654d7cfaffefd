# A removed gateway revived a revoked token after a restore

**Cause.** A restored wallet confirmed its tokens once it had merged one gateway's copy. A revocation waits only for registered gateways, so
the copy of a gateway that was removed earlier lacks it. On real processes: back up, remove `gateway-2`, revoke an admin token, restore, and start only
`gateway-2`. The revoked token got 200 until `gateway-0` started, and could have created another token meanwhile.

**Fix.** The wallet confirms no token until every gateway of the latest stored membership has answered, which is the list that `finish-restore` requires.
A removed gateway's membership names the gateways that outlived it, and theirs omit it. In the same run the revoked token now gets 503, and then 401.

| other option, by reasoning | why not |
|---|---|
| Wait for the backup's gateways | One that was removed since never answers |
| Tell a gateway of its removal | It is stopped by then |
| Wait for the other gateways only for a time | A removed gateway that runs alone cannot be told from the survivor of a lost one, however long the wait |

**Cost.** A restore with a lost gateway needs the recovery secret for `finish-restore --allow-incomplete`, and the replicas are not ready until then.
So `cluster up` fails after a restore while a registered gateway that `cluster.json` does not list is stopped.

**Limit.** A cluster's first and only gateway can be replaced while it is down. Its membership then names no successor, so its old disk still revives the token.
