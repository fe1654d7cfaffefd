# A download to `/dev/stdout` replaced the file that the shell appended to

**Found by** an independent test of the clients, by a model. 0.2.0 has it too.

**Symptom.** `campaign export /dev/stdout >> FILE` exited with 0, and the earlier content of `FILE` was gone. An export to `/dev/stdin` replaced the input file.

**Cause.** Every download resolved its path's links, also those of `/proc/self/fd`, and renamed its temporary file over the result. `verify` opened its output files with truncation.

**Fix.** `OutputPaths` recognizes a path that resolves through a file descriptor. Standard output is written as for `-`, another writable descriptor is appended to, and a read-only one is refused.

**Test.** `CommandInputIT.appendsDownloadToFileOfDescriptor` and `refusesDownloadToReadOnlyDescriptor`.

**Cost.** As with `-`, such a file has the permissions that the shell gave it, is not synced, and keeps the partial output of a failed download.
