package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.CodecContract;
import java.nio.file.Path;
import java.util.stream.Stream;

class StoreCodecTest extends CodecContract {
    @Override
    protected Path getGoldenFile() {
        return Path.of("src/test/resources/store-formats.txt");
    }

    @Override
    protected Stream<Format<?>> listFormats() {
        return listVariants(StoreMessage.class, StoreMessage.CODEC);
    }
}
