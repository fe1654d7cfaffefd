package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class NodeOptionsTest {
    @Test
    void listensOnLoopbackByDefault() {
        NodeOptions options = parseOptions("");
        options.validate();
        assertThat(options.getHttpUrl()).isEqualTo("http://127.0.0.1:7400");
        assertThat(options.getPeerListenAddress()).hasToString("127.0.0.1:7401");
    }

    @ParameterizedTest
    @CsvSource({
        "--listen-host=0.0.0.0 --advertise-host=localhost, --allow-plain-http",
        "--listen-host=0.0.0.0 --allow-plain-http, needs --advertise-host",
        "--https-key=key.pem, must be given together"
    })
    void namesTheMissingOption(String arguments, String expectedMessage) {
        assertThatThrownBy(parseOptions(arguments)::validate).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "--listen-host=[::1], [::1]:7401",
        "'--advertise-host=127.0.0.1\t', 127.0.0.1:7401",
        "--advertise-host=fe80::1%eth0, [fe80::1%eth0]:7401"
    })
    void normalizesHost(String arguments, String expectedAddress) {
        assertThat(parseOptions(arguments).getAdvertisedPeerAddress()).hasToString(expectedAddress);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a:7401", "10.0.0.1\t10.0.0.2", "https://a", "[[::1]]", "0.0.0.0", "::"})
    void refusesHostThatNoPeerCanDial(String host) {
        assertThatThrownBy(() -> parseOptions("--advertise-host=" + host).validate())
                .hasMessageContaining("--advertise-host");
    }

    @Test
    void identifiesTheHostByItsKernelUnlessAnIdIsGiven() throws IOException {
        assertThat(parseOptions("").getHostId())
                .isEqualTo(Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                        .getFirst());
        assertThat(parseOptions("--host-id=rack4-07").getHostId()).isEqualTo("rack4-07");
        assertThatThrownBy(parseOptions("--host-id=")::validate).hasMessageContaining("--host-id='' is blank");
    }

    private static NodeOptions parseOptions(String arguments) {
        return CommandLine.populateCommand(
                new NodeOptions(),
                ("--name=a --data-dir=data --secrets-dir=secrets --http-port=7400 " + arguments).split(" ", 0));
    }
}
