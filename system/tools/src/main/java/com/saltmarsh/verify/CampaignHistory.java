package com.saltmarsh.verify;

import static com.saltmarsh.verify.Incident.NEVER;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.load.record.Answer;
import com.saltmarsh.load.record.EditResult;
import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.load.workload.CampaignEdit;
import com.saltmarsh.load.workload.Workload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What callers know about one campaign's budget, status and spend over time. While an edit takes effect, a bid is
 * allowed if either version allows it, and none is required.
 */
public final class CampaignHistory {
    /** How long after its acknowledgement an edit that does not bind at once may take to reach every bidder. */
    private static final long PROPAGATION_MICROS = 2_000_000;

    /**
     * May be in force from {@code earliestMicros}, rules out earlier versions from {@code bindingMicros}, and must bid
     * from {@code certainMicros}.
     */
    private record Version(
            long budgetMicros, boolean isActive, long earliestMicros, long bindingMicros, long certainMicros) {}

    final int index;
    final Campaign campaign;
    /** Empty unless the campaign is paced. */
    final List<ReleasePeriod> periods;
    /** By the time at which callers received the bids. */
    final SpendSeries spend = new SpendSeries();
    /**
     * By the time at which callers sent the requests, which is the earliest at which a bid can have been funded. It is
     * null unless the campaign comes so near its budget that the two series can give different verdicts.
     */
    private @Nullable SpendSeries earliestSpend;

    /** Of each bid, in the order of {@link #addBid}. It is released by {@link #finishRecording}. */
    private IntArrayList latenciesMicros = new IntArrayList(0);

    private final List<Version> versions = new ArrayList<>(1);
    /** Spend that the wallet reported at the end and no caller saw. {@link AccountingChecker} bounds it. */
    private long unseenMicros;

    private long depletionMicros = NEVER;
    /** Includes the budgets of refused edits. */
    private long minBudgetMicros;

    private final int secondCount;
    /** Null unless the campaign is paced. */
    private @Nullable BitSet ampleSeconds;

    private CampaignHistory(int index, Workload workload) {
        this.index = index;
        campaign = workload.getCampaigns().get(index);
        secondCount = workload.getSpec().durationSeconds();
        periods = ReleasePeriod.listPeriods(
                campaign, workload.getStartTime(), workload.getStartTime().plusSeconds(secondCount));
        minBudgetMicros = campaign.budgetMicros();
        versions.add(new Version(campaign.budgetMicros(), true, -NEVER, -NEVER, -NEVER));
    }

    /** Returns a history without bids or edits for each of the workload's campaigns. */
    public static List<CampaignHistory> createHistories(Workload workload) {
        return IntStream.range(0, workload.getCampaigns().size())
                .mapToObj(index -> new CampaignHistory(index, workload))
                .toList();
    }

    /** Returns the finished history of each of the workload's campaigns. */
    static List<CampaignHistory> buildHistories(History history, long clockSkewMicros) {
        Workload workload = history.getWorkload();
        List<CampaignHistory> campaigns = createHistories(workload);
        history.forEachSecond((exchanges, _) -> {
            int[] winnerIndexes = exchanges.parallelStream()
                    .mapToInt(exchange ->
                            workload.findCampaignIndex(exchange.answer().getWinnerId()))
                    .toArray();
            for (int index = 0; index < winnerIndexes.length; index++) {
                Exchange exchange = exchanges.get(index);
                if (winnerIndexes[index] >= 0) {
                    campaigns.get(winnerIndexes[index]).addBid(exchange.sentMicros(), exchange.answer());
                }
            }
        });
        List<CampaignEdit> edits = workload.getEdits();
        for (EditResult result : history.getEditResults()) {
            CampaignEdit edit = edits.get(result.editIndex());
            campaigns.get(edit.campaignIndex()).addEdit(edit, result, clockSkewMicros, PROPAGATION_MICROS);
        }
        for (SpendPoll.Report report :
                history.findFinalPoll().map(SpendPoll::reports).orElse(List.of())) {
            CampaignHistory campaign = campaigns.get(report.campaignIndex());
            campaign.unseenMicros = Math.max(0, report.spentMicros() - campaign.spend.getTotalMicros());
        }
        campaigns.parallelStream().forEach(CampaignHistory::finishRecording);
        return campaigns;
    }

    public void addBid(long sentMicros, Answer answer) {
        spend.addBid(sentMicros + answer.latencyMicros(), answer.getSpentMicros());
        latenciesMicros.add(answer.latencyMicros());
    }

    /** Called once, between the last bid or edit and the first query. */
    public void finishRecording() {
        // A query asks for at most 5% of a budget, or for one maximum price.
        if (spend.getTotalMicros() + unseenMicros >= minBudgetMicros / 2 - campaign.maxBidPriceMicros()) {
            earliestSpend = spend.createEarlierCopy(latenciesMicros);
            earliestSpend.accumulateBids();
        }
        latenciesMicros = new IntArrayList(0);
        spend.accumulateBids();
        if (isPaced()) {
            ampleSeconds = AmpleRelease.findAmpleSeconds(
                    periods, spend, unseenMicros, campaign.maxBidPriceMicros(), secondCount);
        }
        if (versions.size() == 1 && campaign.budgetMicros() - spend.getTotalMicros() < campaign.bidPriceMicros()) {
            depletionMicros = spend.getLastBidMicros();
        }
    }

