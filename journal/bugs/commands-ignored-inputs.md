# Commands ignored an input and exited with 0

**Found by** an independent test of the clients, by a model.

**Symptom.** With `SALTMARSH_DATA_DIR`, a read-only `SALTMARSH_ADMIN_TOKEN` was replaced by the cluster's admin token.
`campaign pause -holiday` printed the help. `campaign export --format csv --json` wrote NDJSON. `--countries ,` removed the
targeting. A `--file` with `"targeting": []` printed a stack trace.

**Cause.** The variable was read only with a wallet URL, `-h` was taken from clustered short options, `--json` overrode
`--format`, and `String.split` drops empty values.

**Fix.** The token variable overrides the directory variable, short options are not clustered, and `--format` decides. A list
of only separators is an error, also in CSV, and so is a field of the wrong type.

**Test.** `CommandInputIT`, and `CampaignCsvTest.refusesListOfOnlySeparators`.

**Cost.** A shell with both variables now uses the token of the variable.
