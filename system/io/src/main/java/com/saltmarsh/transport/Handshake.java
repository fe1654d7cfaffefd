package com.saltmarsh.transport;

import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The first frame in each direction. The client sends a service name, its version and the {@link Addressee}. The server
 * replies with the reason for a refusal, or an empty string, and then its {@link ServerIdentity}. After a refusal it
 * delivers none of the client's frames.
 *
 * <p>The name, the version and the reason come first in every release, so that any two releases can report a mismatch.
 */
final class Handshake {
    private static final Addressee.Match[] MATCHES = Addressee.Match.values();

    private final String servicePrefix;

    /** Only ends with the same {@code servicePrefix} accept each other. */
    Handshake(String servicePrefix) {
        this.servicePrefix = servicePrefix;
    }

    boolean hasServicePrefix() {
        return !servicePrefix.isEmpty();
    }

    WireWriter encodeHello(Service service, Addressee addressee) {
        var hello = new WireWriter();
        hello.writeString(servicePrefix + service.name());
        hello.writeInt(service.version());
        hello.writeEnum(addressee.match());
        hello.writeString(addressee.name());
        hello.writeString(addressee.address());
        return hello;
    }

    /** Sends the reply, and returns the service's listener. Throws {@link WireFormatException} after a refusal. */
    ConnectionListener acceptHello(
            FramedConnection connection,
            WireReader hello,
            ServerIdentity identity,
            Map<Service, Supplier<ConnectionListener>> services) {
        String name = hello.readString();
        int version = hello.readInt();
        for (var entry : services.entrySet()) {
            Service service = entry.getKey();
            if (name.equals(servicePrefix + service.name()) && service.version() == version) {
                var addressee = new Addressee(hello.readEnum(MATCHES), hello.readString(), hello.readString());
                if (!addressee.matchesServer(identity)) {
                    throw refuseHello(
                            connection,
                            identity,
                            "the client dialed %s, but reached %s".formatted(addressee, identity));
                }
                connection.setService(service);
                sendReply(connection, identity, "");
                return entry.getValue().get();
            }
        }
        throw refuseHello(
                connection,
                identity,
                "the client requested service=%s version=%d, but the server supports %s"
                        .formatted(
                                name,
                                version,
                                services.keySet().stream()
                                        .map(service -> service.name() + " version=" + service.version())
                                        .toList()));
    }

    /** Records the server's identity in {@code connection}. Throws {@link WireFormatException} for a refusal. */
    static void readReply(FramedConnection connection, WireReader reply) {
        String refusal = reply.readString();
        // The refusal of another release can end after its reason.
        if (refusal.isEmpty() || reply.hasRemaining()) {
            connection.setServerIdentity(new ServerIdentity(reply.readString(), reply.readString()));
        }
        if (!refusal.isEmpty()) {
            throw new WireFormatException(refusal);
        }
    }

    private static WireFormatException refuseHello(
            FramedConnection connection, ServerIdentity identity, String refusal) {
        sendReply(connection, identity, refusal);
        return new WireFormatException(refusal);
    }

    private static void sendReply(FramedConnection connection, ServerIdentity identity, String refusal) {
        var reply = new WireWriter();
        reply.writeString(refusal);
        reply.writeString(identity.name());
        reply.writeString(identity.advertisedAddress());
        connection.send(reply);
    }
}