    boolean isPaced() {
        return !periods.isEmpty();
    }

    /** Whether the campaign is unpaced, or had so much released money during {@code exchange} that it must not be skipped. */
    boolean hasAmpleRelease(Exchange exchange) {
        return ampleSeconds == null
                || ampleSeconds.nextClearBit((int) (exchange.sentMicros() / ReleasePeriod.SECOND_MICROS))
                        > exchange.receivedMicros() / ReleasePeriod.SECOND_MICROS;
    }

    /** Only paced campaigns have a flight before any edit. */
    boolean mayBeInFlight(long fromMicros, long toMicros) {
        return !isPaced()
                || (toMicros >= periods.getFirst().startMicros()
                        && (campaign.endTime() == null
                                || fromMicros <= periods.getFirst().endMicros()));
    }

    /** Whether the campaign may have been active at some time in the interval. */
    boolean mayBeActive(long fromMicros, long toMicros) {
        return versions.size() == 1
                || findPossibleVersions(fromMicros, toMicros).stream().anyMatch(Version::isActive);
    }

    /** Returns the budget if the campaign was certainly active with it throughout the interval, otherwise 0. */
    long getCertainBudgetMicros(long fromMicros, long toMicros) {
        int versionIndex = versions.size() - 1;
        while (versions.get(versionIndex).earliestMicros() > toMicros) {
            versionIndex--;
        }
        Version version = versions.get(versionIndex);
        return version.isActive() && version.certainMicros() <= fromMicros ? version.budgetMicros() : 0;
    }

    long getChargedMicros(long timeMicros) {
        return spend.getSpendAt(timeMicros) + unseenMicros;
    }

    long getRemainderMicros(long timeMicros) {
        return getCertainBudgetMicros(timeMicros, timeMicros) - getChargedMicros(timeMicros);
    }

    public long getFinalRemainderMicros() {
        return versions.getLast().budgetMicros() - spend.getTotalMicros() - unseenMicros;
    }

    boolean endsExhausted() {
        return getFinalRemainderMicros() <= campaign.maxBidPriceMicros();
    }

    /** Whether received bids alone show that the campaign cannot fund any bid from {@code timeMicros} on. */
    boolean isDepleted(long timeMicros) {
        return timeMicros >= depletionMicros;
    }

    /** Whether at most {@code limitMicros} had been charged. Most campaigns stay below it, and need no search. */
    boolean isChargedAtMost(long limitMicros, long timeMicros, boolean includesBidsInFlight) {
        if (spend.getTotalMicros() + unseenMicros <= limitMicros) {
            return true;
        }
        if (limitMicros < 0) {
            return false;
        }
        SpendSeries series = includesBidsInFlight ? Objects.requireNonNull(earliestSpend) : spend;
        return series.getSpendAt(timeMicros) + unseenMicros <= limitMicros;
    }

    /** Returns the most by which received bids ever exceeded the budget. That is just before an edit, or at the end. */
    public long computeOverspendMicros() {
        long overspendMicros = 0;
        for (int next = 1; next <= versions.size(); next++) {
            long timeMicros = (next < versions.size() ? versions.get(next).earliestMicros() : NEVER) - 1;
            long budgetMicros = findPossibleVersions(timeMicros, timeMicros).stream()
                    .mapToLong(Version::budgetMicros)
                    .max()
                    .orElseThrow();
            overspendMicros = Math.max(overspendMicros, spend.getSpendAt(timeMicros) - budgetMicros);
        }
        return overspendMicros;
    }

    private List<Version> findPossibleVersions(long fromMicros, long toMicros) {
        List<Version> possible = new ArrayList<>();
        for (Version version : versions) {
            if (version.bindingMicros() <= fromMicros) {
                possible.clear();
            }
            if (version.earliestMicros() <= toMicros) {
                possible.add(version);
            }
        }
        return possible;
    }

    /** The campaign must bid as edited from {@code propagationMicros} after the edit's response. */
    public void addEdit(CampaignEdit edit, EditResult result, long clockSkewMicros, long propagationMicros) {
        boolean isRefused = result.status() == EditResult.Status.REFUSED;
        Version last = versions.getLast();
        boolean isActive = switch (edit.kind()) {
            case RAISE_BUDGET, LOWER_BUDGET -> last.isActive();
            case PAUSE, END, EXCLUDE -> false;
            case RESUME, INCLUDE -> true;
        };
        long decidedMicros =
                result.status() == EditResult.Status.UNKNOWN ? NEVER : result.receivedMicros() + clockSkewMicros;
        boolean bindsAtOnce = switch (edit.kind()) {
            case PAUSE, END, LOWER_BUDGET, EXCLUDE -> true;
            case RESUME, RAISE_BUDGET, INCLUDE -> false;
        };
        minBudgetMicros = Math.min(minBudgetMicros, edit.budgetMicros());
        versions.add(new Version(
                isRefused ? last.budgetMicros() : edit.budgetMicros(),
                isRefused ? last.isActive() : isActive,
                result.sentMicros() - clockSkewMicros,
                decidedMicros + (bindsAtOnce ? 0 : propagationMicros),
                decidedMicros + propagationMicros));
    }
}
