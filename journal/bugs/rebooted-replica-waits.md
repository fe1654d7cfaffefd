# A rebooted replica waits for every peer (open)

**Found by** the model checking of [the vote filter](../vote-filter.md).

**Symptom.** With one replica of three down, a reboot of another stops the wallet until the first returns or an operator overrides the filter.

**Cause.** A reboot loses the restart record, and an intact disk cannot be told from a restored one.

**Not fixed.** The model shows that fewer replies lose commits, and the fault model allows old disks. The runbook said that every restart waits, and is corrected.

**Test.** `RestartRecordTest.rejoinsAfterRebootWithAnIntactDisk` is expected to fail.
