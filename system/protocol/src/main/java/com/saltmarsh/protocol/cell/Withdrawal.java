package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.WithdrawalReply;
import com.saltmarsh.protocol.message.CellMessage.WithdrawalRequest;

/**
 * The leader's permission for a gateway that misses its deadlines to fail {@code /readyz}. Only the leader knows whether
 * other gateways can take the traffic. The permission expires, so without a leader the gateway stays in service.
 */
final class Withdrawal {
    private static final long TTL_NANOS = 2_000_000_000;

    private final Clock clock;
    private final WalletLink link;
    private boolean isRequested;
    private boolean isPermitted;
    private long replyNanos;

    Withdrawal(Clock clock, WalletLink link) {
        this.clock = clock;
        this.link = link;
    }

    void setRequested(boolean newValue) {
        isRequested = newValue;
        if (isRequested) {
            link.send(new WithdrawalRequest());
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
