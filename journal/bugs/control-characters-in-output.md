# An escape character in a CSV cell reached the terminal

**Found by** an independent test of the auction and the admin API, by a model.

**Symptom.** `campaign import --json` printed an invalid cell to standard error unchanged. JSON and exports on standard output
also had U+0080 to U+009F unescaped, which some terminals interpret.

**Cause.** Only tables replaced control characters.

**Fix.** Standard output and standard error of every command, and so the nodes' logs, pass through `EscapingOutputStream`. Its escapes are
those of JSON, so an export keeps its values. Help and backups bypass it. Tabs and line endings pass, so a cell can still add a line to an error.

**Tests.** `CommandInputIT.escapesControlCharactersInErrors`, `escapesControlCharactersInExportWithoutLoss`, `EscapingOutputStreamTest`.

**Cost.** Errors and logs are UTF-8 in every locale, as results were. An export to standard output is copied once more.
