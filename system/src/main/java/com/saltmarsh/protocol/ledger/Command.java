package com.saltmarsh.protocol.ledger;

/** An entry of the replicated log. */
public sealed interface Command permits LeaderCommand, AdminCommand {}
