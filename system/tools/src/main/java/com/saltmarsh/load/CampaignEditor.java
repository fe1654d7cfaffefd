package com.saltmarsh.load;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.load.BlockingHttpClient.Reply;
import com.saltmarsh.load.record.EditResult;
import com.saltmarsh.load.record.EditResult.Status;
import com.saltmarsh.load.record.RecordWriter;
import com.saltmarsh.load.workload.CampaignEdit;
import com.saltmarsh.load.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies a workload's edits when they are due, one at a time for each campaign, and records their results. */
final class CampaignEditor {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final WalletClient wallet;
    private final Workload workload;
    private final RunClock clock;
    private final RecordWriter writer;
    private final List<CampaignEdit> edits;

    CampaignEditor(WalletClient wallet, Workload workload, RunClock clock, RecordWriter writer) {
        this.wallet = wallet;
        this.workload = workload;
        this.clock = clock;
        this.writer = writer;
        edits = workload.getEdits();
    }

    void startEditing(TaskGroup tasks) {
        IntStream.range(0, edits.size())
                .boxed()
                .collect(Collectors.groupingBy(editIndex -> edits.get(editIndex).campaignIndex()))
                .forEach((campaignIndex, editIndexes) -> tasks.startTask(() -> applyEdits(campaignIndex, editIndexes)));
    }

    private void applyEdits(int campaignIndex, List<Integer> editIndexes) throws IOException, InterruptedException {
        Campaign campaign = workload.getCampaigns().get(campaignIndex);
        for (int editIndex : editIndexes) {
            CampaignEdit edit = edits.get(editIndex);
            Campaign edited = edit.applyTo(campaign, clock.startTime);
            clock.sleepUntil(Duration.ofMillis(edit.offsetMillis()));
            long sentMicros = clock.getMicros();
            Status status = putUntilDecided(edited, edit.findEditedList(campaign));
            writer.writeEdit(new EditResult(editIndex, sentMicros, clock.getMicros(), status));
            campaign = status == Status.REFUSED ? campaign : edited;
        }
    }

    private Status putUntilDecided(Campaign campaign, @Nullable ExclusionList list) throws InterruptedException {
        do {
            Reply reply = list == null ? wallet.putCampaign(campaign) : wallet.replaceList(list);
            // Status 412 shows that an earlier attempt has committed, but not that it binds.
            if (!reply.isServerFailure() && reply.status() != 412) {
                return reply.isSuccess() ? Status.ACKNOWLEDGED : Status.REFUSED;
            }
            Thread.sleep(RETRY_INTERVAL);
        } while (clock.getElapsed().toSeconds() < workload.getSpec().durationSeconds());
        return Status.UNKNOWN;
    }
}
