package com.saltmarsh.node.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the decoder with Netty's. {@code -DfuzzCount=N} sets the number of inputs. */
class Http1DecoderTest {
    private static final int INPUT_COUNT = Integer.getInteger("fuzzCount", 20_000);
    private static final String REFUSAL = "refusal";

    /** Shared, so that the second decoding of an input finds the heads of the first. */
    private static final HeadCache HEAD_CACHE = new HeadCache();

    private static final String LINE = "POST /openrtb2/bid HTTP/1.1\r\nHost: a\r\n";
    private static final List<String> HEADERS = List.of(
            "Authorization: Bearer secret",
            "authorization:\tother \t",
            "Content-Type:application/json",
            "CONTENT-TYPE: ",
            "Content-Encoding: gzip",
            "Connection: close",
            "Connection: Upgrade , Keep-Alive",
            "Expect: 100-Continue",
            "X-Content-Length: 7",
            "User-Agent: caf\u00e9 (a; b)");
    private static final List<String> INSERTIONS = List.of(
            "\r",
            "\n",
            "\r\n",
            "\r\n\r\n",
            " ",
            "\t",
            "\0",
            "\13",
            "\177",
            "\205",
            "\240",
            ":",
            ",",
            ";",
            "=",
            "\"",
            "\\",
            "+",
            "-",
            "0",
            "1",
            "f",
            "x",
            "99999999999999999999",
            "Content-Length: 2\r\n",
            "Transfer-Encoding: chunked\r\n",
            "0\r\n\r\n",
            LINE);

    @Test
    void decodesValidRequestsAsNettyDoes() {
        var random = new Random(1);
        for (int index = 0; index < INPUT_COUNT; index++) {
            String input = createRequest(random) + createRequest(random);

            assertThat(decodeInParts(input, random))
                    .as(input)
                    .hasSize(4)
                    .doesNotContain(REFUSAL)
                    .isEqualTo(decodeWithNetty(input));
        }
    }

    @Test
    void decodesDamagedCopyOfCachedHeadAsWithoutTheCache() {
        var random = new Random(3);
        String head = LINE + "Authorization: Bearer secret\r\nContent-Length: 2\r\nExpect: 100-Continue\r\n\r\n";
        for (int position = 0; position < head.length(); position++) {
            for (String insertion : INSERTIONS) {
                for (int removedCount = 0; removedCount <= 1; removedCount++) {
                    String input = new StringBuilder(head).replace(position, position + removedCount, insertion) + "{}";
                    var cache = new HeadCache();
                    decodeInput(head + "{}", cache, () -> Integer.MAX_VALUE);

                    assertThat(cache.findHead(head.getBytes(ISO_8859_1), 0, head.length()))
                            .isNotNull();
                    assertThat(decodeInput(input, cache, () -> Integer.MAX_VALUE))
                            .as(input)
                            .isEqualTo(decodeInput(input, new HeadCache(), () -> 1 + random.nextInt(8)));
                }
            }
        }
    }

