# Commands exited with 0 although their output was lost

**Found by** a code review, by a model.

**Symptom.** With standard output on `/dev/full`, `cluster status`, `init` and `--version` exited with 0. `receipts status` exited with 1 and no message.

**Cause.** A `PrintStream` hides write errors, and only the commands that call the admin API checked for them.

**Fix.** `Main` checks after every command, and prints an error.

**Test.** `CommandInputIT.failsIfStandardOutputCannotBeWritten`.

**Cost.** A reader that closes its pipe early, such as `head`, causes that error too.
