package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class VoteFilterTest {
    private static final List<String> MEMBERS = List.of("a:1", "b:1", "c:1", "d:1", "e:1");
    private static final ReplicaStatus LOCAL = createStatus("a:1", 1, 10);
    private static final List<ReplicaStatus> THREE_REPLIES =
            List.of(createStatus("b:1", 1, 20), createStatus("c:1", 1, 20), createStatus("d:1", 1, 20));

    private final VoteFilter filter = new VoteFilter(List.of("b:1"), _ -> {});

    @Test
    void staysClosedUntilEveryMemberHasAnswered() {
        filter.recordStatuses(LOCAL, THREE_REPLIES);
        assertThat(filter.awaitedPeers()).containsExactly("e:1");
        assertThat(filter.allowsLeader(9)).isFalse();
        assertThat(filter.allowsVote(9, new LogId(8, 99))).isFalse();
    }

    @Test
    void enforcesTheHighestTermAndLogId() {
        filter.recordStatuses(LOCAL, THREE_REPLIES);
        filter.recordStatuses(LOCAL, List.of(createStatus("e:1", 5, 15)));
        assertThat(filter.allowsLeader(4)).isFalse();
        assertThat(filter.allowsLeader(5)).isTrue();
        assertThat(filter.allowsVote(5, new LogId(1, 20))).isFalse();
        assertThat(filter.allowsVote(6, new LogId(1, 19))).isFalse();
        assertThat(filter.allowsVote(6, new LogId(1, 20))).isTrue();
    }

    @Test
    void lowersTheLogIdOnlyWhenItsHolderReportsThatItIsGone() {
        filter.recordStatuses(LOCAL, List.of(createStatus("e:1", 1, 21)));
        filter.recordStatuses(LOCAL, THREE_REPLIES);
        filter.recordStatuses(LOCAL, THREE_REPLIES);
        assertThat(filter.allowsPreVote(new LogId(1, 20))).isFalse();
        filter.recordStatuses(LOCAL, List.of(createStatus("e:1", 1, 20)));
        assertThat(filter.allowsPreVote(new LogId(1, 20))).isTrue();
    }

    @Test
    void opensForANonMemberOnAMajority() {
        filter.recordStatuses(createStatus("new:1", 0, 0), THREE_REPLIES.subList(0, 2));
        assertThat(filter.isOpen()).isFalse();
        filter.recordStatuses(createStatus("new:1", 0, 0), THREE_REPLIES);
        assertThat(filter.isOpen()).isTrue();
    }

    private static ReplicaStatus createStatus(String address, long term, long lastIndex) {
        return new ReplicaStatus(
                address,
                "",
                "",
                new ClusterIdentity(7, MEMBERS),
                term,
                new LogId(1, lastIndex),
                false,
                MEMBERS,
                0,
                List.of());
    }
}
