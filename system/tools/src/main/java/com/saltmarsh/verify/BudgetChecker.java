package com.saltmarsh.verify;

import static com.saltmarsh.verify.Violations.formatSeconds;

import com.saltmarsh.load.record.History;
import com.saltmarsh.load.record.SpendPoll;
import com.saltmarsh.verify.StallTracker.Stall;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Checks that no more and no less than each budget could be spent. A lost slice still shows as leased, and a campaign
 * with other money bids on, so stranded money is visible only in campaigns that run to exhaustion after the fault.
 */
final class BudgetChecker {
    private static final long RETURN_LIMIT_MICROS = 30_000_000;
    /** How long a healthy cluster may take to recall the last slices of a campaign. */
    private static final long RECALL_LIMIT_MICROS = 2_000_000;

    private final History history;
    private final List<CampaignHistory> campaigns;
    private final List<CampaignHistory> exhaustedCampaigns;
    private final FaultSchedule schedule;
    private final List<Stall> stalls;
    private final List<SpendPoll> pollsInDoubt;

    BudgetChecker(History history, List<CampaignHistory> campaigns, FaultSchedule schedule, List<Stall> stalls) {
        this.history = history;
        this.campaigns = campaigns;
        this.schedule = schedule;
        this.stalls = stalls;
        exhaustedCampaigns =
                campaigns.stream().filter(CampaignHistory::endsExhausted).toList();
        pollsInDoubt = history.getPolls().stream()
                .filter(poll -> poll.sumInDoubtMicros() > 0)
                .toList();
    }

    Check checkNoOverspend() {
        Violations violations = new Violations(Check.Name.P1);
        for (CampaignHistory entry : campaigns) {
            long overspendMicros = entry.computeOverspendMicros();
            if (overspendMicros > 0) {
                violations.addViolation(
                        "%s exceeded its budget by %d micros".formatted(entry.campaign.id(), overspendMicros));
            }
        }
        return violations.toCheck(
                !exhaustedCampaigns.isEmpty(),
                "%d campaigns bid, and %d reached their budget"
                        .formatted(
                                campaigns.stream()
                                        .filter(entry -> entry.spend.getTotalMicros() > 0)
                                        .count(),
                                exhaustedCampaigns.size()));
    }

    Check checkExhaustion() {
        Violations violations = new Violations(Check.Name.EXHAUSTION);
        for (Stall stall : stalls) {
            long recallStartMicros = stall.endMicros() - RECALL_LIMIT_MICROS;
            if (stall.isFinal()
                    && stall.startMicros() <= recallStartMicros
                    && schedule.isHealthy(recallStartMicros, stall.endMicros())) {
                violations.addViolation(stall.describeStall());
            }
        }
        return violations.toCheck(
                !exhaustedCampaigns.isEmpty(),
                "%d campaigns ended within one price of their budget".formatted(exhaustedCampaigns.size()));
    }

    Check checkReturn() {
        Violations violations = new Violations(Check.Name.P3);
        int provenCount = 0;
        for (Incident incident : schedule.incidents) {
            long deadlineMicros = Math.max(
                    incident.faults().getLast().startMicros() + history.getLeaseTtlMicros() + RETURN_LIMIT_MICROS,
                    incident.exceedsFaultModel() ? incident.computeWindowEndMicros() : 0);
            findStalls(incident).stream()
                    .filter(stall -> stall.endMicros() > deadlineMicros)
                    .forEach(stall -> violations.addViolation("after %s, %s; %s"
                            .formatted(incident.describeFaults(), stall.describeStall(), diagnoseStall(stall))));
            findPollsInDoubt(incident).stream()
                    .filter(poll -> poll.sentMicros() > deadlineMicros)
                    .forEach(poll -> violations.addViolation("after %s, %d micros were still in doubt at %s"
                            .formatted(
                                    incident.describeFaults(),
                                    poll.sumInDoubtMicros(),
                                    formatSeconds(poll.sentMicros()))));
            // A budget that is exhausted only after the deadline does not show that its money returned in time.
            provenCount += findReturnMicros(incident).orElse(Long.MAX_VALUE) <= deadlineMicros ? 1 : 0;
        }
        return violations.toCheck(
                provenCount > 0,
                schedule.incidents.isEmpty()
                        ? "no fault"
                        : "whole budgets were spent, and none stayed stranded, after %d of %d faults"
                                .formatted(provenCount, schedule.incidents.size()));
    }

