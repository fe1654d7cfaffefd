package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.TestCluster.waitUntil;

import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.security.CertificateRotation;
import com.saltmarsh.security.CertificateWatcher;
import com.saltmarsh.security.SecretsDirectory;
import java.io.IOException;
import java.security.cert.Certificate;
import java.util.Objects;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Replaces the HTTPS certificate and the cluster's certificate of running nodes. */
final class CertificateScenario {
    private CertificateScenario() {}

    static void rotateCertificates(FaultInjector injector) throws Exception {
        TestCluster cluster = injector.cluster;
        Certificate certificate =
                Objects.requireNonNull(cluster.findHttpsAuthority()).replaceCertificate();
        for (Node node : cluster.getNodes()) {
            waitUntil(
                    node.name() + " presents the new HTTPS certificate",
                    () -> fetchCertificate(node).equals(certificate));
        }

        var rotation = new CertificateRotation(cluster.getSecretsDirectory());
        rotation.prepareCertificate();
        waitUntilLoaded(cluster);
        rotation.activateCertificate();
        waitUntilLoaded(cluster);
        rotation.retireCertificate();
        waitUntilLoaded(cluster);

        // A restarted node knows only the new authority, and needs new connections in both directions.
        for (NodeRole role : NodeRole.values()) {
            injector.restartGracefully(cluster.getNodes(role).getFirst());
        }
    }

    private static void waitUntilLoaded(TestCluster cluster) throws Exception {
        String checksum = CertificateWatcher.computeChecksum(
                SecretsDirectory.listCertificateFiles(cluster.getSecretsDirectory()));
        for (Node node : cluster.getNodes()) {
            waitUntil(
                    node.name() + " has loaded checksum=" + checksum,
                    () -> cluster.readLog(node).contains("checksum=" + checksum));
        }
    }

    private static Certificate fetchCertificate(Node node) throws IOException {
        try (var socket = (SSLSocket) SSLSocketFactory.getDefault().createSocket(node.host(), node.httpPort())) {
            socket.startHandshake();
            Certificate certificate = socket.getSession().getPeerCertificates()[0];
            // A resumed session would show the previous certificate.
            socket.getSession().invalidate();
            return certificate;
        }
    }
}
