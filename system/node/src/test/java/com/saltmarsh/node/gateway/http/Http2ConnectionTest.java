package com.saltmarsh.node.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.load.ConnectionOptions;
import com.saltmarsh.load.LoadGenerator;
import com.saltmarsh.load.LoadOptions;
import com.saltmarsh.load.LoadSummary;
import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.security.Certificates;
import com.saltmarsh.security.Scope;
import com.saltmarsh.security.Token;
import com.saltmarsh.security.TokenStore;
import com.saltmarsh.socket.TcpListener;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP/2 with the JDK's client over TLS, with single frames over TCP, and with the load generator. */
class Http2ConnectionTest {
    private static final int DATA = 0;
    private static final int HEADERS = 1;
    private static final int RST_STREAM = 3;
    private static final int SETTINGS = 4;
    private static final int PING = 6;
    private static final int GOAWAY = 7;
    private static final int WINDOW_UPDATE = 8;
    private static final int CONTINUATION = 9;
    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;

    /** In HPACK: POST, http, a literal authority and path, and a literal authorization. */
    private static final String BID_HEADERS = "\203\206\1\1a\4\15/openrtb2/bid\17\10\15Bearer secret";

    /** The setting of an initial stream window of 0. */
    private static final String ZERO_WINDOW = "\0\4\0\0\0\0";

    /** In HPACK: status 204. */
    private static final String NO_CONTENT = "\211";

    @TempDir
    Path directory;

    private final EventLoop loop = EventLoops.createLoop("test");
    private final BlockingQueue<BidExchange> heldExchanges = new LinkedBlockingQueue<>();
    private final BidServer server = new BidServer(
            loop,
            new TokenStore(List.of(new Token("a", Scope.BID, "secret"))),
            new HealthEndpoints(new PrometheusRegistry(), () -> true),
            BidServer.Timeouts.of(Duration.ofSeconds(2)),
            this::answerRequest);
    private TcpListener plainPort;
    private String httpsUrl;
    private Path certificateFile;
    private HttpClient client;
    private Socket socket;

    private record Frame(int streamId, String payload) {}

    @BeforeEach
    void startServer() throws Exception {
        X509Bundle certificate = new CertificateBuilder()
                .subject("CN=test")
                .addSanIpAddress(InetAddress.getLoopbackAddress())
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        certificateFile = Files.writeString(directory.resolve("chain.pem"), certificate.getCertificatePEM());
        Path keyFile = Files.writeString(directory.resolve("key.pem"), certificate.getPrivateKeyPEM());
        var address = new Address("127.0.0.1", 0);
        var binding = new HttpBinding(address, Certificates.createHttpsContext(certificateFile, keyFile, true));
        httpsUrl = "https://127.0.0.1:" + server.listen(binding).getPort();
        plainPort = server.listen(new HttpBinding(address, null));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
        client = HttpClient.newBuilder().sslContext(context).build();
        socket = new Socket(InetAddress.getLoopbackAddress(), plainPort.getPort());
        writePreface();
    }

