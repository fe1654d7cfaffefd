package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.util.function.Predicate;

/** Encodes and decodes the records of a receipt log. A record is a type and then the fields of that type. */
public final class LogRecord {
    private enum Type {
        OPENING,
        RECEIPT,
        SENT,
        VOID,
        CLOSING
    }

    private static final Type[] TYPES = Type.values();

    /** Receives decoded records in log order. */
    public interface Visitor {
        void onReceipt(long position, Receipt receipt) throws IOException;

        default void onOutcome(OfferId bidId, boolean sent) throws IOException {}

        /** The log has no later record. */
        default void onClosing() {}

        /** Returns whether to decode the request and impression ids of {@code receipt}, which otherwise stay empty. */
        default boolean needsIds(Receipt receipt) {
            return true;
        }
    }

    private LogRecord() {}

    public static void writeOpening(WireWriter output) {
        output.writeEnum(Type.OPENING);
    }

    public static void writeClosing(WireWriter output) {
        output.writeEnum(Type.CLOSING);
    }

    public static void writeReceipt(Receipt receipt, WireWriter output) {
        writeReceiptType(output);
        receipt.write(output);
    }

    /** The bytes of a {@link Receipt} must follow. */
    public static void writeReceiptType(WireWriter output) {
        output.writeEnum(Type.RECEIPT);
    }

    public static void writeOutcome(long streamId, long sequence, boolean sent, WireWriter output) {
        output.writeEnum(sent ? Type.SENT : Type.VOID);
        output.writeLong(streamId);
        output.writeLong(sequence);
    }

    /** Decodes {@code block}, and passes its records from {@code fromPosition} on to {@code visitor}. */
    public static void visitRecords(Block block, long fromPosition, Visitor visitor) throws IOException {
        WireReader input = block.openPayload();
        Predicate<Receipt> needsIds = visitor::needsIds;
        for (long position = block.firstPosition(); position <= block.lastPosition(); position++) {
            Type type = input.readEnum(TYPES);
            switch (type) {
                case OPENING -> {}
                case CLOSING -> visitor.onClosing();
                case RECEIPT -> {
                    Receipt receipt = Receipt.read(input, needsIds);
                    if (position >= fromPosition) {
                        visitor.onReceipt(position, receipt);
                    }
                }
                case SENT, VOID -> {
                    long streamId = input.readLong();
                    long sequence = input.readLong();
                    if (position >= fromPosition) {
                        visitor.onOutcome(new OfferId(streamId, sequence), type == Type.SENT);
                    }
                }
            }
        }
    }
}
