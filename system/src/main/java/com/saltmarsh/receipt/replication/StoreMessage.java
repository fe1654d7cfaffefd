package com.saltmarsh.receipt.replication;

import com.saltmarsh.receipt.storage.Extent;
import com.saltmarsh.transport.Service;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.util.List;

/** The protocol of a receipt store. A connection carries one request at a time, and each request gets one reply. */
public sealed interface StoreMessage {
    Service SERVICE = new Service("receipt-store", 1);

    Codec<StoreMessage> CODEC = Codecs.deriveUnionCodec(
            List.of(Done.class, Failure.class, ListExtents.class, Extents.class, ReadBlocks.class, Blocks.class));

    /** The request succeeded, and its effect is durable. */
    record Done() implements StoreMessage {}

    /** The reply to any request that failed. */
    record Failure(String detail) implements StoreMessage {}

    /** Asks for {@link Extents}. */
    record ListExtents() implements StoreMessage {}

    /** Everything that a store holds. */
    record Extents(List<Extent> extents) implements StoreMessage {}

    /** Asks for {@link Blocks}, starting with the block that contains {@code position}. */
    record ReadBlocks(long leaseId, long position) implements StoreMessage {}

    /** Consecutive encoded blocks. As a request, it asks the store to keep them. */
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record Blocks(long leaseId, byte[] bytes) implements StoreMessage {}
}