    private void writePreface() throws IOException {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1));
        writeFrame(SETTINGS, 0, 0, "");
    }

    @AfterEach
    void stopServer() throws IOException {
        client.shutdownNow();
        socket.close();
        loop.shutdownGracefully();
    }

    @Test
    void answersStreamsIndependentlyAndBeyondFlowControlWindow() throws Exception {
        HttpResponse<String> readiness = client.send(
                HttpRequest.newBuilder(URI.create(httpsUrl + "/readyz")).build(), BodyHandlers.ofString());
        var heldResponse = sendBidRequest("secret", "echo-hold");
        List<String> bodies = IntStream.range(0, 50)
                .mapToObj(index -> "echo" + index + "x".repeat(200_000))
                .toList();

        for (String body : bodies) {
            assertThat(sendBidRequest("secret", body).get(30, SECONDS).body()).isEqualTo(body);
        }

        assertThat(readiness.version()).isEqualTo(HttpClient.Version.HTTP_2);
        assertThat(readiness.body()).isEqualTo("ready\n");
        assertThat(readiness.headers().firstValue("Date").orElseThrow()).endsWith(" GMT");
        assertThat(heldResponse).isNotDone();
        releaseExchange();
        assertThat(heldResponse.get(30, SECONDS).headers().firstValue("X-No-Bid-Reason"))
                .contains("budget");
    }

    @Test
    void namesCauseOfRefusal() throws Exception {
        HttpResponse<String> unauthorized = sendBidRequest("wrong", "echo").get(30, SECONDS);
        HttpResponse<String> tooLarge = sendBidRequest("secret", "x".repeat(BidServer.MAX_BODY_BYTES + 1))
                .get(30, SECONDS);

        assertThat(unauthorized.statusCode()).isEqualTo(401);
        assertThat(unauthorized.headers().firstValue("X-Error").orElseThrow()).contains("bid token");
        assertThat(tooLarge.statusCode()).isEqualTo(413);
    }

    @Test
    void answersStalledBodyAtDeadlineAndThenResetsItsStream() throws Exception {
        writeFrame(HEADERS, END_HEADERS, 1, BID_HEADERS);
        writeFrame(DATA, 0, 1, "ec");

        assertThat(readFrame(HEADERS).payload()).startsWith(NO_CONTENT).contains("timeout");
        assertThat(readFrame(RST_STREAM)).isEqualTo(new Frame(1, "\0\0\0\0"));
    }

    @Test
    void freesStreamsThatAreRefusedWhileTheyAwaitContinue() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(httpsUrl + BidServer.BID_PATH))
                .expectContinue(true)
                .POST(BodyPublishers.ofString("echo"))
                .build();
        assertThat(client.sendAsync(request, BodyHandlers.discarding())
                        .get(30, SECONDS)
                        .statusCode())
                .isEqualTo(401);

        for (int streamId = 1; streamId < 600; streamId += 2) {
            writeFrame(
                    HEADERS,
                    END_HEADERS,
                    streamId,
                    BID_HEADERS.replace("secret", "absent") + "\0\6expect\014100-continue");
            assertThat(readFrame(HEADERS).streamId()).isEqualTo(streamId);
        }
    }

    @Test
    void keepsConnectionAfterManyResets() throws Exception {
        for (int streamId = 1; streamId < 2000; streamId += 2) {
            writeRequest(streamId, streamId % 4 == 1 ? "echo-hold" : "ec", streamId % 4 == 1);
            writeFrame(RST_STREAM, 0, streamId, "\0\0\0\10");
        }
        writeRequest(2001, "echo", true);
        for (int count = 0; count < 500; count++) {
            releaseExchange();
        }

        assertThat(readFrame(DATA)).isEqualTo(new Frame(2001, "echo"));
    }

    @Test
    void refusesStreamsAboveLimit() throws Exception {
        int firstRefusedId = 2 * BidServer.MAX_REQUESTS_PER_CONNECTION + 1;
        for (int streamId = 1; streamId <= firstRefusedId; streamId += 2) {
            writeRequest(streamId, "echo-hold", true);
        }

        assertThat(readFrame(RST_STREAM).streamId()).isEqualTo(firstRefusedId);
        releaseExchange();
        assertThat(readFrame(HEADERS).streamId()).isOne();
        writeRequest(firstRefusedId + 2, "echo", true);
        assertThat(readFrame(DATA).payload()).isEqualTo("echo");
    }

    @Test
    void drainAnnouncesEndAndDeliversResponsesInFlight() throws Exception {
        server.disableKeepAlive();
        writeRequest(1, "echo-hold", true);
        assertThat(readFrame(GOAWAY).payload()).isEqualTo("\177\377\377\377\0\0\0\0");
        writeRequest(3, "echo", true);
        assertThat(readFrame(DATA).streamId()).isEqualTo(3);
        var drain = new FutureTask<>(() -> {
            server.endConnections(Duration.ofMinutes(1));
            return true;
        });
        Thread.ofPlatform().start(drain);

        assertThat(readFrame(GOAWAY).payload()).isEqualTo("\0\0\0\3\0\0\0\0");
        writeRequest(5, "echo-hold", true);
        writeFrame(PING, 0, 0, "12345678");
        assertThat(readFrame(PING).payload()).isEqualTo("12345678");
        assertThat(findNoBidReason(1)).isNull();
        releaseExchange();

        assertThat(readFrame(HEADERS).streamId()).isEqualTo(1);
        socket.getInputStream().readAllBytes();
        drain.get(30, SECONDS);
        assertThat(heldExchanges).isEmpty();
    }

    @Test
    void endsConnectionAfterProtocolError() throws Exception {
        writeFrame(HEADERS, END_HEADERS, 1, "\377\377\377\377");

        assertThat(readFrame(GOAWAY).payload().charAt(7)).isNotEqualTo('\0');
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    /** The header is a name and a value length, which HPACK encodes without compression. */
    @ParameterizedTest
    @CsvSource({"connection, 200", "Upper-Case, 200", "cookie, 30000"})
    void refusesOnlyTheStreamsWithAnInvalidHeader(String name, int valueLength) throws Exception {
        int lengthRest = valueLength - 127;
        String headers = BID_HEADERS + "\0" + (char) name.length() + name
                + "\177%c%c%c".formatted(128 | (lengthRest & 127), 128 | ((lengthRest >> 7) & 127), lengthRest >> 14)
                + "a".repeat(valueLength);
        for (int streamId = 1; streamId < 600; streamId += 2) {
            writeFrame(HEADERS, 0, streamId, headers.substring(0, headers.length() / 2));
            writeFrame(CONTINUATION, END_HEADERS, streamId, headers.substring(headers.length() / 2));
            writeFrame(DATA, END_STREAM, streamId, "echo");
        }
        writeRequest(601, "echo", true);

        assertThat(readFrame(DATA)).isEqualTo(new Frame(601, "echo"));
    }

    @Test
    void deliversChargedResponseBeforeConnectionErrorAndAcceptsNoFurtherBid() throws Exception {
        writeFrame(SETTINGS, 0, 0, ZERO_WINDOW);
        writeRequest(1, "echo", true);
        writeRequest(3, "echo-hold", true);
        writeFrame(HEADERS, END_HEADERS, 5, "\377\377\377\377");

        assertThat(readFrame(DATA)).isEqualTo(new Frame(1, "echo"));
        assertThat(findNoBidReason(1)).isEqualTo(NoBidReason.UNAVAILABLE);
        releaseExchange();
        assertThat(readFrame(HEADERS).streamId()).isEqualTo(3);
        assertThat(readFrame(GOAWAY).payload().charAt(7)).isNotEqualTo('\0');
    }

    @Test
    void countsResponsesBehindTheWindowUntilItOpens() throws Exception {
        writeFrame(SETTINGS, 0, 0, ZERO_WINDOW);
        writeRequest(1, "echo-hold", true);
        writeRequest(3, "echo", true);
        readFrame(HEADERS);
        assertThat(findNoBidReason(UnsentResponses.MAX_CONNECTION_BYTES)).isEqualTo(NoBidReason.OVERLOAD);

        writeFrame(WINDOW_UPDATE, 0, 3, "\0\0\0\4");
        writeRequest(5, "other", true);
        readFrame(HEADERS);
        assertThat(findNoBidReason(UnsentResponses.MAX_CONNECTION_BYTES)).isNull();
    }

    @Test
    void acceptsNoBidAfterTlsHalfCloseAndDeliversEarlierOnes() throws Exception {
        socket.close();
        int port = URI.create(httpsUrl).getPort();
        var tcpSocket = new Socket(InetAddress.getLoopbackAddress(), port) {
            @Override
            public void shutdownOutput() {} // Only the alert ends the input.
        };
        socket = client.sslContext().getSocketFactory().createSocket(tcpSocket, "127.0.0.1", port, true);
        writePreface();
        writeRequest(1, "echo-hold", true);
        writeRequest(3, "echo", true);
        socket.shutdownOutput();

        assertThat(readFrame(DATA)).isEqualTo(new Frame(3, "echo"));
        socket.getInputStream().readAllBytes();
        assertThat(findNoBidReason(1)).isEqualTo(NoBidReason.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void generatorGetsEveryAnswer(boolean usesTls) throws Exception {
        String url = usesTls ? httpsUrl : "http://127.0.0.1:" + plainPort.getPort();
        LoadTarget target =
                LoadTarget.forUrls(List.of(url), "secret", List.of(), "").withCaCertificate(certificateFile);
        LoadOptions options = LoadOptions.DEFAULTS.withConnections(
                new ConnectionOptions(1, 1, ConnectionOptions.Reuse.LIFO, /* usesHttp2= */ true));

        LoadSummary summary = new LoadGenerator(
                        new Workload(WorkloadSpec.createZipf(1, 200, 500, 1)), target, options, _ -> {})
                .runLoad(null);

        assertThat(summary.outcomeCounts()).containsEntry("no-match", 500L);
    }

    private void answerRequest(byte[] body, BidExchange exchange) {
        String text = new String(body, ISO_8859_1);
        if (text.equals("echo-hold")) {
            heldExchanges.add(exchange);
        } else if (text.startsWith("echo")) {
            exchange.sendBidResponse(body, body.length);
        } else {
            exchange.sendNoBid(NoBidReason.NO_MATCH);
        }
    }

    private NoBidReason findNoBidReason(int responseBytes) throws Exception {
        return loop.submit(() -> heldExchanges.element().findNoBidReason(responseBytes))
                .get();
    }

    private void releaseExchange() throws InterruptedException {
        BidExchange exchange = heldExchanges.poll(30, SECONDS);
        loop.submit(() -> exchange.sendNoBid(NoBidReason.BUDGET)).sync();
    }

    private CompletableFuture<HttpResponse<String>> sendBidRequest(String token, String body) {
        return client.sendAsync(
                HttpRequest.newBuilder(URI.create(httpsUrl + BidServer.BID_PATH))
                        .header("Authorization", "Bearer " + token)
                        .POST(BodyPublishers.ofString(body))
                        .build(),
                BodyHandlers.ofString());
    }

    private void writeRequest(int streamId, String body, boolean isComplete) throws IOException {
        writeFrame(HEADERS, END_HEADERS, streamId, BID_HEADERS);
        writeFrame(DATA, isComplete ? END_STREAM : 0, streamId, body);
    }

    private void writeFrame(int type, int flags, int streamId, String payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(9 + payload.length())
                        .putInt(payload.length() << 8 | type)
                        .put((byte) flags)
                        .putInt(streamId)
                        .put(payload.getBytes(ISO_8859_1))
                        .array());
    }

    /** Skips the frames of other types. */
    private Frame readFrame(int expectedType) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        while (true) {
            int lengthAndType = input.readInt();
            input.skipNBytes(1);
            var frame = new Frame(input.readInt(), new String(input.readNBytes(lengthAndType >>> 8), ISO_8859_1));
            if ((lengthAndType & 0xff) == expectedType) {
                return frame;
            }
        }
    }
}
