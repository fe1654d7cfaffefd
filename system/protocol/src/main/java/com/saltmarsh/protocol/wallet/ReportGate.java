package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.ReportValidator;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps invalid reports out of the replicated log, and raises an alarm for each. */
final class ReportGate {
    private final ReportValidator validator;
    private final CommandPipeline pipeline;
    private final EventListener listener;

    ReportGate(ReportValidator validator, CommandPipeline pipeline, EventListener listener) {
        this.validator = validator;
        this.pipeline = pipeline;
        this.listener = listener;
    }

    /**
     * Returns whether {@code check} passes now. If not, {@code onRecheck} gets its result after a read barrier, which is
     * null for a valid report. The sender may have read a newer catalog from another replica, so only that result counts.
     * A deposed leader never applies the barrier.
     */
    boolean passesCheck(Supplier<@Nullable CommandResult> check, Consumer<@Nullable CommandResult> onRecheck) {
        if (check.get() == null) {
            return true;
        }
        pipeline.appendCommand(new LeaderCommand.ReadBarrier(), _ -> onRecheck.accept(check.get()));
        return false;
    }

    /** Appends {@code command} if its report is valid. Otherwise {@code continuation} gets the refusal. */
    void appendIfValid(LeaderCommand command, NodeInfo sender, Consumer<CommandResult> continuation) {
        Consumer<CommandResult> handler = result -> {
            raiseAlarmIfInvalid(result, sender);
            continuation.accept(result);
        };
        Consumer<@Nullable CommandResult> onChecked = refusal -> {
            if (refusal == null) {
                pipeline.appendCommand(command, handler);
            } else {
                handler.accept(refusal);
            }
        };
        if (passesCheck(() -> validator.checkCommand(command), onChecked)) {
            onChecked.accept(null);
        }
    }

    void raiseAlarmIfInvalid(@Nullable CommandResult result, NodeInfo sender) {
        if (result instanceof CommandResult.Refused refusal && isInvalid(refusal)) {
            listener.onEvent(Event.INVALID_REPORT, "sender=%s: %s".formatted(sender.name(), refusal.detail()));
        }
    }

    static boolean isInvalid(@Nullable CommandResult result) {
        return result instanceof CommandResult.Refused refusal
                && refusal.reason() == CommandResult.Reason.INVALID_REPORT;
    }
}
