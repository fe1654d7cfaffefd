package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON in this class is written with single quotes. */
class BidRequestParserTest {
    private final BidRequestParser parser = new BidRequestParser();

    @Test
    void acceptsNumbersAsStringsAndStringsAsNumbers() throws Exception {
        BidRequest request = parseRequest("""
                {'id': 12345678901234567890, 'tmax': '120.9', 'test': '1', 'cur': 'usd', 'bcat': [7], 'badv': ['a.com'],
                 'app': {'bundle': 628677149}, 'device': {'devicetype': '4', 'geo': {'country': 'us'}},
                 'user': {'data': [{'id': 'no', 'segment': [{'id': 5}]}, {'segment': [{'id': 'x'}]}]},
                 'imp': [{'id': 1, 'bidfloor': '0.5', 'banner': {'w': '300', 'h': 250.0, 'format': [{'w': 1, 'h': '2'}]},
                          'video': {'mimes': ['video/mp4'], 'minduration': '5', 'maxduration': 30, 'rqddurs': ['15']},
                          'pmp': {'private_auction': true, 'deals': [{'id': 77, 'bidfloor': 2}]}}]}""");

        var impression = new Impression(
                "1",
                500,
                List.of(new Impression.Size(1, 2), new Impression.Size(300, 250)),
                new Impression.Video(5, 30, List.of(15), List.of("video/mp4")),
                true,
                List.of(new Impression.Deal("77", 2000)));
        assertThat(request)
                .isEqualTo(new BidRequest(
                        "12345678901234567890",
                        120,
                        true,
                        true,
                        List.of(impression),
                        List.of("628677149"),
                        "us",
                        4,
                        List.of("5", "x"),
                        List.of("7"),
                        List.of("a.com")));
    }

    @Test
    void ignoresNullsUnknownFieldsAndUnknownEnumValues() throws Exception {
        assertThat(parseRequest("""
                {'id': 'r', 'tmax': null, 'site': null, 'cur': [null], 'bcat': null, 'ext': {'id': 'x', 'imp': [1]},
                 'device': {'devicetype': 'phone', 'geo': null}, 'user': {'data': [null, {'segment': null}]},
                 'imp': [null, {'id': '1', 'bidfloor': '', 'native': '{}', 'banner': {'w': null, 'battr': [999]}}]}""")).isEqualTo(parseRequest(createRequest("'at': 1")));
    }

