package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.OfferId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pairs grant requests with their answers. The answer to a bidder's request can arrive before its offer. Such a grant
 * funds nothing else, because the ledger releases it when the stream closes without that offer.
 */
final class GrantMatcher {
    /** A grant, or a refusal if {@code grant} is null. */
    record EarlyAnswer(@Nullable Grant grant, long term, long arrivalNanos) {}

    private final WalletLink link;
    private final long timeoutNanos;
    private final SequencedMap<OfferId, AwaitedGrant> unanswered = new LinkedHashMap<>();
    private final SequencedMap<OfferId, EarlyAnswer> earlyAnswers = new LinkedHashMap<>();

    GrantMatcher(WalletLink link, long timeoutNanos) {
        this.link = link;
        this.timeoutNanos = timeoutNanos;
    }

    void addRequest(AwaitedGrant awaited, long nowNanos) {
        awaited.sendNanos = nowNanos;
        unanswered.put(awaited.getOfferId(), awaited);
    }

    /** Returns the answered request, or else keeps the answer for an offer that may still arrive. */
    @Nullable
    AwaitedGrant matchAnswer(OfferId offerId, @Nullable Grant grant, long nowNanos) {
        AwaitedGrant awaited = unanswered.remove(offerId);
        if (awaited == null) {
            earlyAnswers.put(offerId, new EarlyAnswer(grant, link.getTerm(), nowNanos));
        }
        return awaited;
    }

    /**
     * Discards the answer of an earlier term: the election may have lost it, and the report that switches terms lists
     * only the grants of offers. Its request stays unanswered, because the ledger may hold the grant all the same.
     */
    @Nullable
    EarlyAnswer takeEarlyAnswer(OfferId offerId) {
        EarlyAnswer answer = earlyAnswers.remove(offerId);
        return answer != null && answer.term() == link.getTerm() ? answer : null;
    }

    boolean hasUnansweredRequest() {
        return !unanswered.isEmpty();
    }

    /** Returns the age of the oldest unanswered request, or 0 if there is none. */
    long getOldestWaitNanos(long nowNanos) {
        return unanswered.isEmpty() ? 0 : nowNanos - unanswered.firstEntry().getValue().sendNanos;
    }

    /** Returns the age of the newest unanswered request, or {@link Long#MAX_VALUE} if there is none. */
    long getNewestWaitNanos(long nowNanos) {
        return unanswered.isEmpty()
                ? Long.MAX_VALUE
                : nowNanos - unanswered.lastEntry().getValue().sendNanos;
    }

    /** Forgets the requests and answers that have timed out, and passes each such request to {@code listener}. */
    void removeTimedOut(long nowNanos, Consumer<AwaitedGrant> listener) {
        while (getOldestWaitNanos(nowNanos) > timeoutNanos) {
            listener.accept(unanswered.pollFirstEntry().getValue());
        }
        while (!earlyAnswers.isEmpty()
                && nowNanos - earlyAnswers.firstEntry().getValue().arrivalNanos() > timeoutNanos) {
            earlyAnswers.pollFirstEntry();
        }
    }
}
