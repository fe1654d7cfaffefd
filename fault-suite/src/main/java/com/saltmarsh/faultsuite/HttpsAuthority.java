package com.saltmarsh.faultsuite;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** Issues the HTTPS certificate that all nodes of a scenario share. */
final class HttpsAuthority {
    private final Path directory;
    private final List<Node> nodes;
    private final X509Bundle authority;

    /** Writes the first certificate, and makes this JVM's clients trust the authority. */
    HttpsAuthority(Path directory, List<Node> nodes) throws Exception {
        this.directory = Files.createDirectories(directory);
        this.nodes = nodes;
        authority = new CertificateBuilder()
                .subject("CN=fault suite")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(getAuthorityFile(), authority.getCertificatePEM());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
        SSLContext.setDefault(context);
        var _ = replaceCertificate();
    }

    Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    List<String> listNodeOptions() {
        return List.of(
                "--https-certificate=" + directory.resolve("https.pem"), "--https-key=" + directory.resolve("key.pem"));
    }

    /** Overwrites both files in place, one after the other, as a simple renewal script does. */
    X509Certificate replaceCertificate() throws Exception {
        var builder = new CertificateBuilder().subject("CN=node");
        nodes.forEach(node -> builder.addSanIpAddress(node.host()));
        X509Bundle bundle = builder.buildIssuedBy(authority);
        Files.writeString(directory.resolve("https.pem"), bundle.getCertificatePEM());
        Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM());
        return bundle.getCertificate();
    }
}
