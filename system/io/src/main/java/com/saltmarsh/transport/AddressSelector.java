package com.saltmarsh.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Selects which of a name's IP addresses to dial. A Netty channel connects only once, so a plain socket probes them. */
final class AddressSelector {
    /** The connection attempt delay of RFC 8305. */
    private static final int PROBE_TIMEOUT_MILLIS = 250;

    private AddressSelector() {}

    /** Returns nothing if {@code address} does not resolve. Blocks. */
    static Optional<InetSocketAddress> selectAddress(Address address) {
        try {
            return Optional.of(
                    selectListeningAddress(List.of(InetAddress.getAllByName(address.host())), address.port()));
        } catch (UnknownHostException _) {
            return Optional.empty();
        }
    }

    /**
     * The order is random, so that a later dial can reach the addressee although another node listens on one of
     * {@code hosts}. The last host needs no probe, so a name with one address costs none.
     */
    static InetSocketAddress selectListeningAddress(List<InetAddress> hosts, int port) {
        List<InetSocketAddress> candidates = new ArrayList<>();
        hosts.forEach(host -> candidates.add(new InetSocketAddress(host, port)));
        Collections.shuffle(candidates);
        InetSocketAddress lastCandidate = candidates.removeLast();
        return candidates.stream()
                .filter(AddressSelector::isListening)
                .findFirst()
                .orElse(lastCandidate);
    }

    private static boolean isListening(InetSocketAddress address) {
        try (var socket = new Socket()) {
            socket.connect(address, PROBE_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
