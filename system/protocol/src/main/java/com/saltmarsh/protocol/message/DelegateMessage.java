package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.model.Amounts;

/**
 * Messages with which a follower answers grant requests for the leader. A delegation is one follower's service on one
 * connection to one leader. Its id is never used again, and 0 stands for none.
 */
public sealed interface DelegateMessage extends Message {
    /** A follower's first message to each leader. */
    record DelegateHello(long term) implements DelegateMessage {}

    /**
     * Leader to follower.
     *
     * @param changes positive amounts are added to the share. Of negative ones, the follower returns what it has
     * @param refusedPrices each change of the lowest price that the wallet cannot grant, as in a cell's notice
     */
    record ShareUpdate(long delegationId, Amounts changes, Amounts refusedPrices) implements DelegateMessage {}

    /** Follower to leader, also as a heartbeat. {@code granted} is for sizing only. */
    record ShareReport(Amounts granted, Amounts returned) implements DelegateMessage {}

    /** Leader to gateway. {@code number} increases with each assignment of a lease in one term. */
    record DelegateAssignment(long leaseId, long number, long delegationId) implements DelegateMessage {}

    /** Follower to gateway, when its delegation changes. */
    record DelegateAnnouncement(long delegationId) implements DelegateMessage {}

    /** Gateway to follower, which passes a request to the leader if only that can fund it. */
    record DelegatedBatch(long delegationId, GrantBatch batch) implements DelegateMessage {}

    /** Follower to gateway. */
    record DelegatedReply(long delegationId, GrantReply reply) implements DelegateMessage {}

    /**
     * Gateway to leader, before a report that lists or charges every grant that the cell keeps of {@code received}.
     *
     * @param received the grants of {@code delegationId} since the previous report
     * @param assignmentNumber from this report on, the cell accepts only the grants of this assignment of {@code term}
     */
    record GrantSettlement(long reportSequence, long delegationId, Amounts received, long term, long assignmentNumber)
            implements DelegateMessage {}
}
