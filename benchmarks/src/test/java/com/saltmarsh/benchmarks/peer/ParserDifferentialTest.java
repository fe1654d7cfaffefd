package com.saltmarsh.benchmarks.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InPlaceCursor;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.openrtb.JsonCursor;
import com.saltmarsh.openrtb.Spans;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Parses mutated requests with the product's cursor and with Jackson. {@code -DbodyCount} sets the length of a run. */
class ParserDifferentialTest {
    private static final String SEED_BODY = """
            {"id":"r","tmax":120,"test":0,"cur":["USD"],"wseat":["a"],"bcat":["IAB1"],"badv":["a.example"],"cattax":1,
             "imp":[{"id":"1","bidfloor":0.5,"bidfloorcur":"USD","secure":1,"qty":{"multiplier":1.0},
             "ext":{"billing_id":[1,"2"]},
             "banner":{"w":300,"h":250,"format":[{"w":1,"h":2}],"battr":[1,2],"api":3,"ext":{"a":[{},[],-1e5,null]}},
             "video":{"mimes":["video\\/mp4"],"protocols":[2],"rqddurs":[15],"podid":"p","skip":true,
             "mincpmpersec":"0.1","durfloors":[{"mindur":1,"bidfloor":2}]},
             "pmp":{"private_auction":1,"deals":[{"id":"d","at":3,"bidfloor":1.25,"wadomain":["b.example"]}]}}],
             "site":{"domain":"c.example","page":"https://c.example/"},
             "regs":{"coppa":0,"ext":{"gdpr":1,"gpc":"0","dsa":{"dsarequired":1}}},
             "device":{"ua":"Mozilla/5.0 \\"x\\"","geo":{"country":"USA"},"devicetype":2,"ext":{"atts":3}},
             "user":{"data":[{"segment":[{"id":"s"}]}]}}""";
    private static final List<MatchResult> TOKENS = Pattern.compile("\"([^\"\\\\]|\\\\.)*\"|[-\\w.]+|\\[[^\\[\\]{]*]")
            .matcher(SEED_BODY)
            .results()
            .toList();
    private static final List<String> FRAGMENTS = List.of(
            ("null true false [] {} [ ] { } , : \" \\ \\n \\\" \\\\ \\u0069 \\u00e9 \\u20AC \\ud83d \\ude00 \\u12 é € 😀 "
                            + "0 - + . e E 1 9 id \t \n \r \u007f")
                    .split(" "));

    /** {@link java.math.BigDecimal} has a 32-bit exponent, and the product's cursor has no limit. */
    private static final Pattern LARGE_EXPONENT = Pattern.compile("[eE][-+]?\\d{10}");

    private final SplittableRandom random = new SplittableRandom(1);

    /** A parser that records every value that its cursor returns. */
    private static final class RecordingParser implements InvocationHandler {
        private final JsonCursor cursor;
        private final BidRequestParser parser;
        private final List<Object> values = new ArrayList<>();

        RecordingParser(JsonCursor cursor) {
            this.cursor = cursor;
            parser = new BidRequestParser((JsonCursor)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {JsonCursor.class}, this));
        }

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            try {
                Object result = method.invoke(cursor, arguments);
                if (method.getName().equals("readString")) {
                    values.add(Spans.decodeString(cursor.getText(), (Long) result));
                } else if (!method.getName().equals("getText")) {
                    values.add(result);
                }
                return result;
            } catch (InvocationTargetException exception) {
                throw exception.getCause();
            }
        }

        /** Returns the error, or an empty string if {@code body} is accepted. */
        String parseBody(byte[] body) {
            values.clear();
            try {
                BidRequest request = parser.parse(body, 0, body.length);
                values.add(request.id());
                return "";
            } catch (InvalidRequestException exception) {
                return exception.getMessage();
            }
        }
    }

    @Test
    void agreesWithJacksonOnValuesAndErrors() {
        var product = new RecordingParser(new InPlaceCursor());
        var oracle = new RecordingParser(new JacksonCursor());
        int bodyCount = Integer.getInteger("bodyCount", 40_000);
        int acceptedCount = 0;
        for (int index = 0; index < bodyCount; index++) {
            byte[] body = drawBody();
            String description = new String(body, ISO_8859_1);
            String error = product.parseBody(body);
            String expectedError = oracle.parseBody(body);
            if (error.contains("invalid UTF-8")) {
                // Jackson decodes some invalid sequences, so the JDK is the oracle for these.
                assertThat(new String(body, UTF_8).getBytes(UTF_8))
                        .as("%s", description)
                        .isNotEqualTo(body);
            } else if (expectedError.matches(".*surrogate.* in field name.*")) {
                // RFC 8259 allows the escape of an unpaired surrogate, which Jackson refuses only in a name.
                assertThat(description).containsIgnoringCase("\\ud");
            } else if (expectedError.contains("malformed JSON") || error.contains("malformed JSON")) {
                assertThat(List.of(error, expectedError)).as("%s", description).doesNotContain("");
            } else if (!LARGE_EXPONENT.matcher(description).find()) {
                assertThat(error).as("%s", description).isEqualTo(expectedError);
                if (error.isEmpty()) {
                    assertThat(product.values).as("%s", description).isEqualTo(oracle.values);
                    acceptedCount++;
                }
            }
        }
        assertThat(acceptedCount).isBetween(bodyCount / 10, bodyCount * 9 / 10);
    }

    private byte[] drawBody() {
        MatchResult token = TOKENS.get(random.nextInt(TOKENS.size()));
        var json = new StringBuilder(SEED_BODY).replace(token.start(), token.end(), drawValue(token.group()));
        if (random.nextInt(4) == 0) {
            int start = random.nextInt(json.length() + 1);
            json.replace(start, start + random.nextInt(3), drawFragments());
        }
        byte[] body = ((random.nextInt(50) == 0 ? "\uFEFF" : "") + json).getBytes(UTF_8);
        if (random.nextInt(6) == 0) {
            body[random.nextInt(body.length)] = (byte) random.nextInt(256);
        }
        return random.nextInt(20) == 0 ? Arrays.copyOf(body, random.nextInt(body.length)) : body;
    }

    private String drawValue(String original) {
        int depth = random.nextInt(58, 66);
        return switch (random.nextInt(8)) {
            case 0 -> drawNumber();
            case 1 -> '"' + " ".repeat(random.nextInt(2)) + drawNumber() + '"';
            case 2 -> '"' + drawFragments() + drawFragments() + '"';
            case 3 -> drawFragments();
            case 4 -> "[".repeat(depth) + "]".repeat(depth);
            case 5 -> "[ " + original + " , null ]";
            case 6 -> original.replace("i", "\\u0069");
            default -> "\r\n\t " + original + " ";
        };
    }

    private String drawNumber() {
        return drawElement(List.of("", "", "-", "+"))
                + drawDigits(22)
                + (random.nextBoolean() ? "." + drawDigits(22) : "")
                + (random.nextInt(3) == 0 ? drawElement(List.of("e", "E+", "e-")) + drawDigits(4) : "");
    }

    private String drawDigits(int maxCount) {
        var digits = new StringBuilder();
        for (int count = random.nextInt(2 + random.nextInt(maxCount)); count > 0; count--) {
            digits.append(random.nextInt(3) == 0 ? 0 : random.nextInt(10));
        }
        return digits.toString();
    }

    private String drawFragments() {
        var text = new StringBuilder();
        for (int count = random.nextInt(3); count > 0; count--) {
            text.append(drawElement(FRAGMENTS));
        }
        return text.toString();
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
