package com.saltmarsh.raft;

/** The requests that the Raft port serves. The ordinal is the wire value. */
enum RequestType {
    /** Answered with a {@link ReplicaStatus}, even by a replica of another cluster or of none. */
    GET_STATUS,
    APPEND_ENTRIES,
    REQUEST_VOTE,
    INSTALL_SNAPSHOT,
    GET_FILE,
    TIMEOUT_NOW,
    READ_INDEX,
    PROPOSE,
    CHANGE_MEMBERS,
    TRANSFER_LEADERSHIP,
    OVERRIDE_VOTE_FILTER,
    /** A follower asks the leader of a given term for a transfer to itself. */
    REQUEST_LEADERSHIP,
    /** Answered with a chunk of an attached file, unless the receiver's copy is damaged. */
    READ_ATTACHED_FILE,
    /** Answered once the receiver has applied every entry that was committed before the request. */
    AWAIT_CATCH_UP,
    /** Answered by {@link StateMachine#answerQuery}. */
    QUERY
}
