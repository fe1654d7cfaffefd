package com.saltmarsh.receipt.storage;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The ledger's gateways at one time. Each store keeps the latest, from which a restore learns of the gateways that were
 * added or removed after its backup. The file is not synced: without it, a restore expects the backup's gateways.
 *
 * @param lastId the ledger's last lease or stream id. Adding a gateway raises it.
 */
public record Membership(long lastId, List<String> gatewayNames) {
    private static final String FILE_NAME = "membership-1";
    private static final Membership UNKNOWN = new Membership(-1, List.of());

    static Membership read(Path directory) {
        try {
            Block block = Block.tryDecode(0, ByteBuffer.wrap(Files.readAllBytes(directory.resolve(FILE_NAME))), 0);
            if (block == null) {
                return UNKNOWN;
            }
            WireReader input = block.openPayload();
            return new Membership(input.readLong(), input.readList(WireReader::readString));
        } catch (IOException _) {
            return UNKNOWN;
        }
    }

    void write(Path directory) throws IOException {
        var payload = new WireWriter();
        payload.writeLong(lastId);
        payload.writeList(gatewayNames, (name, output) -> output.writeString(name));
        Files.write(directory.resolve(FILE_NAME), Block.concatenateBlocks(List.of(Block.encode(0, 1, 1, payload))));
    }
}
