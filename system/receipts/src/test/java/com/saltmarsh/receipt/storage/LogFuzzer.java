package com.saltmarsh.receipt.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;

/** Fuzz target: the input is decoded as blocks, and again as the records of one block with a valid checksum. */
public final class LogFuzzer implements LogRecord.Visitor {
    private static final long LEASE_ID = 1;

    private LogFuzzer() {}

    public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
        try {
            assertArrayEquals(bytes, Block.concatenateBlocks(Block.decodeAll(LEASE_ID, bytes)));
        } catch (IOException refusal) {
            // The only permitted failure of the block decoder.
        }
        var payload = new WireWriter();
        payload.writeRaw(bytes, 0, bytes.length);
        try {
            LogRecord.visitRecords(Block.encode(LEASE_ID, 1, bytes.length, payload), 1, new LogFuzzer());
        } catch (WireFormatException refusal) {
            // The only permitted failure of the record decoder.
        }
    }

    @Override
    public void onReceipt(long position, Receipt receipt) {
        var output = new WireWriter();
        receipt.write(output);
        assertEquals(receipt, Receipt.read(new WireReader(output.toByteArray())));
    }
}
