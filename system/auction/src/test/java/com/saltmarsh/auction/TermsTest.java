package com.saltmarsh.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Domains;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TermsTest {
    private static final List<String> FRAGMENTS =
            List.of("https|://|://|//|/|:|80|@|?|#|.|www.|WWW.|a|Pub-1.Example|a_long_label_1| |é|`|[".split("\\|"));

    @Test
    void hashOfUrlEqualsHashOfItsNormalizedDomain() {
        var terms = new Terms(1);
        var random = new SplittableRandom(1);
        for (int count = 0; count < 100_000; count++) {
            var url = new StringBuilder();
            random.ints(random.nextInt(7), 0, FRAGMENTS.size()).forEach(index -> url.append(FRAGMENTS.get(index)));

            assertThat(terms.hashDomain(url.toString()))
                    .as("%s", url)
                    .isEqualTo(terms.hashId(Domains.normalizeDomain(url.toString())));
        }
    }
}
