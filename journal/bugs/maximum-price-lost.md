# Raising the price to the maximum and lowering it again lowered the maximum

**Found by** the model that designed [the default of the maximum](../campaign-edits.md), which recorded it as a cost.

**Cause.** "Not set" was stored as a maximum equal to the price, so a price that reached a set maximum unset it.

**Fix.** A campaign records that its price is at a set maximum. Responses and exports then keep stating it. A submitted maximum that
equals the price stays set if the stored campaign has one, and otherwise still sets none, so exports of 0.1.0 import as unchanged.

**Test.** `CampaignEditApiTest.keepsMaximumThatThePriceHasReached`.

**Cost.** The stored maximum has a new reserved value; the bytes of existing campaigns are the same. A copy of such a campaign under
a new id, or in another cluster, has no set maximum.
