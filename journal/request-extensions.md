# Extensions that forbid a bid

**Problem.** The manual said that `ext` has no meaning. A review by a model sent `regs.ext.gpc`, `dsa.dsarequired` 2, two
values of `imp.ext.billing_id` and `bapp: ["id987654321"]`, and each got a bid that was charged.

**Survey.** We went through the IAB's official and community extensions, the `ext` keys of the public sample requests, and
Google's guides. That added `s22580`, `prodfeed`, `device.ext.atts`, `regs.ext.lgpd` and `excluded_creatives`.
`docs/restrictions.md` lists the ignored ones. The meanings of `atts` and `lgpd` are from memory, not from a document that we opened.

| Decision | Rejected option |
|---|---|
| No bid for `dsarequired`, several billing ids and `prodfeed` | New campaign fields that answer them. That is a feature with a stored format; the no-bid ends the wrong charge now |
| No bid for `s22580` | A mapping of the forbidden products to IAB categories. It would be our guess, and categories are optional |
| `ext.is_secure` and `ext.ssl` stay ignored | Reading them. Each occurs in one old sample, and OpenRTB 2.5 has `imp.secure` |
| `excluded_creatives` is checked per candidate | A filter class in the index, which would need one class per creative for a rare list |
| A creative without `advertiser_domain` passes `badv`, as a block list excludes only what is known to violate it | Deriving the domain from the markup's link, which is often a tracker's. Requiring the field, which the public interface makes optional |

The field table had keys of at most 15 bytes. A name of up to 18 bytes is now compared in full after its key has matched.

## Creative ids

Every default id was `c1`. It is now the campaign's id, which is unique and fits the length limit without a suffix.

Three campaigns with different videos named `c1` fill one slot of a pod with `poddedupe` 3. Keying the rule by campaign and
id would fill all three, and was rejected: the seller sees three bids with one `crid`, drops two, and all are charged.
Prefixing `crid` with the campaign's id would change the ids that exchanges have approved. Refusing an id that another
campaign has would refuse old sheets.

## Cost

The parser now enters `imp.ext` and `device.ext` instead of skipping them. Nanoseconds per request, in alternating runs on
four CPUs of a busy machine:

| Input | Before | After |
|---|---|---|
| `OpenRtbBenchmark.parseRequest`, generated requests | 2,763, 2,813, 2,618 | 2,845, 2,938, 2,430 |
| 34 public samples, best of 40 rounds | 1,656, 1,554, 1,349, 1,312, 2,001, 1,314, 1,372, 1,697 | 1,546, 1,600, 2,077, 1,370, 1,803, 1,401, 1,418, 1,816 |

The median ratio of a pair is 1.03 and 1.04, or 50 to 80 ns. Runs of one version differ by far more than that.

An indexed creative has 8 more bytes for the term of its id. The generator gives 7 of every 400 placements an extension, by index
and never among the first 393: a random draw could have denied bids to a placement with a tenth of the traffic.
