package com.saltmarsh.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import com.saltmarsh.transport.Address;
import com.saltmarsh.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** A replica's identity in the group is the text of its Raft address, {@code host:port}. */
public final class RaftAddresses {
    private static final Pattern BRACKETED_HOST = Pattern.compile("\\[.*]");
    private static final char ESCAPED_COLON = ';';

    private RaftAddresses() {}

    public static String normalize(String address) {
        return Address.parse(address.toLowerCase(Locale.ROOT)).toString();
    }

    static List<String> normalizeAll(Collection<String> addresses) {
        List<String> normalized =
                addresses.stream().map(RaftAddresses::normalize).toList();
        if (Set.copyOf(normalized).size() != normalized.size()) {
            throw new IllegalArgumentException("replicas=%s contains a duplicate address".formatted(addresses));
        }
        return normalized;
    }

    static PeerId toPeerId(String address) {
        Address parsed = Address.parse(address);
        return new PeerId(parsed.host().contains(":") ? "[" + parsed.host() + "]" : parsed.host(), parsed.port());
    }

    /**
     * Replaces the colons of an IPv6 host in {@code remote://HOST:PORT/READER}, because JRaft 1.4.1 splits that URI at
     * its first colon (fixed in sofa-jraft pull request 1291). {@link #fromEndpoint} restores them.
     */
    static String escapeSnapshotUri(String uri) {
        return BRACKETED_HOST.matcher(uri).replaceFirst(host -> host.group().replace(':', ESCAPED_COLON));
    }

    static String fromEndpoint(Endpoint endpoint) {
        return endpoint.toString().replace(ESCAPED_COLON, ':');
    }

    static Configuration toConfiguration(Collection<String> addresses) {
        return new Configuration(addresses.stream().map(RaftAddresses::toPeerId).toList());
    }

    static List<String> fromPeerIds(Collection<PeerId> peerIds) {
        return peerIds.stream()
                .map(peerId -> peerId.getEndpoint().toString())
                .sorted()
                .toList();
    }

    static void writeAll(List<String> addresses, WireWriter writer) {
        writer.writeList(addresses, (address, output) -> output.writeString(address));
    }
}
