# Native ads, notice URLs and macros

## Who knows the asset ids

A native `adm` repeats its request's asset ids, so it cannot be one array per creative as other markup is. The bidder parses the request, but the
gateway has the content and writes the response.

| Option | Cost |
|---|---|
| The offer carries the ids for each candidate | Not built. Every offer, runner-up and witness copy grows, and the stream's messages change |
| **The worker parses the request again if a native creative wins** | Chosen. One more parse, about 1.7 µs, for such bids only. Both sides use `NativeRequest.Asset.findSource` |

An unreadable native request gets no native bid instead of a 400. Earlier releases ignored `imp.native`, so a 400 would have lost the banner bids of
requests that were served before. The one native request among the shared public samples has a placeholder sentence as its request.

On a real cluster, one creative was offered the 8 distinct native objects of Prebid Server Java's tests, and the specification's example with a video asset, as a string and as an
object. It bid on 7 of the 10. The other three required a video, or an exact image size that it lacked.

**Found by a test:** the parser's tables allowed 8 levels, and a version 1.0 request as an object has 10.

## Macros

A creative without macros is still one array to copy. Otherwise its content is split at the macros once, when it first wins. The cachebuster
is a hash of the bid's id, so rendering needs no random source, and all its occurrences in one bid agree. A campaign's id may be any text, so it is
percent-encoded everywhere, which is safe in a URL, an attribute and XML alike.

The verifier compares one hash per bid. The generator turns the bid's id and the cachebuster back into their macros before it hashes, and refuses an unexpanded macro, so a
record still stores each creative once.

## Storage

The new fields follow a campaign's bytes as tagged values, and only when set. A new version of the encoding would have changed every export's
checksum, and made each stored campaign outdated.

## Prebid Server

Its generic adapter sends no `Authorization` header. A token in the URL would need no proxy, but would be in every log of that URL, so the manual adds the header in HAProxy.
The adapter's source also showed that it ignores `mtype`, and labels a bid by the first format of its impression. The HAProxy frontend was run against a real gateway. Prebid Server's configuration was read from its source, and not run.
