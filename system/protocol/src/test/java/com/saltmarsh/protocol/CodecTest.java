package com.saltmarsh.protocol;

import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.stream.Stream;

class CodecTest extends CodecContract {
    @Override
    protected Path getGoldenFile() {
        return Path.of("src/test/resources/binary-formats.txt");
    }

    @Override
    protected Stream<Format<?>> listFormats() {
        return Stream.of(
                        listVariants(Message.class, MessageCodec.INSTANCE),
                        listVariants(Command.class, CommandCodec.INSTANCE),
                        listVariants(LedgerSnapshot.class, LedgerSnapshot.CODEC))
                .flatMap(Function.identity());
    }
}
