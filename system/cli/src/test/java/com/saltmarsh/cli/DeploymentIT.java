package com.saltmarsh.cli;

import static com.saltmarsh.cli.CommandRun.createCommand;
import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.saltmarsh.admin.ApiCaller;
import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.node.bidder.IncarnationFile;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenFile;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts one node of each role with HTTPS, by the commands of docs/deployment.md. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeploymentIT {
    private final Map<String, String> environment = new HashMap<>();
    private final List<Process> processes = new ArrayList<>();
    private final Map<String, Integer> portsByRole = new HashMap<>();
    private Path directory;
    private HttpClient client;

    @BeforeAll
    void startNodes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        createCertificate();
        int port = LoopbackPorts.reserveRange();
        environment.put("SALTMARSH_SECRETS_DIR", directory + "/secrets");
        environment.put("SALTMARSH_CA_CERTIFICATE", directory + "/https.pem");
        environment.put("SALTMARSH_WALLET_URL", "https://127.0.0.1:" + port);
        environment.put("SALTMARSH_WALLETS", "127.0.0.1:" + (port + 1));
        environment.put("SALTMARSH_REPLICAS", "127.0.0.1:" + (port + 2));
        String operatorOption = "--secrets-dir=" + directory + "/operator";
        runCommand("init", operatorOption).expectSuccess();
        Path nodeSecrets = PrivateFiles.createDirectory(directory.resolve("secrets"));
        for (String fileName : List.of("ca.pem", "node.pem", "node-key.pem")) {
            Files.copy(directory.resolve("operator").resolve(fileName), nodeSecrets.resolve(fileName));
        }
        environment.put(
                "SALTMARSH_ADMIN_TOKEN",
                Token.findSecret(new TokenFile(directory.resolve("operator")).readTokens(), Scope.ADMIN)
                        .orElseThrow());
        runCommand("wallet format", "--data-dir=" + directory + "/wallet", operatorOption)
                .expectSuccess();
        startNode("wallet", port, "--raft-port=" + (port + 2));
        startNode("gateway", port + 3, "--warm-up-ms=1 --deadline-ms=2000");
        startNode("bidder", port + 5, "--warm-up-ms=0 --count=1");
        portsByRole.keySet().forEach(role -> waitUntil(() -> getStatus(createRequest(role, "/readyz")) == 200));
    }

    @AfterAll
    void killNodes() {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().onExit().join();
        }
    }

    @Test
    void rotatesTokenWithoutRestartAndNeverExposesIt() throws IOException {
        runCommand("campaign create sale --advertiser acme --budget 5 --bid-cpm 1 --size 300x250 --markup x")
                .expectSuccess();
        String oldToken = addToken("exchange-1", "bid");
        String newToken = addToken("exchange-2", "bid");
        waitUntil(() -> sendBidRequest(newToken) == 200 && sendBidRequest(oldToken) == 200);
        List<String> secrets = List.of(
                oldToken,
                newToken,
                environment.get("SALTMARSH_ADMIN_TOKEN"),
                Files.readString(directory.resolve("wallet/recovery-secret")).strip());

        runCommand("token revoke exchange-1").expectSuccess();

        assertThat(sendBidRequest(oldToken)).isEqualTo(401);
        waitUntil(() -> sendBidRequest(newToken) == 200);
        for (String logName : List.of("wallet.log", "gateway.log", "bidder.log", "bidder/bidder-0.log")) {
            assertThat(directory.resolve(logName)).content().doesNotContain(secrets);
        }
        assertThat(ProcessHandle.current()
                        .descendants()
                        .map(ProcessHandle::info)
                        .toList()
                        .toString())
                .contains("--name=bidder-0")
                .doesNotContain(secrets);
    }

    @Test
    void loadBalancerReachesGatewayOverHttps() throws IOException {
        Path keyPair = Files.writeString(
                directory.resolve("haproxy.pem"),
                Files.readString(directory.resolve("https.pem"))
                        + Files.readString(directory.resolve("https-key.pem")));
        int port = LoopbackPorts.reserveRange();
        try (var _ = Haproxy.start(
                directory,
                Map.of(
                        "bind :7443",
                        "bind 127.0.0.1:" + port,
                        "/etc/haproxy/saltmarsh.pem",
                        keyPair.toString(),
                        "/etc/saltmarsh",
                        directory.toString(),
                        "g[12].example.net:7410",
                        "127.0.0.1:" + portsByRole.get("gateway")))) {
            waitUntil(() ->
                    getStatus(HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/readyz"))) == 200);
        }
    }

    @Test
    void showsReplicasThroughRaftPortWithoutToken() throws IOException {
        assertThat(runCommand("wallet status --token-file=absent").expectSuccess())
                .contains("leader");
    }

    @Test
    void refusesServerWithUntrustedCertificate() throws IOException {
        runCommand("node list").expectSuccess();
        assertThat(runCommand("node list", "--ca-certificate=" + directory + "/secrets/ca.pem")
                        .expectFailure())
                .contains("certific");
    }

    @Test
    void deniesOtherUsersAccessToSecretsAndData() throws IOException {
        for (String name : List.of(
                "secrets", "operator/tokens", "secrets/node-key.pem", "wallet", "wallet/recovery-secret", "gateway")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .as(name)
                    .endsWith("------");
        }
    }

    @Test
    void servesTheMetricsOfEveryAlertInTheRunbook() throws Exception {
        var samples = new StringBuilder();
        for (String role : portsByRole.keySet()) {
            samples.append(client.send(
                            createRequest(role, "/metrics")
                                    .header("Authorization", "Bearer " + environment.get("SALTMARSH_ADMIN_TOKEN"))
                                    .build(),
                            BodyHandlers.ofString())
                    .body());
        }

        AlertRules.assertMetricsServed(samples.toString());
        String droppedNames = new YAMLMapper()
                .readTree(new File("../../deploy/prometheus.yml"))
                .findValue("regex")
                .asText();
        assertThat(samples.toString()
                        .lines()
                        .map(line -> line.split("[ {]", 2)[0])
                        .filter(name -> name.matches(droppedNames))
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(HealthEndpoints.HEALTH_METRIC_NAMES);
        assertThat(samples)
                .containsPattern("saltmarsh_build_info\\{version=\"\\d")
                .containsPattern(
                        "saltmarsh_certificate_expiry_timestamp_seconds\\{certificate=\"https\"} [1-9]\\.\\d+E9");
        assertThat(Files.readAllLines(Path.of("../../docs/runbook.md")))
                .filteredOn(line -> line.startsWith("### Saltmarsh"))
                .map(line -> line.replace("### ", ""))
                .containsExactlyElementsOf(AlertRules.listFieldValues("alert"));
    }

    @Test
    void gatewayCompletesEveryStageOfItsWarmUp() {
        assertThat(directory.resolve("gateway.log"))
                .content()
                .contains("Warmed up")
                .doesNotContain("ERROR");
        assertThat(directory.resolve("gateway/warm-up.tmp")).doesNotExist();
    }

    @Test
    void restartedBidderHostReportsItsCrashedBidder() throws IOException {
        var incarnationFile = new IncarnationFile(directory.resolve("bidder/bidder-0"));
        assertThat(incarnationFile.findCrashedIncarnation()).isEmpty();
        processes.getLast().children().forEach(ProcessHandle::destroyForcibly);
        processes.getLast().onExit().join();

        startNode("bidder", portsByRole.get("bidder"), "--warm-up-ms=0 --count=1");

        waitUntil(() -> contentOf(directory.resolve("bidder.log").toFile()).contains("Reported crashedBidderCount=1"));
        waitUntil(() -> getStatus(createRequest("bidder", "/readyz")) == 200);
    }

    @Test
    void bidderDrainsWhenItsParentIsKilled() throws IOException {
        ProcessHandle child = processes.getLast().children().findFirst().orElseThrow();

        processes.getLast().destroyForcibly();

        try {
            waitUntil(() -> getStatus(createRequest("bidder", "/healthz")) == 0);
        } finally {
            child.destroyForcibly();
        }
        assertThat(directory.resolve("bidder/bidder-0.log")).content().contains("Drained");
        startNode("bidder", portsByRole.get("bidder"), "--warm-up-ms=0 --count=1");
        waitUntil(() -> getStatus(createRequest("bidder", "/readyz")) == 200);
    }

    @Test
    void restartedParentWaitsForBidderThatStillDrains() throws Exception {
        ProcessHandle child = processes.getLast().children().findFirst().orElseThrow();
        try {
            sendSignal(child, "STOP");
            processes.getLast().destroyForcibly().onExit().join();

            startNode("bidder", portsByRole.get("bidder"), "--warm-up-ms=0 --count=1");

            waitUntil(() ->
                    !processes.getLast().isAlive() || readLog("bidder.log").contains("Waiting"));
            assertThat(readLog("bidder.log")).contains("Waiting");
            sendSignal(child, "CONT");
            waitUntil(() -> processes.getLast().children().findAny().isPresent());
            waitUntil(() -> getStatus(createRequest("bidder", "/readyz")) == 200);
        } finally {
            child.destroyForcibly();
        }
    }

    @Test
    void bidderLogsNoLossOfParentThatDrainsIt() throws IOException {
        int logLength = readLog("bidder/bidder-0.log").length();

        processes.getLast().destroy();

        assertThat(processes.getLast().onExit().join().exitValue()).isZero();
        String drainLog = readLog("bidder/bidder-0.log").substring(logLength);
        startNode("bidder", portsByRole.get("bidder"), "--warm-up-ms=0 --count=1");
        waitUntil(() -> getStatus(createRequest("bidder", "/readyz")) == 200);
        assertThat(drainLog).contains("Drained").doesNotContain("The parent process has exited");
    }

    private static void sendSignal(ProcessHandle process, String signalName) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signalName, process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    private String readLog(String fileName) {
        return Uncheck.get(() -> Files.readString(directory.resolve(fileName)));
    }

    private void createCertificate() throws Exception {
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=test")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(directory.resolve("https.pem"), certificate.getCertificatePEM());
        Files.writeString(directory.resolve("https-key.pem"), certificate.getPrivateKeyPEM());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        client = HttpClient.newBuilder().sslContext(context).build();
    }

    private void startNode(String role, int port, String options) throws IOException {
        var builder = new ProcessBuilder(createCommand(
                "%1$s --name=%1$s --host-id=%1$s --http-port=%2$d %3$s".formatted(role, port, options),
                "--data-dir=" + directory.resolve(role),
                "--https-certificate=" + directory + "/https.pem",
                "--https-key=" + directory + "/https-key.pem"));
        builder.environment().putAll(environment);
        processes.add(builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve(role + ".log").toFile())
                .start());
        portsByRole.put(role, port);
    }

    private String addToken(String name, String scope) throws IOException {
        return runCommand("token add", name, "--scope", scope).expectSuccess().strip();
    }

    private int sendBidRequest(String token) {
        return getStatus(createRequest("gateway", "/openrtb2/bid")
                .header("Authorization", "Bearer " + token)
                .POST(BodyPublishers.ofString(ApiCaller.formatBidRequest("news.example", "0"))));
    }

    private HttpRequest.Builder createRequest(String role, String path) {
        return HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + portsByRole.get(role) + path));
    }

    /** Returns 0 if there is no response. */
    private int getStatus(HttpRequest.Builder request) {
        return client.sendAsync(request.build(), BodyHandlers.discarding())
                .handle((response, _) -> response == null ? 0 : response.statusCode())
                .join();
    }

    private CommandRun runCommand(String words, Object... arguments) throws IOException {
        return CommandRun.runProcess(
                environment, createCommand(words, arguments).toArray());
    }
}
