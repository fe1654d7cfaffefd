package com.saltmarsh.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.saltmarsh.transport.Address;
import com.saltmarsh.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** A replica's identity in the group is the text of its Raft address, {@code host:port}. */
final class RaftAddresses {
    private RaftAddresses() {}

    static String normalize(String address) {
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
