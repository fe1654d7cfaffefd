package com.saltmarsh.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DomainsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            WWW.News.Example.                             | news.example
            https://user:pw@www.news.example:8443/a b?c=@ | news.example
            //news.example#top                            | news.example
            news.example/?next=http://other.example       | news.example
            wwwnews.example                               | wwwnews.example
            m.news.example                                | m.news.example
            Bücher.example                                | xn--bcher-kva.example
            straße.example                                | xn--strae-oqa.example
            r3--a.Bücher.example                          | r3--a.xn--bcher-kva.example
            com.Acme.My_Game                              | com.acme.my_game
            1234567890                                    | 1234567890
            """)
    void normalizesDomain(String text, String expected) {
        assertThat(Domains.normalizeDomain(text)).isEqualTo(expected);
    }

    @Property(seed = "1")
    void returnsHostWithoutDelimitersForAnyText(
            @ForAll @Chars({'a', '.', '/', ':', '@', '?', '#', ' ', 'é'}) @StringLength(max = 8) String text) {
        assertThat(Domains.getHost(text)).doesNotContain("/", ":", "@", "?", "#");
    }

    @Test
    void keepsLabelThatNormalizationExpandsBeyondTheEncodersLimit() {
        String host = Character.toString(0xFDFA).repeat(56) + ".example";

        assertThat(Domains.getHost(host)).isEqualTo(host);
    }
}
