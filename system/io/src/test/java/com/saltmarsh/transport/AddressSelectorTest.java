package com.saltmarsh.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AddressSelectorTest {
    private static final List<InetAddress> HOSTS = Stream.of("127.0.0.2", "127.0.0.3", "127.0.0.4")
            .map(InetAddress::ofLiteral)
            .toList();

    @Test
    void selectsEveryListeningAddressAndNoOther() throws Exception {
        try (var second = new java.net.ServerSocket(0, 100, HOSTS.get(1));
                var third = new java.net.ServerSocket(second.getLocalPort(), 100, HOSTS.get(2))) {
            Stream<InetSocketAddress> selected = Stream.generate(
                            () -> AddressSelector.selectListeningAddress(HOSTS, second.getLocalPort()))
                    .limit(60);

            assertThat(selected.map(InetSocketAddress::getAddress))
                    .containsOnly(second.getInetAddress(), third.getInetAddress());
        }
    }
}
