package com.saltmarsh.verify;

import static com.saltmarsh.verify.Violations.formatSeconds;

import com.saltmarsh.load.record.EditResult;
import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.load.record.SpendPoll.Report;
import com.saltmarsh.load.record.SpendPoll.Scope;
import com.saltmarsh.load.workload.CampaignEdit;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Checks P4: reports are available, consistent, never decrease, and include the bids that callers received. */
final class ReportChecker {
    private static final long MAX_LAG_MICROS = 2_000_000;

    private final History history;
    private final List<CampaignHistory> campaigns;
    private final FaultSchedule schedule;
    private final long clockSkewMicros;

    ReportChecker(History history, List<CampaignHistory> campaigns, FaultSchedule schedule, long clockSkewMicros) {
        this.history = history;
        this.campaigns = campaigns;
        this.schedule = schedule;
        this.clockSkewMicros = clockSkewMicros;
    }

    Check checkReports(long maxRefusalMicros) {
        Violations violations = new Violations(Check.Name.P4);
        checkContents(violations);
        history.getPolls().forEach(poll -> checkAvailability(poll, violations));
        long reportCount = history.getPolls().stream()
                .flatMap(poll -> poll.reports().stream())
                .filter(report -> report.spentMicros() > 0)
                .count();
        for (Incident incident : schedule.incidents) {
            long refusalMicros = computeLongestRefusalMicros(incident);
            int second = Math.clamp(
                    incident.getStartMicros() / 1_000_000,
                    0,
                    history.getWorkload().getSpec().durationSeconds() - 1);
            long limitMicros = incident.computeRefusalLimitMicros(
                    maxRefusalMicros, history.countGateways(second), history.getLeaseTtlMicros());
            if (refusalMicros > limitMicros && !incident.exceedsFaultModel()) {
                violations.addViolation("after %s, no report was current for %s"
                        .formatted(incident.describeFaults(), formatSeconds(refusalMicros)));
            }
        }
        return violations.toCheck(
                reportCount > 0,
                "%d reports with spend in %d polls"
                        .formatted(reportCount, history.getPolls().size()));
    }

    long countWrongReports() {
        Violations violations = new Violations(Check.Name.P4);
        checkContents(violations);
        return violations.getCount();
    }

    private void checkContents(Violations violations) {
        // Polls overlap, and a report need only be as high as those received before it was requested.
        Queue<SpendPoll> openPolls = new PriorityQueue<>(Comparator.comparingLong(SpendPoll::receivedMicros));
        long[] highestSpentMicros = new long[campaigns.size()];
        for (SpendPoll poll : history.getPolls()) {
            while (!openPolls.isEmpty() && openPolls.element().receivedMicros() < poll.sentMicros()) {
                for (Report report : openPolls.remove().reports()) {
                    int index = report.campaignIndex();
                    highestSpentMicros[index] = Math.max(highestSpentMicros[index], report.spentMicros());
                }
            }
            openPolls.add(poll);
            checkCampaignCount(poll, violations);
            for (Report report : poll.reports()) {
                String error = findReportError(poll, report, highestSpentMicros[report.campaignIndex()]);
                if (error != null) {
                    violations.addViolation("at %s, the report of %s %s: %s"
                            .formatted(
                                    formatSeconds(poll.sentMicros()),
                                    campaigns
                                            .get(report.campaignIndex())
                                            .campaign
                                            .id(),
                                    error,
                                    report));
                }
            }
        }
    }

    /** The other checks cover what an edit means for bids. */
    Check checkEdits() {
        Violations violations = new Violations(Check.Name.EDITS);
        long acknowledgedCount = 0;
        for (EditResult result : history.getEditResults()) {
            if (result.status() == EditResult.Status.ACKNOWLEDGED) {
                acknowledgedCount++;
            } else if (schedule.isHealthy(result.sentMicros(), result.receivedMicros())
                    && !isRefusalJustified(result)) {
                violations.addViolation("%s ended as %s"
                        .formatted(history.getWorkload().getEdits().get(result.editIndex()), result));
            }
        }
        history.findFinalPoll()
                .filter(poll -> schedule.isHealthy(poll.sentMicros(), poll.receivedMicros()))
                .ifPresent(poll -> {
                    for (Report report : poll.reports()) {
                        CampaignHistory entry = campaigns.get(report.campaignIndex());
                        if (report.leasedMicros() > 0
                                && !(entry.mayBeActive(poll.sentMicros() - MAX_LAG_MICROS, poll.receivedMicros())
                                        && entry.mayBeInFlight(
                                                poll.sentMicros() - MAX_LAG_MICROS, poll.receivedMicros()))) {
                            violations.addViolation("%s is paused or has ended, but holds leasedMicros=%d"
                                    .formatted(entry.campaign.id(), report.leasedMicros()));
                        }
                    }
                });
        return violations.toCheck(
                acknowledgedCount > 0,
                "%d of %d edits acknowledged"
                        .formatted(acknowledgedCount, history.getEditResults().size()));
    }

