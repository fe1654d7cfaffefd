package com.saltmarsh.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.MarkupFacts.Delivery;
import com.saltmarsh.campaign.MarkupFacts.MediaFile;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarkupAnalyzerTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<IMG SRC=' HTTP://a.example/i.png'>",
                "<img src='http&#58;//a.example/i.png'>",
                "<img src=https://a.example/1.png srcset='https://a.example/1.png 1x,http://a.example/2.png 2x'>",
                "<noscript><img src=http://a.example/pixel></noscript>",
                "<td background=http://a.example/i.png></td><table background=http://a.example/i.png></table>",
                "<base href=http://a.example/><p style='background: url(\"i.png\")'>",
                "<base href=http://a.example/><img srcset='https://a.example/1.png 1x, 2.png 2x'>",
                "<iframe src='data:text/html,%3Cimg src=http://a.example/i.png>'></iframe>",
                "<object data='data:text/html;base64,PGltZyBzcmM9aHR0cDovL2E+'></object>",
                "<video poster=http://a.example/i.png></video>",
                "<object><param name=movie value=http://a.example/m></object>",
                "<svg><image xlink:href='http://a.example/i.png'/></svg>",
                "<link rel=stylesheet href=http://a.example/s.css>",
                "<base href=http://a.example/><img src=i.png>",
                "<div style='background: URL( http://a.example/i.png)'></div>",
                "<style>@import 'http://a.example/s.css';</style>",
                "<svg><style>@font-face { src: url(http://a.example/f.woff) }</style></svg>",
                "<meta http-equiv=refresh content='0; url=http://a.example/'>",
                "<iframe srcdoc='&lt;img src=http://a.example/i.png>'></iframe>",
                "<script>new Image().src = 'http://a.example/pixel'</script>",
                "<script>document.write(\"<img src=\\\"http:\\/\\/a.example/i.png\\\">\")</script>"
            })
    void findsInsecureResourceInHtml(String markup) {
        assertThat(analyzeBanner(markup).hasInsecureResource()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<a href=http://a.example><img src='https://a.example/i?next=http://b.example' alt='http://a.example'></a>",
                "<img src=//a.example/i.png>Visit http://a.example",
                "<img srcset='https://a.example/fetch/w_1,http://b.example/i.png 2x'>",
                "<!DOCTYPE html PUBLIC '-//W3C//DTD XHTML 1.0//EN' 'http://www.w3.org/x.dtd'><html xmlns='http://www.w3.org/1999/xhtml'>",
                "<!-- <img src=http://a.example/i.png> -->",
                "<base href=http://a.example/><img srcset='https://a.example/1 1x, https://a.example/2 2x' style='mask: url(\"https://a.example/3\")'>",
                "<link rel=canonical href=http://a.example>",
                "<style>/* url(http://a.example) */ b { background: url(\"data:image/svg+xml,<svg xmlns='http://www.w3.org/2000/svg'/>\") }</style>",
                "<style>a[href^='http://'] { color: red } b::after { content: 'http://a.example' }</style>",
                "<script>var clickTag = 'http://a.example'; mraid.open('http://a.example')</script>"
            })
    void ignoresUrlThatHtmlDoesNotLoad(String markup) {
        assertThat(analyzeBanner(markup).hasInsecureResource()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <b>A &lt;script> sale</b>       | false | false | false | false
            <img src=i.png>                 | false | false | true  | false
            <img src=i.png onload=track()>  | true  | false | true  | false
            <a href=javascript:go()>Go</a>  | true  | false | false | false
            <iframe src=ad.html></iframe>   | false | true  | false | false
            <script src=mraid.js></script>  | true  | false | false | true
            """)
    void classifiesHtml(String markup, boolean hasScript, boolean hasIframe, boolean hasImage, boolean usesMraid) {
        assertThat(analyzeBanner(markup))
                .returns(hasScript, MarkupFacts::hasScript)
                .returns(hasIframe, MarkupFacts::hasIframe)
                .returns(hasImage, MarkupFacts::hasImage)
                .returns(usesMraid, MarkupFacts::usesMraid);
    }

    @ParameterizedTest
    @CsvSource({
        "2.0, InLine, 2",
        "2.0.1, Wrapper, 5",
        "3, InLine, 3",
        "4.0, Wrapper, 8",
        "4.1, InLine, 11",
        "4.3, Wrapper, 16",
        "9.0, InLine, 0",
        "'', InLine, 0"
    })
    void derivesVastProtocol(String version, String adElement, int expected) {
        String markup = "\n<?xml version='1.0'?><VAST version='%s'><Ad><%s/></Ad></VAST>".formatted(version, adElement);

        assertThat(analyzeVideo(markup).vastProtocol()).isEqualTo(expected);
    }

    @Test
    void describesLinearAd() {
        MarkupFacts facts = analyzeVideo(formatVast("""
                <Linear skipoffset="00:00:05"><MediaFiles>
                <MediaFile delivery="progressive" type="Video/MP4" bitrate="800">https://a.example/1?a&b</MediaFile>
                <MediaFile delivery="streaming" type="application/x-mpegURL" minBitrate="300" maxBitrate="4000">https://a.example/2</MediaFile>
                <MediaFile type="application/javascript" apiFramework="vpaid"> <![CDATA[https://a.example/2]]> </MediaFile>
                </MediaFiles></Linear>"""));

        assertThat(facts)
                .returns(true, MarkupFacts::hasLinear)
                .returns(false, MarkupFacts::hasNonLinear)
                .returns(true, MarkupFacts::isSkippable);
        assertThat(facts.mediaFiles())
                .containsExactly(
                        new MediaFile("video/mp4", 800, 800, "", Delivery.PROGRESSIVE),
                        new MediaFile("application/x-mpegurl", 300, 4000, "", Delivery.STREAMING),
                        new MediaFile("application/javascript", 0, 0, "VPAID", Delivery.UNKNOWN));
        assertThat(facts.mediaUrlHashes()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <Impression> <![CDATA[ http://a.example ]]></Impression>            | true
            <Tracking event="start">http://a.example?a=1&b=2</Tracking>         | true
            <MediaFile>http://a.example/v.mp4</MediaFile>                       | true
            <VASTAdTagURI>http://a.example</VASTAdTagURI>                       | true
            <HTMLResource><![CDATA[<img src=http://a.example>]]></HTMLResource> | true
            <HTMLResource><p><img src="http://a.example"/></p></HTMLResource>   | true
            <HTMLResource><a href="http://a.example">x</a></HTMLResource>       | false
            <ClickThrough>http://a.example</ClickThrough>                       | false
            <ClickThrough><URL>http://a.example</URL></ClickThrough>            | false
            <CompanionClickThrough>http://a.example</CompanionClickThrough>     | false
            <Impression>https://a.example?next=http://b.example</Impression>    | false
            """)
    void findsInsecureResourceInVast(String content, boolean expected) {
        assertThat(analyzeVideo(formatVast(content)).hasInsecureResource()).isEqualTo(expected);
    }

    @Test
    void findsMediaUrlOfVast1() {
        assertThat(analyzeVideo("<MediaFile><URL>https://a.example/1</URL></MediaFile>")
                        .mediaUrlHashes())
                .hasSize(1)
                .isEqualTo(analyzeVideo("<MediaFile>https://a.example/1</MediaFile>")
                        .mediaUrlHashes());
    }

    @Test
    void resolvesNoExternalEntity(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("entity.xml"), "<Linear/>");
        String markup = "<!DOCTYPE VAST [<!ENTITY ad SYSTEM '%s'>]>".formatted(file.toUri()) + formatVast("&ad;");

        assertThat(analyzeVideo(markup)).returns(false, MarkupFacts::hasLinear).returns(13, MarkupFacts::vastProtocol);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a", "B", "big", "code", "em", "font", "i", "nobr", "s", "small", "strike", "strong", "tt", "u"})
    void allocatesInProportionToMarkupWithUnclosedFormattingElement(String name) {
        String attributes = IntStream.range(0, 500).mapToObj(" a%d"::formatted).collect(Collectors.joining());
        String markup =
                "<p><" + name + attributes + " onclick=go()>" + "<p>x".repeat(5000) + "<img src=http://a.example>";
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        analyzeBanner("<p>Loads the parser's classes &amp; tables");

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        MarkupFacts facts = analyzeBanner(markup);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(300L * markup.length());
        assertThat(facts)
                .returns(true, MarkupFacts::hasScript)
                .returns(true, MarkupFacts::hasInsecureResource)
                .returns(false, MarkupFacts::hasIframe);
    }

    @Test
    void assumesEveryResourceInMarkupThatTheParserFailsOn() {
        assertThat(analyzeBanner("<option>" + "<template><option selected><math>".repeat(1000)))
                .isEqualTo(MarkupFacts.UNPARSABLE);
    }

    private static String formatVast(String content) {
        return "<VAST version='4.2' xmlns='http://www.iab.com/VAST'><Ad><InLine>" + content + "</InLine></Ad></VAST>";
    }

    private static MarkupFacts analyzeBanner(String markup) {
        return MarkupAnalyzer.analyzeMarkup(Creative.Format.BANNER, markup);
    }

    private static MarkupFacts analyzeVideo(String markup) {
        return MarkupAnalyzer.analyzeMarkup(Creative.Format.VIDEO, markup);
    }
}
