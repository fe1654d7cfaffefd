package com.saltmarsh.protocol.cell;

/** All that the request pipeline and the router know of one stream's witnesses. {@link WitnessTable} manages them. */
interface OfferCopies {
    /** Returns whether a new offer can get the copies that its bid needs. */
    boolean canCopyOffers();

    /** Returns how long a bid waits for its copies after its offer has arrived. */
    long estimateDelayNanos(long nowNanos);

    /** The gateway has received the offers below {@code endSequence}. */
    void onOffers(long endSequence, long nowNanos);

    /** Returns whether the offer {@code sequence} has the copies that its bid needs. */
    boolean isWitnessed(long sequence);

    /** Returns whether a received offer still lacks its copies. */
    boolean hasUnwitnessedOffers();

    /** Returns whether no offer may be sent, whichever witnesses have it. That can change while a bid waits. */
    boolean isBelowFloor();

    /** Passes {@code request} to {@link RequestPipeline#onWitnessed} once the offer {@code sequence} is witnessed. */
    void addWaitingRequest(long sequence, PendingRequest request, long nowNanos);
}
