package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** One stream's on-demand grants in sequence order, which is also the order in which almost all of them arrive. */
final class GrantQueue {
    private static final Comparator<Grant> SEQUENCE_ORDER = Comparator.comparingLong(Grant::sequence);

    private final List<Grant> grants;

    GrantQueue(List<Grant> sortedGrants) {
        grants = new ArrayList<>(sortedGrants);
    }

    boolean isEmpty() {
        return grants.isEmpty();
    }

    boolean hasSequenceOf(Grant grant) {
        return searchGrant(grant) >= 0;
    }

    /** The queue must have no grant with the same sequence. */
    void addGrant(Grant grant) {
        grants.add(~searchGrant(grant), grant);
    }

    /** Removes and returns the grant with the sequence of {@code cancellation}. An election may have lost it. */
    Optional<Grant> removeGrant(Grant cancellation) {
        int index = searchGrant(cancellation);
        return index < 0 ? Optional.empty() : Optional.of(grants.remove(index));
    }

    /** Removes the grants below {@code sequence}, and returns their prices. */
    Amounts removeGrantsBelow(long sequence) {
        var prices = new Amounts();
        int grantCount = 0;
        for (; grantCount < grants.size() && grants.get(grantCount).sequence() < sequence; grantCount++) {
            prices.addMerged(
                    grants.get(grantCount).campaignIndex(),
                    grants.get(grantCount).priceMicros());
        }
        grants.subList(0, grantCount).clear();
        return prices;
    }

    List<Grant> listGrants() {
        return List.copyOf(grants);
    }

    private int searchGrant(Grant grant) {
        return grants.isEmpty() || grants.getLast().sequence() < grant.sequence()
                ? ~grants.size()
                : Collections.binarySearch(grants, grant, SEQUENCE_ORDER);
    }
}
