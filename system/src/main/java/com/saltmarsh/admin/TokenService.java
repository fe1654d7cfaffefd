package com.saltmarsh.admin;

import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.Connection;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads and edits a node's token file for the admin API. Each connection carries one request and its reply. */
public final class TokenService implements ConnectionListener {
    /** The service to offer on the peer port of every node that checks tokens. */
    public static final Service SERVICE = new Service("tokens", 1);

    private static final int TIMEOUT_SECONDS = 5;
    private static final Codec<Request> REQUEST_CODEC =
            Codecs.deriveUnionCodec(List.of(ListTokens.class, AddToken.class, UndoAddition.class, RevokeToken.class));
    private static final Codec<Reply> REPLY_CODEC = Codecs.deriveCodec(Reply.class);

    /** Every request is idempotent, so nodes may share one token file. */
    public sealed interface Request {}

    /** Changes nothing. */
    public record ListTokens() implements Request {}

    /** Fails if another token has the same name. */
    public record AddToken(Token token) implements Request {}

    /** Removes exactly {@code token}, and not another of the same name. */
    public record UndoAddition(Token token) implements Request {}

    /** Removes the token of that name, if there is one. */
    public record RevokeToken(String name) implements Request {}

    /** A token without its secret. */
    public record TokenSummary(String name, Scope scope) {}

    /** The node's tokens after the request. {@code error} is empty on success. */
    public record Reply(List<TokenSummary> tokens, String error) {
        static Reply createFailure(String error) {
            return new Reply(List.of(), error);
        }
    }

    private final TokenFile file;
    private final TokenStore store;

    public TokenService(Path secretsDirectory, TokenStore store) {
        this.file = new TokenFile(secretsDirectory);
        this.store = store;
    }

    /** Sends {@code request} to the node at {@code peerAddress}. A failure completes the result with an error reply. */
    static CompletableFuture<Reply> sendRequest(Transport transport, String peerAddress, Request request) {
        var reply = new CompletableFuture<Reply>();
        Connection connection = transport.connect(Address.parse(peerAddress), SERVICE, new ConnectionListener() {
            @Override
            public void onFrame(Connection source, byte[] bytes, int offset, int length) {
                reply.complete(REPLY_CODEC.read(new WireReader(bytes, offset, length)));
            }

            @Override
            public void onClose(Connection source) {
                reply.complete(Reply.createFailure("no connection to " + peerAddress));
            }
        });
        connection.send(REQUEST_CODEC.encode(request));
        return reply.completeOnTimeout(
                        Reply.createFailure("no reply within %d s".formatted(TIMEOUT_SECONDS)),
                        TIMEOUT_SECONDS,
                        TimeUnit.SECONDS)
                .whenComplete((_, _) -> connection.close());
    }

    @Override
    public void onFrame(Connection connection, byte[] bytes, int offset, int length) {
        Request request = REQUEST_CODEC.read(new WireReader(bytes, offset, length));
        // A gateway's event loop also answers bid requests, so it must not wait for the disk.
        Thread.ofPlatform()
                .daemon()
                .name("token-edit")
                .start(() -> connection.send(REPLY_CODEC.encode(handleRequest(request))));
    }

    private Reply handleRequest(Request request) {
        try {
            switch (request) {
                case ListTokens _ -> {}
                case AddToken(Token token) -> file.storeToken(token);
                case UndoAddition(Token token) -> file.removeTokens(token::equals);
                case RevokeToken(String name) ->
                    file.removeTokens(token -> token.name().equals(name));
            }
            return new Reply(
                    store.reloadTokens(file).stream()
                            .map(token -> new TokenSummary(token.name(), token.scope()))
                            .toList(),
                    "");
        } catch (IOException | IllegalArgumentException exception) {
            return Reply.createFailure(exception.toString());
        }
    }
}