    @ParameterizedTest
    @CsvSource({
        "2.5, 2500",
        "0.07, 70",
        "2.007, 2007",
        "0.1503213, 151",
        "1.0000000000000000001, 1001",
        "25e-1, 2500",
        "0, 0",
        "-1, 0",
        "0e999999999, 0",
        "1e-999999999, 1",
        "1e999999999, 9223372036854775807"
    })
    void roundsFloorUpWithoutFloatingPoint(String floor, long expectedMicros) throws Exception {
        for (String value : List.of(floor, "'" + floor + "'")) {
            BidRequest request = parseRequest("{'id': 'r', 'imp': [{'id': '1', 'bidfloor': " + value + "}]}");
            assertThat(request.impressions().getFirst().floorMicros()).isEqualTo(expectedMicros);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "7.9, 7", "0.5, 1", "99999999999, 2147483647"})
    void truncatesTmax(String tmax, int expectedMillis) throws Exception {
        assertThat(parseRequest(createRequest("'tmax': " + tmax)).tmaxMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void neverReadsForeignCurrencyAsUsd() throws Exception {
        BidRequest request = parseRequest("""
                {'id': 'r', 'cur': ['EUR'], 'imp': [{'id': '1', 'bidfloorcur': 'eur', 'bidfloor': 1, 'pmp': {'deals': [
                  {'id': 'a', 'bidfloor': 1}, {'id': 'b', 'bidfloor': 1, 'bidfloorcur': 'uSd'},
                  {'id': 'c', 'bidfloor': 0, 'bidfloorcur': 'EUR'}, {'id': 'd', 'bidfloor': 1, 'bidfloorcur': 'EUR'}]}}]}""");

        Impression impression = request.impressions().getFirst();
        assertThat(request.allowsUsd()).isFalse();
        assertThat(impression.floorMicros()).isEqualTo(Impression.UNREACHABLE_FLOOR);
        assertThat(impression.deals())
                .extracting(Impression.Deal::floorMicros)
                .containsExactly(1000L, 1000L, 0L, Impression.UNREACHABLE_FLOOR);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[1,]", "[1 2]", "01", "+1", "1.", ".5", "1L", "'\\x41'", "'a\nb'", "/*c*/1", "{x:1}", "{1:1}", "NaN",
                "tru", "[1}", "-", "é"
            })
    void refusesMalformedJsonInSkippedField(String value) {
        assertRefused(createRequest("'ext': {'a': " + value + "}"), "malformed JSON");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                   | request: body is empty
            []                                                   | must be an object
            {'imp': [{'id': '1'}]}                               | id: is required
            {'id': 'r', 'imp': []}                               | imp: must have at least one
            {'id': 'r', 'imp': [{'id': '1'}, {}]}                | imp[1].id: is required
            {'id': 'r', 'imp': [{'id': '1'}, {'id': 1}]}         | imp[1].id: must be unique
            {'id': 'r', 'imp': [{'id': '1', 'bidfloor': 'low'}]} | imp[0].bidfloor: value=low must be a decimal number
            {'id': 'r', 'imp': [{'id': '1', 'pmp': 1}]}          | imp[0].pmp: value=1 must be an object
            {'id': 'r', 'imp': [{'id': '1'}]} {}                 | data follows the request object
            {'id': 'r', 'imp': [{'id': '1'}]},                   | malformed JSON
            {'id': 'r', 'imp': [{'id': '1'}]                     | malformed JSON
            """)
    void namesTheCauseOfRefusal(String json, String expectedMessage) {
        assertRefused(json, expectedMessage);
    }

    @Test
    void readsEmptyArrayAsEmptyObject() throws Exception {
        String json =
                "{'site': {}, 'device': {'geo': {}, 'devicetype': 4}, 'user': {'data': [{}]}, 'id': 'r', 'imp': [{'pmp': {}, 'banner': {}, 'id': '1'}]}";
        assertThat(parseRequest(json.replace("{}", "[]"))).isEqualTo(parseRequest(json));
        assertThat(parseRequest(createRequest("'device': [], 'tmax': 7")))
                .isEqualTo(parseRequest(createRequest("'tmax': 7")));
        assertRefused(createRequest("'device': [{}]"), "device: must be an object");
    }

    @Test
    void enforcesLimits() throws Exception {
        assertThat(parseRequest(createImpressions(128)).impressions()).hasSize(128);
        assertRefused(createImpressions(129), "imp[128]: exceeds the limit of 128");
        assertRefused(createRequest("'ext': " + "[".repeat(100_000)), "nesting depth");
        assertRefused(createRequest("'id': '" + "x".repeat(257) + "'"), "id: length=257 must be at most 256");
        assertRefused(
                createRequest("'user': {'data': [{'segment': [" + "{},".repeat(4096) + "{}]}]}"), "limit of 4096");
    }

    @Test
    void namesUndeclaredGzip() {
        assertThatThrownBy(() -> parser.parse(new byte[] {0x1F, (byte) 0x8B, 8, 0}, 0, 4))
                .hasMessageContaining("Content-Encoding: gzip");
    }

    private static String createRequest(String members) {
        return "{'id': 'r', 'imp': [{'id': '1'}], " + members + "}";
    }

    private static String createImpressions(int count) {
        return IntStream.range(0, count)
                .mapToObj("{'id': %d}"::formatted)
                .collect(Collectors.joining(",", "{'id': 'r', 'imp': [", "]}"));
    }

    private void assertRefused(String json, String expectedMessage) {
        assertThatThrownBy(() -> parseRequest(json))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageMatching("[ -~]{1,200}");
    }

    private BidRequest parseRequest(String json) throws InvalidRequestException {
        byte[] paddedBody = ("##" + json.replace('\'', '"') + "}").getBytes(UTF_8);
        return parser.parse(paddedBody, 2, paddedBody.length - 3);
    }
}
