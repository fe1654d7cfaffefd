# A budget that a restore raised was not audited

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The budget was 250,000 micros and the audit log said 100,000. The next pause was audited as the raise.

**Cause.** The restore set the account directly.

**Fix.** It stores a version, as every edit does. Log entries of earlier releases replay by the old rule.

**Test.** `RestoreChangesTest.auditsBudgetThatIsRaisedToSpend`.
