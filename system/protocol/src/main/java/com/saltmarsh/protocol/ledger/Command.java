package com.saltmarsh.protocol.ledger;

/** An entry of the replicated log. */
public sealed interface Command permits LeaderCommand, AdminCommand, RetiredCommand {
    /** Returns the command inside a {@link RetiredCommand.Conditional}, or else this one. */
    default Command unwrapCommand() {
        return this instanceof RetiredCommand.Conditional write ? write.command() : this;
    }
}
