package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.CatalogFollower;
import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogDownloadTest {
    private static final long RESTORE_ID = 7;
    private static final int LEDGER_VERSION = 3;

    private final ManualClock clock = new ManualClock();
    private final WalletLink link = new WalletLink();
    private final CatalogFollower catalog = new CatalogFollower(_ -> {});
    private final CatalogDownload download = new CatalogDownload(catalog, link, clock, 1);
    private final RecordingConnection leader = new RecordingConnection();
    private final RecordingConnection follower = new RecordingConnection();

    @BeforeEach
    void connectReplicas() {
        link.tryFollow(leader, new LeaderAnnouncement(1, 0, RESTORE_ID));
        download.putReplica(leader, RESTORE_ID);
        download.putReplica(follower, RESTORE_ID);
    }

    @Test
    void asksFollowerWhileBehindAndLeaderOnceCurrent() {
        download.onDelta(leader, createDelta(1));
        download.onDelta(follower, createDelta(2));
        download.onDelta(follower, createDelta(3));

        assertThat(takeRequestedVersions(follower)).containsExactly(1, 2);
        assertThat(takeRequestedVersions(leader)).containsExactly(3);
    }

    @Test
    void leavesSilentFollowerAndIgnoresItsLateDelta() {
        download.onDelta(leader, createDelta(1));
        clock.advanceTime(Duration.ofMillis(200));
        download.repeatRequestIfDue();
        download.onDelta(leader, createDelta(2));
        download.onDelta(follower, createDelta(2));

        assertThat(takeRequestedVersions(follower)).containsExactly(1);
        assertThat(takeRequestedVersions(leader)).containsExactly(1, 2);
    }

    @Test
    void takesNothingFromReplicaOfOtherRestore() {
        download.putReplica(follower, RESTORE_ID + 1);
        download.onDelta(leader, createDelta(1));
        download.onDelta(follower, createDelta(2));

        assertThat(catalog.getVersion()).isOne();
        assertThat(takeRequestedVersions(follower)).isEmpty();
    }

    private static CatalogDelta createDelta(int revision) {
        var definition = new CampaignDefinition("c", 1, 1, 1, new byte[0], new byte[0]);
        return new CatalogDelta(List.of(new CatalogEntry(0, revision, definition)), LEDGER_VERSION);
    }

    private static List<Integer> takeRequestedVersions(RecordingConnection replica) {
        return replica.takeMessages(CatalogRequest.class).stream()
                .map(request -> Math.toIntExact(request.afterVersion()))
                .toList();
    }
}
