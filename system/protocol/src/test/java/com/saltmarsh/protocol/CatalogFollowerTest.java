package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogFollowerTest {
    private final List<Integer> appliedRevisions = new ArrayList<>();
    private final CatalogFollower follower =
            new CatalogFollower(entry -> appliedRevisions.add(Math.toIntExact(entry.revision())));
    private final RecordingConnection source = new RecordingConnection();

    @Test
    void confirmsADeltaOnlyAfterItsLastEntry() {
        follower.onDelta(source, createDelta(1, 3));

        assertThat(follower.applyEntries(2)).isTrue();
        assertThat(source.takeMessages(CatalogRequest.class)).isEmpty();
        assertThat(follower.applyEntries(2)).isFalse();
        assertThat(source.takeMessages(CatalogRequest.class)).containsExactly(new CatalogRequest(3, 3));
    }

    @Test
    void continuesFromTheAppliedVersionWithANewSource() {
        var newSource = new RecordingConnection();
        follower.onDelta(source, createDelta(1, 3));
        follower.applyEntries(1);

        follower.requestChanges(newSource);
        follower.onDelta(newSource, createDelta(1, 4));
        follower.applyEntries(10);

        assertThat(appliedRevisions).containsExactly(1, 2, 3, 4);
        assertThat(newSource.takeMessages(CatalogRequest.class))
                .containsExactly(new CatalogRequest(1, 0), new CatalogRequest(4, 4));
    }

    @Test
    void requestsOneDeltaAheadDuringABulkTransfer() {
        follower.onDelta(source, new CatalogDelta(createDelta(1, 3).getEntries(), 9));
        follower.applyEntries(1);
        assertThat(source.takeMessages(CatalogRequest.class)).containsExactly(new CatalogRequest(3, 0));

        follower.onDelta(source, new CatalogDelta(createDelta(4, 6).getEntries(), 9));
        follower.applyEntries(2);
        assertThat(source.takeMessages(CatalogRequest.class)).isEmpty();
        follower.applyEntries(1);
        assertThat(source.takeMessages(CatalogRequest.class)).containsExactly(new CatalogRequest(6, 0));
    }

    @Test
    void endsAStepOnceItsTimeHasElapsed() {
        var clock = new ManualClock();
        var slowFollower =
                new CatalogFollower(_ -> clock.advanceTime(Duration.ofNanos(CatalogFollower.MAX_STEP_NANOS / 2)));
        slowFollower.onDelta(source, createDelta(1, 3));

        assertThat(slowFollower.applyStep(clock)).isTrue();
        assertThat(slowFollower.getVersion()).isEqualTo(2);
        assertThat(slowFollower.applyStep(clock)).isFalse();
        assertThat(source.takeMessages(CatalogRequest.class)).containsExactly(new CatalogRequest(3, 3));
    }

    @Test
    void endsAStepWhileTheClockIsConstant() {
        follower.onDelta(source, createDelta(1, 20));

        assertThat(follower.applyStep(new ManualClock())).isTrue();
        assertThat(appliedRevisions).hasSize(16);
    }

    private static CatalogDelta createDelta(int firstRevision, int lastRevision) {
        var definition = new CampaignDefinition("c", 1, 1, 1, new byte[0], new byte[0]);
        return new CatalogDelta(
                IntStream.rangeClosed(firstRevision, lastRevision)
                        .mapToObj(revision -> new CatalogEntry(revision, revision, definition))
                        .toList(),
                lastRevision);
    }
}
