package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogDeltaCacheTest {
    private static final CampaignDefinition DEFINITION = new CampaignDefinition("c", 1, 1, 1, new byte[0], new byte[0]);

    private final Catalog catalog = new Catalog();
    private final CatalogDeltaCache cache = new CatalogDeltaCache(4, UnaryOperator.identity());

    @Test
    void followersAtDifferentVersionsConvergeOnOneDelta() {
        IntStream.range(0, 10).forEach(this::putCampaign);

        assertThat(listRevisions(0)).containsExactly(1, 2, 3, 4);
        assertThat(listRevisions(2)).containsExactly(3, 4);
        CatalogDelta delta = cache.getDelta(catalog, new CatalogRequest(4, 0));
        byte[] firstEncoding = MessageCodec.INSTANCE.encode(delta);
        putCampaign(10);

        assertThat(cache.getDelta(catalog, new CatalogRequest(4, 0))).isSameAs(delta);
        assertThat(MessageCodec.INSTANCE.encode(delta)).isEqualTo(firstEncoding);
    }

    @Test
    void extendsTheLastDeltaWhenTheCatalogGrows() {
        putCampaign(0);
        assertThat(listRevisions(0)).containsExactly(1);
        putCampaign(1);
        assertThat(listRevisions(0)).containsExactly(1, 2);
    }

    @Test
    void followersEqualTheCatalogWheneverTheyReachItsVersion() {
        var random = new SplittableRandom(1);
        List<Catalog> followers = Stream.generate(Catalog::new).limit(3).toList();
        int comparisonCount = 0;
        for (int step = 0; step < 2000; step++) {
            random.ints(random.nextInt(20) == 0 ? 15 : 0, 0, 20).forEach(this::putCampaign);
            Catalog follower = followers.get(random.nextInt(followers.size()));
            if (follower.getVersion() < catalog.getVersion()) {
                cache.getDelta(catalog, new CatalogRequest(follower.getVersion(), 0))
                        .getEntries()
                        .forEach(follower::putEntry);
            } else {
                assertThat(follower.streamChanges(0, 0).toList())
                        .isEqualTo(catalog.streamChanges(0, 0).toList());
                comparisonCount++;
            }
        }
        assertThat(comparisonCount).isGreaterThan(100);
    }

    private void putCampaign(int campaignIndex) {
        catalog.putEntry(new CatalogEntry(campaignIndex, catalog.getVersion() + 1, DEFINITION));
    }

    private List<Integer> listRevisions(int afterVersion) {
        return cache.getDelta(catalog, new CatalogRequest(afterVersion, 0)).getEntries().stream()
                .map(entry -> Math.toIntExact(entry.revision()))
                .toList();
    }
}