    /**
     * Returns the time by which a budget had been spent to the end after the fault, the last stall had ended, and no
     * money was in doubt. It is empty if the run ended before that.
     */
    OptionalLong findReturnMicros(Incident incident) {
        List<Stall> incidentStalls = findStalls(incident);
        List<SpendPoll> polls = findPollsInDoubt(incident);
        OptionalLong firstExhaustionMicros = exhaustedCampaigns.stream()
                .mapToLong(entry -> entry.spend.getLastBidMicros())
                .filter(timeMicros -> timeMicros > incident.faults().getLast().startMicros())
                .min();
        boolean endsInDoubt = history.findFinalPoll().filter(polls::contains).isPresent();
        if (firstExhaustionMicros.isEmpty()
                || endsInDoubt
                || incidentStalls.stream().anyMatch(Stall::isFinal)) {
            return OptionalLong.empty();
        }
        return LongStream.concat(
                        LongStream.of(firstExhaustionMicros.getAsLong(), findLastDoubtMicros(incident)),
                        incidentStalls.stream().mapToLong(Stall::endMicros))
                .max();
    }

    /**
     * Returns the longest time for which money was seen in doubt, or stalled outside the wallet. A stall counts from its
     * own start, because a late recall can cause one long after the fault's money has returned.
     */
    long computeStrandedMicros(Incident incident) {
        return findStalls(incident).stream()
                .filter(stall -> findLastReport(stall)
                        .filter(report -> wasGrantable(stall, report))
                        .isEmpty())
                .mapToLong(stall -> stall.endMicros() - Math.max(stall.startMicros(), incident.getStartMicros()))
                .reduce(findLastDoubtMicros(incident) - incident.getStartMicros(), Math::max);
    }

    /** Returns the last time at which money was in doubt after the fault, or else the fault's start. */
    private long findLastDoubtMicros(Incident incident) {
        return findPollsInDoubt(incident).stream()
                .mapToLong(SpendPoll::sentMicros)
                .reduce(incident.getStartMicros(), Math::max);
    }

    /**
     * Returns the time from which reports show that every cell had reported after the fault or had been closed, with no
     * money in doubt. A lost gateway's money is then back in the wallet. Unlike {@link #findReturnMicros}, this does not
     * depend on demand, but it trusts the ledger, so no check uses it.
     */
    OptionalLong findSettlementMicros(Incident incident, long clockSkewMicros) {
        long faultMicros = incident.faults().getLast().startMicros() + clockSkewMicros;
        OptionalLong settlementMicros = OptionalLong.empty();
        for (SpendPoll poll : history.getPolls()) {
            if (!schedule.isLatestIncident(incident, poll.receivedMicros())
                    || schedule.mayHaveClockJump(poll.receivedMicros())) {
                continue;
            }
            if (poll.reports().stream()
                    .anyMatch(report -> report.asOfMicros() <= faultMicros || report.inDoubtMicros() > 0)) {
                settlementMicros = OptionalLong.empty();
            } else if (settlementMicros.isEmpty() && poll.isCurrent()) {
                settlementMicros = OptionalLong.of(poll.receivedMicros());
            }
        }
        return settlementMicros;
    }

    /** Says where the ledger had the money. The violation stands either way, because callers could not spend it. */
    private String diagnoseStall(Stall stall) {
        return findLastReport(stall)
                .map(report -> "the report as of %s has leasedMicros=%d and inDoubtMicros=%d, so %s"
                        .formatted(
                                formatSeconds(report.asOfMicros()),
                                report.leasedMicros(),
                                report.inDoubtMicros(),
                                wasGrantable(stall, report)
                                        ? "the wallet had money and did not grant it in time"
                                        : "cells may hold the rest of the budget"))
                .orElse("the record has no earlier report of this campaign");
    }

    private Optional<SpendPoll.Report> findLastReport(Stall stall) {
        return history.getPolls().reversed().stream()
                .filter(poll -> poll.receivedMicros() <= stall.endMicros())
                .flatMap(poll -> poll.reports().stream())
                .filter(report -> report.campaignIndex() == stall.campaign().index)
                .findFirst();
    }

    private static boolean wasGrantable(Stall stall, SpendPoll.Report report) {
        long remainingMicros = report.budgetMicros() - stall.campaign().getChargedMicros(stall.endMicros());
        return remainingMicros - report.leasedMicros() - report.inDoubtMicros()
                >= stall.campaign().campaign.maxBidPriceMicros();
    }

    private List<Stall> findStalls(Incident incident) {
        return stalls.stream()
                .filter(stall -> schedule.isLatestIncident(incident, stall.startMicros()))
                .toList();
    }

    private List<SpendPoll> findPollsInDoubt(Incident incident) {
        return pollsInDoubt.stream()
                .filter(poll -> schedule.isLatestIncident(incident, poll.receivedMicros()))
                .toList();
    }
}
