# S3 retries, profiles and listings

A review by a model found three faults with a mock server.

| fault | cause | fix |
|---|---|---|
| Two `503 SlowDown` responses aborted an export | Retries were off, on the assumption that callers repeat work elsewhere | Every operation is retried for 4 s, with backoff from 50 ms to 1 s and jitter |
| Requests had one profile's key and another's session token | `Properties` ignores sections | The AWS SDK's `profiles` module parses the file, and `--archive-profile` selects a section |
| A server that ignores `start-after` was listed forever, also after the command was killed | Nothing checked that a page follows its cursor, or that the caller is connected | Keys must ascend, a continuation token must not repeat, and a rescan checks its caller before each page |

## Options

- The S3 client's own retries do not cover uploads, which the JDK's HTTP client streams. Failsafe wraps both kinds, and has no dependencies.
- 4 s leaves time for a last attempt within the 10 s of a scan's page. After that the scan tries the next node.
- The SDK's credential providers were not used, because their chain can ask a metadata service. `profiles` only parses text; with its SDK dependencies it is 320 KB.
- A file with one profile that is not `default` worked by accident. Selecting it implicitly would switch credentials when a second profile is added, so it needs the option.
- Falling back to ListObjects version 1 would be a second listing path that no test server needs.

## Cost

While the server is down, each request fails after 4 s instead of at once, so a scan's 503 takes 4 s for each node with the archive.
A download that breaks after its headers is not retried here: the reader reopens an idle stream once, and then the scan moves to another node.

**Tests.** `S3FaultTest`, `ReceiptArchiveTest.endsListingWhenCallerDisconnects`.