    /** Whether the edit's budget may have been below the spend. */
    private boolean isRefusalJustified(EditResult result) {
        CampaignEdit edit = history.getWorkload().getEdits().get(result.editIndex());
        return result.status() == EditResult.Status.REFUSED
                && edit.kind() == CampaignEdit.Kind.LOWER_BUDGET
                && !campaigns
                        .get(edit.campaignIndex())
                        .isChargedAtMost(
                                edit.budgetMicros(),
                                result.receivedMicros() + clockSkewMicros,
                                /* includesBidsInFlight= */ true);
    }

    /** Returns the longest time from a poll during the traffic until that poll or a later one got a current report. */
    long computeLongestRefusalMicros(Incident incident) {
        long longestMicros = 0;
        long nextSuccessMicros = history.getWorkload().getSpec().durationSeconds() * 1_000_000L;
        for (SpendPoll poll : history.getPolls().reversed()) {
            if (poll.isCurrent()) {
                nextSuccessMicros = Math.min(nextSuccessMicros, poll.receivedMicros());
            }
            if (schedule.isLatestIncident(incident, poll.sentMicros())) {
                longestMicros = Math.max(longestMicros, nextSuccessMicros - poll.sentMicros());
            }
        }
        return longestMicros;
    }

    private void checkAvailability(SpendPoll poll, Violations violations) {
        boolean isExpected = poll.scope() == Scope.UNRESPONSIVE_REPLICA
                && schedule.incidents.stream().anyMatch(incident -> incident.mayHaveDeadReplica(poll.sentMicros()));
        if (!poll.isSettled() && !isExpected && schedule.isHealthy(poll.sentMicros(), poll.receivedMicros())) {
            violations.addViolation(
                    "the poll of scope=%s from %s to %s was refused, stale or in doubt outside any fault window"
                            .formatted(
                                    poll.scope(),
                                    formatSeconds(poll.sentMicros()),
                                    formatSeconds(poll.receivedMicros())));
        }
    }

    private void checkCampaignCount(SpendPoll poll, Violations violations) {
        if (poll.scope() != Scope.ONE_CAMPAIGN
                && !poll.reports().isEmpty()
                && poll.reports().size() != campaigns.size()) {
            violations.addViolation("the poll at %s lists %d of %d campaigns"
                    .formatted(formatSeconds(poll.sentMicros()), poll.reports().size(), campaigns.size()));
        }
    }

    private @Nullable String findReportError(SpendPoll poll, Report report, long earlierSpentMicros) {
        SpendSeries spend = campaigns.get(report.campaignIndex()).spend;
        long spentMicros = report.spentMicros();
        if (spentMicros + report.leasedMicros() + report.inDoubtMicros() + report.availableMicros()
                        != report.budgetMicros()
                || (report.presumedMicros() | report.leasedMicros() | report.inDoubtMicros() | report.availableMicros())
                        < 0
                || report.presumedMicros() > spentMicros) {
            return "does not add up to its budget";
        }
        if (spentMicros < earlierSpentMicros) {
            return "decreased from spentMicros=" + earlierSpentMicros;
        }
        if (report.stale()) {
            return null;
        }
        if (spentMicros < spend.getSpendAt(poll.sentMicros() - MAX_LAG_MICROS - clockSkewMicros)) {
            return "lacks bids that were received more than 2 s earlier";
        }
        if (schedule.mayHaveClockJump(poll.receivedMicros())) {
            return null;
        }
        if (report.asOfMicros() < poll.sentMicros() - MAX_LAG_MICROS - clockSkewMicros) {
            return "has an as_of more than 2 s old, and is not marked stale";
        }
        return spentMicros < spend.getSpendAt(report.asOfMicros() - clockSkewMicros)
                ? "lacks bids that were received before its as_of"
                : null;
    }
}
