# A long history exceeded three timeouts

**Found by** a code review and by a run on [a year of history](../aged-ledger.md), both by models.

| symptom | cause | fix |
|---|---|---|
| A backup sent its first byte after 94 s. The command waits 5 minutes, which would end backups in the fourth year | Every history file was decoded before the response | Each file is verified as it is sent |
| `cluster up` killed a restored cluster after 90 s | The followers were copying the history, and start again after a kill | The timeout does not run while a replica receives files |
| `change-replicas --add` waited 5 minutes, which is less than the copy takes | The change continued, and nothing could wait for it again | The answer has `in_progress`, the same request joins the running change, and the command repeats it |

**Tests.** `AuditArchiveTest.startsBackupBeforeItVerifiesFilesAndNeverCompletesItWithDamagedOne` and
`MemberChangeTest.repeatedRequestWaitsForChangeThatOutlastsItsTimeout`, and `NodeLauncherTest` for `cluster up`.

**Cost.** A backup that is the first to find a damaged file ends as an incomplete download. A repeated one names the file, unless it has been repaired.
