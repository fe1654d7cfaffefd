package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.HexFormat;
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

        assertThat(request.id()).isEqualTo("12345678901234567890");
        assertThat(request.tmaxMillis()).isEqualTo(120);
        assertThat(List.of(request.test(), request.allowsUsd)).containsOnly(true);
        assertThat(request.decodeString(request.appBundle)).isEqualTo("628677149");
        assertThat(request.decodeString(request.country)).isEqualTo("us");
        assertThat(request.deviceType).isEqualTo(4);
        assertThat(listStrings(request, request.segments)).containsExactly("5", "x");
        assertThat(listStrings(request, request.blockedCategories)).containsExactly("7");
        assertThat(listStrings(request, request.blockedAdvertisers)).containsExactly("a.com");
        assertThat(request.impressions()).hasSize(1);
        Impression impression = request.impressions().getFirst();
        assertThat(impression.id()).isEqualTo("1");
        assertThat(impression.floors.floorMicros).isEqualTo(500);
        assertThat(List.of(impression.banner.width, impression.banner.height)).containsExactly(300, 250);
        assertThat(listElements(request, impression.banner.formats)).containsExactly(Impression.Banner.packSize(1, 2));
        assertThat(impression.video.minDurationSeconds).isEqualTo(5);
        assertThat(impression.video.maxDurationSeconds).isEqualTo(30);
        assertThat(listElements(request, impression.video.requiredDurationsSeconds))
                .containsExactly(15L);
        assertThat(listStrings(request, impression.video.mimeTypes)).containsExactly("video/mp4");
        assertThat(impression.isPrivateAuction).isTrue();
        assertThat(Spans.getLength(impression.deals)).isOne();
        assertThat(request.decodeString(request.getDeal(0).id)).isEqualTo("77");
        assertThat(request.getDeal(0).floors.floorMicros).isEqualTo(2000);
    }

    @Test
    void decodesEscapesInNamesAndValues() throws Exception {
        BidRequest request = parseRequest(createRequest("'\\u0069d': 'é\\/\\n\\u20ac\\ud83d\\ude00😀.'"));

        assertThat(request.id()).isEqualTo("é/\n€😀😀.");
    }

    @Test
    void countsIdLengthInCodePoints() throws Exception {
        String id = "😀".repeat(256);
        BidRequest request = parseRequest(createRequest("'id': '%s', 'imp': [{'id': '%1$s'}]".formatted(id)));

        assertThat(request.id()).isEqualTo(id);
        assertThat(request.impressions().getFirst().id()).isEqualTo(id);
        assertRefused(createRequest("'id': '" + id + "😀'"), "id: length=257 must be at most 256");
    }

    @ParameterizedTest
    @CsvSource({"\\ud83d", "a\\ude00b", "\\ude00\\ud83d"})
    void refusesUnpairedSurrogateOnlyInIds(String text) throws Exception {
        assertRefused(createRequest("'id': '" + text + "'"), "id: must not contain an unpaired surrogate");
        assertRefused(createRequest("'imp': [{'id': '" + text + "'}]"), "imp[0].id: must not contain an unpaired");

        BidRequest request = parseRequest(createRequest("'site': {'page': '" + text + "'}"));
        assertThat(request.decodeString(request.sitePage)).contains("\uFFFF").doesNotContain("?");
    }

    @Test
    void limitsTheWorkOfAllListsTogether() throws Exception {
        String advertisers = "'badv': [" + "'a',".repeat(16_383) + "'a']";
        parseRequest(createRequest(advertisers));
        assertRefused(createRequest(advertisers + ", 'bcat': ['a']"), "bcat[0]: exceeds the limit of 16384 values");

        String impression = "{'id': '%d', 'pmp': {'deals': [" + "{},".repeat(2047) + "{}]}}";
        String impressions = "'imp': [" + impression.formatted(1) + "," + impression.formatted(2);
        String user = "], 'user': {'data': [{'segment': [" + "{},".repeat(14);
        parseRequest(createRequest(impressions + user + "{}]}]}"));
        assertRefused(createRequest(impressions + user + "{},{}]}]}"), "segments=16 times imps and deals=4098 exceeds");
        assertRefused(
                createRequest(impressions + "," + impression.formatted(3) + "]"),
                "imp[2].pmp.deals[0]: exceeds the limit of 4096");
    }

    @ParameterizedTest
    @CsvSource({"80, false", "ff, false", "c3, false", "e282, false", "c080, true", "eda0bd, true", "f4908080, true"})
    void refusesInvalidUtf8InFieldsThatItReads(String hexBytes, boolean isAcceptedWhenSkipped) {
        String text = new String(HexFormat.of().parseHex(hexBytes), ISO_8859_1);
        byte[] readBody =
                createRequest("'id': '" + text + "'").replace('\'', '"').getBytes(ISO_8859_1);
        byte[] skippedBody =
                createRequest("'ua': '" + text + "'").replace('\'', '"').getBytes(ISO_8859_1);

        assertThatThrownBy(() -> parser.parse(readBody, 0, readBody.length))
                .hasMessageStartingWith("id: malformed JSON: invalid UTF-8");
        assertThat(catchThrowable(() -> parser.parse(skippedBody, 0, skippedBody.length)) == null)
                .isEqualTo(isAcceptedWhenSkipped);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'site': {'domain': 'a.example'}, 'site': {}",
                "'user': {'data': [{'segment': [{'id': 's'}], 'segment': []}]}",
                "'device': {'geo': {'country': 'US'}}, 'device': []",
                "'regs': {'gdpr': 1, 'gdpr': 0}",
                "'\\u0074est': 1, 'test': 1, 'test': null",
                "'tmax': 'soon', 'tmax': 0",
                "'imp': [{'id': '1', 'banner': {'w': 1}, 'banner': null, 'pmp': {'deals': [{}]}, 'pmp': {}}]",
                "'imp': [{'id': '1', 'video': {'mincpmpersec': 1}, 'video': null}]"
            })
    void ignoresEarlierValuesOfRepeatedKey(String members) throws Exception {
        assertEquivalent(createRequest("'at': 1"), createRequest(members));
    }

    @Test
    void refusesUpperLimitThatWouldBeRoundedToNoLimit() {
        assertRefused(createRequest("'imp': [{'video': {'maxduration': 0.5}}]"), "maxduration: value=0.5 must be 0");
    }

    @Test
    void locatesSyntaxError() {
        assertRefused(
                createRequest("'id': '\\'[',\n'ext': {'a': [1, {'b': tru}]}"),
                "ext.a[1].b: malformed JSON: expected a value (line 2, column 24)");
    }

    @Test
    void ignoresNullsUnknownFieldsAndUnknownEnumValues() throws Exception {
        assertEquivalent(createRequest("'at': 1"), """
                {'id': 'r', 'tmax': null, 'site': null, 'cur': [null], 'bcat': null, 'ext': {'id': 'x', 'imp': [1]},
                 'device': {'devicetype': 'phone', 'geo': null}, 'user': {'data': [null, {'segment': null}]},
                 'imp': [null, {'id': '1', 'bidfloor': '', 'native': '{}', 'banner': {'w': null, 'expdir': [999]}}]}""");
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
            assertThat(request.impressions().getFirst().floors.floorMicros).isEqualTo(expectedMicros);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "7.9, 7", "0.5, 1", "99999999999, 2147483647"})
    void truncatesTmax(String tmax, int expectedMillis) throws Exception {
        assertThat(parseRequest(createRequest("'tmax': " + tmax)).tmaxMillis()).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'tmax': '30'             | 30
            'ext': {'tmax': 5}       | 0
            'tmax': 5, 'tmax': null  | 0
            'tmax': -1               | 0
            """)
    void findsTmaxWithoutParsing(String members, int expectedMillis) {
        assertThat(parser.findTmaxMillis(
                        createRequest(members).replace('\'', '"').getBytes(UTF_8)))
                .isEqualTo(expectedMillis);
    }

    @Test
    void neverReadsForeignCurrencyAsUsd() throws Exception {
        BidRequest request = parseRequest("""
                {'id': 'r', 'cur': ['EUR'], 'imp': [{'id': '1', 'bidfloorcur': 'eur', 'bidfloor': 1, 'pmp': {'deals': [
                  {'id': 'a', 'bidfloor': 1}, {'id': 'b', 'bidfloor': 1, 'bidfloorcur': 'uSd'},
                  {'id': 'c', 'bidfloor': 0, 'bidfloorcur': 'EUR'}, {'id': 'd', 'bidfloor': 1, 'bidfloorcur': 'EUR'}]}}]}""");

        Impression impression = request.impressions().getFirst();
        assertThat(request.allowsUsd).isFalse();
        assertThat(impression.floors.floorMicros).isEqualTo(Impression.UNREACHABLE_FLOOR);
        assertThat(request.deals)
                .extracting(deal -> deal.floors.floorMicros)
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
        assertEquivalent(json, json.replace("{}", "[]"));
        assertEquivalent(createRequest("'tmax': 7"), createRequest("'device': [], 'tmax': 7"));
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
        assertRefused(
                createRequest("'imp': [{'video': {'durfloors': [" + "{},".repeat(64) + "{}]}}]"),
                "imp[0].video.durfloors[64]: exceeds the limit of 64");
        assertRefused(
                createRequest("'badv': [" + "'é.fr',".repeat(256) + "'é.fr']"), "badv[256]: exceeds the limit of 256");
        assertRefused(createRequest("'bcat': [" + "'É',".repeat(256) + "'É']"), "256 non-ASCII list values");
        assertRefused(createRequest("'badv': '" + "é".repeat(2049) + "'"), "4096 bytes in total");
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

    private static List<Long> listElements(BidRequest request, long list) {
        return request.elements.subList(Spans.getStart(list), Spans.getEnd(list));
    }

    private static List<String> listStrings(BidRequest request, long list) {
        return listElements(request, list).stream().map(request::decodeString).toList();
    }

    /** Compares two requests whose only strings are ids. */
    private void assertEquivalent(String expectedJson, String json) throws InvalidRequestException {
        BidRequest expected = TestRequests.parseRequest(expectedJson);
        BidRequest actual = parseRequest(json);
        assertThat(actual)
                .usingRecursiveComparison()
                .ignoringFields("text", "id", "impressions.id", "impressions.request")
                .isEqualTo(expected);
        assertThat(actual.id()).isEqualTo(expected.id());
        assertThat(actual.impressions().getFirst().id())
                .isEqualTo(expected.impressions().getFirst().id());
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
