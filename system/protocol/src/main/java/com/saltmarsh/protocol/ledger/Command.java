package com.saltmarsh.protocol.ledger;

/** An entry of the replicated log. */
public sealed interface Command permits LeaderCommand, AdminCommand, RetiredCommand {
    /** Returns the command inside an {@link AdminCommand.Conditional}, or else this one. */
    default Command unwrapCommand() {
        return this instanceof AdminCommand.Conditional write ? write.command() : this;
    }
}
