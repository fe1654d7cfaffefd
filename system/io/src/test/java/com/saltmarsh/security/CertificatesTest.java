package com.saltmarsh.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificatesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"node.pem, -3, expired at", "node.pem, 1, is not valid until", "ca.pem, -3, expired at"})
    void refusesACertificateOutsideItsValidity(String fileName, int startDay, String expectedMessage) throws Exception {
        SecretsDirectory.initialize(directory);
        X509Bundle bundle = createBundle(Algorithm.ecp256, startDay);
        Path file = Files.writeString(directory.resolve(fileName), bundle.getCertificatePEM());
        Path keyFile = Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM());

        assertThatThrownBy(() -> ClusterTls.load(directory)).hasMessageContaining(file + " " + expectedMessage);
        assertThatThrownBy(() -> Certificates.createHttpsContext(file, keyFile, false))
                .hasMessageContaining(file + " " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"node-key.pem, does not match certificate", "ca.pem, is not signed by"})
    void refusesAFileOfAnotherCluster(String fileName, String expectedMessage, @TempDir Path otherDirectory)
            throws Exception {
        SecretsDirectory.initialize(directory);
        SecretsDirectory.initialize(otherDirectory);
        Files.copy(otherDirectory.resolve(fileName), directory.resolve(fileName), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> ClusterTls.load(directory)).hasMessageContainingAll(fileName, expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"ecp256, ecp256", "rsa2048, rsa2048", "ecp384, rsa2048"})
    void acceptsOnlyTheKeyOfTheHttpsCertificate(Algorithm algorithm, Algorithm otherAlgorithm) throws Exception {
        X509Bundle bundle = createBundle(algorithm, -1);
        Path file = Files.writeString(directory.resolve("https.pem"), bundle.getCertificatePEM());
        Path keyFile = Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM());
        assertThat(Certificates.createHttpsContext(file, keyFile, false).isServer())
                .isTrue();

        Files.writeString(keyFile, createBundle(otherAlgorithm, -1).getPrivateKeyPEM());
        assertThatThrownBy(() -> Certificates.createHttpsContext(file, keyFile, false))
                .hasMessage("key %s does not match certificate %s", keyFile, file);
    }

    @ParameterizedTest
    @CsvSource({"ed25519, TLSv1.2", "ed25519, TLSv1.3", "ecp256, TLSv1.2", "rsa2048, TLSv1.2"})
    void completesHttpsHandshake(Algorithm algorithm, String protocol) throws Exception {
        X509Bundle bundle = createBundle(algorithm, -1);
        Path file = Files.writeString(directory.resolve("https.pem"), bundle.getCertificatePEM());
        Path keyFile = Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM());
        var binding =
                new HttpBinding(new Address("127.0.0.1", 0), Certificates.createHttpsContext(file, keyFile, false));
        SSLContext client = SSLContext.getInstance(protocol);
        client.init(null, new TrustManager[] {bundle.toTrustManager()}, null);
        EventLoop loop = EventLoops.createLoop("https-test");

        try (var server = binding.listen(loop, _ -> {});
                var socket = (SSLSocket) client.getSocketFactory().createSocket("127.0.0.1", server.getPort())) {
            socket.startHandshake();

            assertThat(socket.getSession().getProtocol()).isEqualTo(protocol);
        } finally {
            loop.shutdownGracefully();
        }
    }

    /** Returns a certificate that is valid for two days from {@code startDay}, which counts from now. */
    private static X509Bundle createBundle(Algorithm algorithm, int startDay) throws Exception {
        Instant notBefore = Instant.now().plus(Duration.ofDays(startDay));
        return new CertificateBuilder()
                .algorithm(algorithm)
                .subject("CN=test")
                .notBefore(notBefore)
                .notAfter(notBefore.plus(Duration.ofDays(2)))
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }
}
