package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.WithdrawalReply;
import com.saltmarsh.protocol.message.CellMessage.WithdrawalRequest;
import java.util.function.BooleanSupplier;

/**
 * The leader's permission for a gateway that misses its deadlines to fail {@code /readyz}. Only the leader knows whether
 * other gateways can take the traffic. The permission expires, so without a leader the gateway stays in service.
 */
final class Withdrawal {
    private static final long TTL_NANOS = 2_000_000_000;
    private static final long REQUEST_INTERVAL_NANOS = 250_000_000;

    private final Clock clock;
    private final WalletLink link;
    private final BooleanSupplier isUnavailable;
    private boolean isRequested;
    private boolean isPermitted;
    private long checkNanos;
    private long replyNanos;

    /** While {@code isUnavailable} holds, the gateway asks too, so that the leader does not count it as a replacement. */
    Withdrawal(Clock clock, WalletLink link, BooleanSupplier isUnavailable) {
        this.clock = clock;
        this.link = link;
        this.isUnavailable = isUnavailable;
        checkNanos = clock.getNanos();
    }

    void setRequested(boolean newValue) {
        isRequested = newValue;
    }

    void sendRequestIfDue() {
        long nowNanos = clock.getNanos();
        if (nowNanos - checkNanos >= REQUEST_INTERVAL_NANOS) {
            checkNanos = nowNanos;
            if (isRequested || isUnavailable.getAsBoolean()) {
                link.send(new WithdrawalRequest());
            }
        }
    }

    void onReply(WithdrawalReply reply) {
        isPermitted = reply.isPermitted();
        replyNanos = clock.getNanos();
    }

    boolean isActive() {
        return isRequested && isPermitted && clock.getNanos() - replyNanos < TTL_NANOS;
    }
}
