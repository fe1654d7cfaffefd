# The web console

Ad operations had only the command line, and `campaign list` could neither search nor sort. All figures are from two
shared CPUs that ran the cluster and the client together.

## The build

| Option | Result |
|---|---|
| npm and a bundler inside Maven | Not built. Every fresh build would download Node.js |
| WebJars as dependencies | Not built. Six jars with 4.5 MB on every node's class path, of which the console uses seven files |
| **WebJars unpacked at build time, and modules without a bundler** | Chosen. The jar gains the seven files. The type checker reads the same unpacked libraries, so each version is stated once |

The cost is that Preact's templates (htm) are strings, so `tsc` checks their expressions but not a component's properties.
The browser tests cover those. The import map must be inline, so the server puts its hash into the content security policy.

The plugin ignores `fileMappers` outside an `artifactItem`, without a warning, which is why the POM repeats the mapper.

## Search without an index

A query copies the ledger's page pointers on the ledger's thread, and scans the copy on its own. A summary of each campaign
is decoded once per revision, and a bounded heap selects the page. An index of names or of spend would have to be kept
on the ledger's thread, for every report. Median milliseconds of one call, with totals over all campaigns:

| Query | 40,000 | 400,000 |
|---|---|---|
| The first after a start or an import | 72 | 1,135 |
| By spend | 12 | 62 |
| A search, by spend | 7 | 44 |
| By name | 11 | 76 |
| Newest first, which replaces the heap's top at every step | 12 | 119 |
| The last page | 13 | 128 |
| One campaign's daily rows | 161 | 339 |
| CPU time of the ledger's thread, per query by spend | 0.22 to 0.26 | 0.76 to 0.94 |

From a key press to the result on the screen took 321 ms at 400,000, with 200 ms of debouncing. The daily rows are slow because
today's need a scan of receipts, so the page reads them once, and extends the line from the spend report.

**Wrong guess:** `explain` was cheap enough to run for every page. It indexed all campaigns for each call: 271 ms at 40,000 and 4.9 s at
400,000. The replica now keeps that index for ten idle minutes: at 400,000 the first call takes 4.6 s, and later ones 0.4 s.

## Goodput

The ledger does not know request counts.

| Option | Why not |
|---|---|
| The browser reads each gateway's `/metrics` | Outside requests, CORS, and gateways that users cannot reach |
| The replica forwards the caller's token to `/metrics` | It would need to trust the gateways' HTTPS certificates |
| Counters in the cell's report | A replicated field for a figure that is rarely read, and absent without a quorum |
| **A service on the gateway's peer port** | Chosen. It keeps its connection, so that no TLS handshake delays bids, and asks at most every 500 ms |

## Previews

A `srcdoc` frame inherits the console's policy, which forbids the inline styles that every banner uses. The preview is
therefore a static page with its own policy and a sandbox without scripts, which the console fills. No policy covers
`<link rel=preconnect>` or a link's target, so DOMPurify removes those. The test counts connections to a listening socket.

## Amounts

A budget can exceed 2^53, and `JSON.parse` would round it, so saving a campaign's name would change its budget. The client reads such numbers as
`bigint`, and a form parses only the fields that were typed in, so line endings, nanoseconds and commas in ids survive too.
