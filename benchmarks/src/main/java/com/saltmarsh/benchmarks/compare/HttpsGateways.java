package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.cluster.ClusterManifest;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.load.LoadTarget;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Gives HTTPS to the gateways of a local cluster, which starts them with plain HTTP. */
final class HttpsGateways {
    private HttpsGateways() {}

    static LoadTarget restartWithTls(ClusterManifest manifest, ProcessGroup processes)
            throws IOException, InterruptedException {
        X509Bundle certificate = createCertificate();
        Path chainFile = Files.writeString(processes.directory.resolve("https.pem"), certificate.getCertificatePEM());
        Path keyFile = Files.writeString(processes.directory.resolve("https.key"), certificate.getPrivateKeyPEM());
        List<String> urls = new ArrayList<>();
        for (ClusterNode node : manifest.getNodes(NodeRole.GATEWAY)) {
            processes.stopProcess(node.findProcess().orElseThrow());
            List<String> command = new ArrayList<>(node.command());
            command.addAll(List.of("--https-certificate=" + chainFile, "--https-key=" + keyFile));
            processes.startProcess(NodeRole.GATEWAY.getLabel(), command);
            urls.add(node.httpUrl().replace("http:", "https:"));
        }
        for (String url : urls) {
            var probe =
                    new ProcessBuilder("curl", "--fail", "--silent", "--cacert", chainFile.toString(), url + "/readyz");
            processes.waitUntil(url + " is ready", () -> probe.start().waitFor() == 0);
        }
        return LoadTarget.forUrls(urls, manifest.bidToken(), List.of(), "").withCaCertificate(chainFile);
    }

    private static X509Bundle createCertificate() throws IOException {
        try {
            return new CertificateBuilder()
                    .subject("CN=benchmark")
                    .addSanIpAddress(InetAddress.getLoopbackAddress())
                    .setIsCertificateAuthority(true)
                    .buildSelfSigned();
        } catch (Exception exception) {
            throw new IOException("cannot create a certificate", exception);
        }
    }
}
