# A large campaign could not be edited after an upgrade

**Found by** a reading of the code, by a model, and reproduced with data of 0.1.0.

**Symptom.** A campaign near 1 MiB opened, bid and could be paused. Every `PUT` and every import that included it got 400, even one that only lowered its budget.

**Cause.** The limit applies to the stored encoding, which has gained metadata and markup facts.

**Fix.** An edit may exceed the limit if its targeting and creatives are no larger than the stored ones.

**Test.** `OversizedCampaignTest`.

**Also checked.** A VAST wrapper of 0.1.0 opens, bids and can be edited.
