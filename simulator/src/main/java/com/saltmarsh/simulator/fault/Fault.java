package com.saltmarsh.simulator.fault;

/** What can happen to one node. */
enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    /** A pause during which the node's clocks stop. */
    SUSPENSION,
    DRAIN,
    /** The node loses only the packets that it sends, or only those that it receives. */
    ONE_WAY_ISOLATION,
    /** The node cannot reach the nodes of one role. */
    ROLE_PARTITION,
    CONGESTION,
    CONNECTION_RESET,
    CLOCK_JUMP,
    CLOCK_DRIFT,
    SLOW_DISK,
    /** No sync completes. */
    STALLED_DISK,
    FAILED_DISK,
    EMPTY_DISK,
    /** The node restarts from a copy of its files, which may be old. */
    RESTORED_DISK,
    /** The node restarts with its original files, from which synced writes are missing. */
    TRUNCATED_DISK,
    /** The node restarts with a flipped bit in the last block of its log. */
    DAMAGED_DISK
}