    /** The decoder may refuse what Netty tolerates, but whatever it accepts must have the same content and boundaries. */
    @Test
    void acceptsOfDamagedInputOnlyWhatNettyDecodesAlike() {
        var random = new Random(2);
        int refusalCount = 0;
        for (int index = 0; index < 5 * INPUT_COUNT; index++) {
            var text = new StringBuilder(createRequest(random) + createRequest(random));
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                int position = random.nextInt(text.length());
                text.replace(
                        position,
                        position + random.nextInt(3),
                        random.nextBoolean() ? selectFrom(INSERTIONS, random) : "");
            }
            String input = text.toString();
            List<String> events = decodeInParts(input, random);
            assertThat(events).as(input).isEqualTo(decodeInParts(input, random));
            List<String> expectedEvents = decodeWithNetty(input);
            if (events.remove(REFUSAL)) {
                refusalCount++;
                expectedEvents = expectedEvents.subList(0, Math.min(events.size(), expectedEvents.size()));
            } else {
                // Netty refuses some incomplete lines, which this decoder refuses at their end.
                expectedEvents.remove(REFUSAL);
            }
            assertThat(events).as(input).isEqualTo(expectedEvents);
        }
        assertThat(refusalCount).isBetween(INPUT_COUNT, 4 * INPUT_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 2\r\nTransfer-Encoding: chunked\r\n",
                "Transfer-Encoding: chunked\r\nContent-Length: 2\r\n",
                "Content-Length: 2\r\nContent-Length: 2\r\n",
                "Content-Length: +2\r\n",
                "Content-Length : 2\r\n",
                "Transfer-Encoding: gzip, chunked\r\n",
                "A: b\r\n folded\r\n",
                "A: b\nContent-Length: 2\r\n"
            })
    void refusesAmbiguousFraming(String headers) {
        assertThat(decodeInParts(LINE + headers + "\r\n", new Random(1))).containsExactly(REFUSAL);
    }

    @Test
    void refusesEndlessLines() {
        for (String input : List.of(
                "GET /" + "a".repeat(5000),
                LINE + "A: b\r\n".repeat(4000),
                LINE + "Transfer-Encoding: chunked\r\n\r\n1;" + "a".repeat(600),
                LINE + "Transfer-Encoding: chunked\r\n\r\n0\r\n" + "A: b\r\n".repeat(4000))) {
            assertThat(decodeInParts(input, new Random(1))).endsWith(REFUSAL);
        }
    }

    private static String createRequest(Random random) {
        boolean isHttp10 = random.nextInt(4) == 0;
        List<String> headers = new ArrayList<>(List.of("Host: a.example\r\n"));
        for (int count = random.nextInt(5); count > 0; count--) {
            headers.add(selectFrom(HEADERS, random) + "\r\n");
        }
        var body = new StringBuilder();
        if (!isHttp10 && random.nextInt(3) == 0) {
            headers.add(random.nextInt(headers.size() + 1), "Transfer-Encoding: Chunked\r\n");
            for (int count = random.nextInt(3); count > 0; count--) {
                int length = 1 + random.nextInt(20);
                String extension = selectFrom(List.of("", "", ";a", ";a=b;c=\"d\\\" e\""), random);
                body.append("%02x%s\r\n%s\r\n".formatted(length, extension, LINE.substring(LINE.length() - length)));
            }
            body.append(selectFrom(List.of("0\r\n\r\n", "0\r\nTrailer-Name: value\r\n\r\n"), random));
        } else if (random.nextInt(4) > 0) {
            body.append(LINE, 0, random.nextInt(LINE.length()));
            headers.add(random.nextInt(headers.size() + 1), "content-length: " + body.length() + "\r\n");
        }
        return selectFrom(List.of("POST /openrtb2/bid", "\r\nGET /readyz?a=%20", "HEAD http://a.example/"), random)
                + (isHttp10 ? " HTTP/1.0\r\n" : " HTTP/1.1\r\n")
                + String.join("", headers) + "\r\n" + body;
    }

    private static String selectFrom(List<String> values, Random random) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns each head, each complete body, and any refusal. */
    private static List<String> decodeInParts(String input, Random random) {
        int maxLength = 1 << random.nextInt(10);
        return decodeInput(input, HEAD_CACHE, () -> 1 + random.nextInt(maxLength));
    }

    private static List<String> decodeInput(String input, HeadCache cache, IntSupplier partLength) {
        List<String> events = new ArrayList<>();
        var body = new StringBuilder();
        var decoder = new Http1Decoder(
                new Http1Decoder.Listener() {
                    @Override
                    public void onHead(RequestHead head, Persistence persistence) {
                        events.add(head + " keepAlive=" + (persistence != Persistence.CLOSE));
                        body.setLength(0);
                    }

                    @Override
                    public void onContent(byte[] bytes, int offset, int length, boolean isLast) {
                        body.append(new String(bytes, offset, length, ISO_8859_1));
                        if (isLast) {
                            events.add("body=" + body);
                        }
                    }

                    @Override
                    public void onHttp2Preface(byte[] bytes, int offset, int length) {
                        throw new AssertionError("the input has no preface");
                    }
                },
                cache);
        byte[] bytes = input.getBytes(ISO_8859_1);
        try {
            for (int offset = 0; offset < bytes.length; ) {
                int length = Math.min(bytes.length - offset, partLength.getAsInt());
                decoder.decodeInput(bytes, offset, length, 0);
                offset += length;
            }
        } catch (RequestRefusal _) {
            events.add(REFUSAL);
        }
        return events;
    }

    private static List<String> decodeWithNetty(String input) {
        var channel = new EmbeddedChannel(new HttpRequestDecoder(new HttpDecoderConfig()));
        channel.writeInbound(Unpooled.wrappedBuffer(input.getBytes(ISO_8859_1)));
        List<String> events = new ArrayList<>();
        var body = new StringBuilder();
        for (Object message : channel.inboundMessages()) {
            if (((HttpObject) message).decoderResult().isFailure()) {
                events.add(REFUSAL);
            } else if (message instanceof HttpRequest request) {
                var head = new RequestHead(
                        request.method().name(),
                        request.uri(),
                        request.headers().get("Authorization"),
                        request.headers().get("Content-Type"),
                        request.headers().get("Content-Encoding"),
                        HttpUtil.getContentLength(request, 0L),
                        HttpUtil.is100ContinueExpected(request));
                events.add(head + " keepAlive=" + HttpUtil.isKeepAlive(request));
                body.setLength(0);
            } else {
                body.append(((HttpContent) message).content().toString(ISO_8859_1));
                if (message instanceof LastHttpContent) {
                    events.add("body=" + body);
                }
            }
        }
        channel.finishAndReleaseAll();
        return events;
    }
}
