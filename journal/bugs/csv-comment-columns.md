# CSV columns that start with `#` were applied

**Found by** an independent test of the admin API, by a model.

**Symptom.** A file with the headers `# Status`, `#countries` and `#budget_usd` made a paused, US-only campaign of 500 USD
active and worldwide, with 90,000 USD.

**Cause.** Header matching removes punctuation, including the `#`. The test for a comment ran only if no column matched.

**Fix.** `CsvColumn.findByHeader` matches no header that starts with `#`.

**Test.** `CampaignCsvTest.ignoresCommentColumnsThatNameKnownColumns`.

**Cost.** A header row that starts with `#id` is no longer a header, and the file gets 400.
