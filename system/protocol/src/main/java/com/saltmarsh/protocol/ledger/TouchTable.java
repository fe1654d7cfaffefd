package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.PagedList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the touches: campaign writes that change nothing. A touch has no audit entry, but its caller relies on the
 * state that it saw, so it must defeat the older writes that are still in flight.
 */
public final class TouchTable {
    /** The latest pause of an id that had no campaign. */
    public record AbsentCampaign(String id, long touchNumber) {}

    /** The stored form. {@code touchNumbers} is indexed by campaign. */
    public record Snapshot(long lastNumber, LongColumn touchNumbers, List<AbsentCampaign> absentCampaigns) {
        static Snapshot createEmpty() {
            return new Snapshot(0, new LongColumn(), List.of());
        }
    }

    private final LongColumn touchNumbers;
    private final PagedList<AbsentCampaign> absentCampaigns;
    private final Map<String, Integer> absentIndexById = new HashMap<>();
    private long lastNumber;

    TouchTable(Snapshot snapshot) {
        lastNumber = snapshot.lastNumber();
        touchNumbers = snapshot.touchNumbers().copy();
        absentCampaigns = PagedList.copyOf(snapshot.absentCampaigns());
    }

    long getLastNumber() {
        return lastNumber;
    }

    long getTouchNumber(int campaignIndex) {
        return touchNumbers.get(campaignIndex);
    }

    long getAbsentTouchNumber(String campaignId) {
        int index = findAbsentIndex(campaignId);
        return index < 0 ? 0 : absentCampaigns.get(index).touchNumber();
    }

    void touchCampaign(int campaignIndex) {
        touchNumbers.set(campaignIndex, ++lastNumber);
    }

    void touchAbsentCampaign(String campaignId) {
        int index = findAbsentIndex(campaignId);
        var entry = new AbsentCampaign(campaignId, ++lastNumber);
        if (index < 0) {
            absentCampaigns.add(entry);
        } else {
            absentCampaigns.set(index, entry);
        }
    }

    void clearTouch(int campaignIndex) {
        // An untouched campaign allocates no page, so a replay of old entries leaves the column empty.
        if (touchNumbers.get(campaignIndex) != 0) {
            touchNumbers.set(campaignIndex, 0);
        }
    }

    Snapshot captureSnapshot() {
        return new Snapshot(lastNumber, touchNumbers.copy(), PagedList.copyOf(absentCampaigns));
    }

    private int findAbsentIndex(String campaignId) {
        // The map is filled on demand, so that a copy of the ledger does not pay for it.
        for (int index = absentIndexById.size(); index < absentCampaigns.size(); index++) {
            absentIndexById.put(absentCampaigns.get(index).id(), index);
        }
        return absentIndexById.getOrDefault(campaignId, -1);
    }
}
