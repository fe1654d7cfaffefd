package com.saltmarsh.transport;

import com.saltmarsh.wire.VersionRange;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The first frame in each direction. The client sends a service name, its range of cluster versions and the {@link Addressee}.
 * The server replies with the reason for a refusal, or an empty string, then its {@link ServerIdentity}, and the newest version
 * that both support. After a refusal it delivers none of the client's frames.
 *
 * <p>These frames have no version of their own. A later release may only append to them.
 */
final class Handshake {
    /** Releases without cluster versions use no prefix, so both ends of such a connection report an unknown service. */
    static final String CLUSTER_PREFIX = "cluster/";

    private static final Addressee.Match[] MATCHES = Addressee.Match.values();

    private final String servicePrefix;
    private final Supplier<VersionRange> versions;

    /** Only ends with the same {@code servicePrefix} accept each other. */
    Handshake(String servicePrefix, Supplier<VersionRange> versions) {
        this.servicePrefix = servicePrefix;
        this.versions = versions;
    }

    boolean isIsolated() {
        return !servicePrefix.equals(CLUSTER_PREFIX);
    }

    WireWriter encodeHello(Service service, Addressee addressee) {
        VersionRange range = versions.get();
        var hello = new WireWriter();
        hello.writeString(servicePrefix + service.getName());
        hello.writeInt(range.oldest());
        hello.writeInt(range.newest());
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
        var entry = services.entrySet().stream()
                .filter(candidate ->
                        name.equals(servicePrefix + candidate.getKey().getName()))
                .findFirst()
                .orElseThrow(() -> refuseHello(
                        connection,
                        identity,
                        "the client requested service=%s, but the server has %s; the port is wrong, or the client's release is before 0.4.0"
                                .formatted(
                                        name,
                                        services.keySet().stream()
                                                .map(service -> servicePrefix + service.getName())
                                                .sorted()
                                                .toList())));
        var clientVersions = new VersionRange(hello.readInt(), hello.readInt());
        VersionRange serverVersions = versions.get();
        int version = serverVersions
                .findCommonVersion(clientVersions)
                .orElseThrow(() -> refuseHello(
                        connection,
                        identity,
                        "the client supports cluster versions %s, but the server accepts %s; install the release that the cluster runs"
                                .formatted(clientVersions, serverVersions)));
        var addressee = new Addressee(hello.readEnum(MATCHES), hello.readString(), hello.readString());
        if (!addressee.matchesServer(identity)) {
            throw refuseHello(
                    connection, identity, "the client dialed %s, but reached %s".formatted(addressee, identity));
        }
        connection.setService(entry.getKey());
        connection.setVersion(version);
        sendReply(connection, identity, "");
        return entry.getValue().get();
    }

    /** Records the server's identity and the version in {@code connection}. Throws {@link WireFormatException} for a refusal. */
    static void readReply(FramedConnection connection, WireReader reply) {
        String refusal = reply.readString();
        // The refusal of another release can end after its reason.
        if (refusal.isEmpty() || reply.hasRemaining()) {
            connection.setServerIdentity(new ServerIdentity(reply.readString(), reply.readString()));
        }
        if (!refusal.isEmpty()) {
            throw new WireFormatException(refusal);
        }
        connection.setVersion(reply.readInt());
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
        reply.writeInt(connection.getVersion());
        connection.send(reply);
    }
}
