package com.saltmarsh.admin;

import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tells the admin API which tokens a node applies. Each connection carries one reply. */
public final class TokenService implements ConnectionListener {
    /** The service to offer on the peer port of wallet replicas and gateways. */
    public static final Service SERVICE = new Service("tokens");

    private static final int TIMEOUT_SECONDS = 5;
    private static final Codec<Report> CODEC = Codecs.deriveCodec(Report.class);

    /**
     * A node's answer.
     *
     * @param tokens the tokens that the node applies
     * @param storedTokens a gateway's {@link TokenCopy}, or a replica's ledger
     * @param storageError empty unless a gateway has failed to write its copy
     */
    public record Report(TokenTable tokens, TokenTable storedTokens, String storageError) {}

    /** A node's {@link Report}. {@code error} is empty on success. */
    record Reply(Report report, String error) {
        static Reply createFailure(String error) {
            return new Reply(new Report(TokenTable.EMPTY, TokenTable.EMPTY, ""), error);
        }
    }

    private final Supplier<Report> reportSupplier;

    public TokenService(NodeTokens tokens) {
        this(() -> new Report(tokens.getTable(), tokens.getTable(), ""));
    }

    /** {@code reportSupplier} may block. A reply confirms a revocation, so a gateway stores that first. */
    public TokenService(Supplier<Report> reportSupplier) {
        this.reportSupplier = reportSupplier;
    }

    /** Asks {@code addressee}. A failure completes the result with an error reply. */
    static CompletableFuture<Reply> requestTokens(Transport transport, Addressee addressee) {
        var reply = new CompletableFuture<Reply>();
        FramedConnection connection = transport.connect(addressee, SERVICE, new ConnectionListener() {
            @Override
            public void onFrame(FramedConnection source, byte[] bytes, int offset, int length) {
                Report report = FramedConnection.readValue(CODEC, bytes, offset, length);
                reply.complete(new Reply(report, ""));
            }

            @Override
            public void onClose(FramedConnection source) {
                reply.complete(Reply.createFailure("no connection to " + addressee.address()));
            }
        });
        return reply.completeOnTimeout(
                        Reply.createFailure("no reply within %d s".formatted(TIMEOUT_SECONDS)),
                        TIMEOUT_SECONDS,
                        TimeUnit.SECONDS)
                .whenComplete((_, _) -> connection.close());
    }

    @Override
    public void onOpen(FramedConnection connection) {
        Thread.ofVirtual()
                .name("token-reply")
                .start(() -> connection.sendValue(CODEC, reportSupplier.get(), new WireWriter()));
    }

    @Override
    public void onFrame(FramedConnection connection, byte[] bytes, int offset, int length) {
        throw new WireFormatException("service=tokens takes no request");
    }
}
