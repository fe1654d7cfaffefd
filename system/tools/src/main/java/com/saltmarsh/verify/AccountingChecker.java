package com.saltmarsh.verify;

import com.saltmarsh.load.record.SpendPoll.Report;
import com.saltmarsh.verify.CandidateIndex.Candidate;
import java.util.Collection;
import java.util.List;

/**
 * Checks that each campaign's final spend equals the bids that callers received. It may be higher only by its presumed
 * spend, and by its price for each request that it was eligible for and whose answer was lost.
 */
final class AccountingChecker {
    private final List<CampaignHistory> campaigns;
    private final long[] lostAnswerAllowancesMicros;

    AccountingChecker(List<CampaignHistory> campaigns) {
        this.campaigns = campaigns;
        lostAnswerAllowancesMicros = new long[campaigns.size()];
    }

    void addLostAnswer(Collection<Candidate> candidates) {
        candidates.forEach(
                candidate -> lostAnswerAllowancesMicros[candidate.campaign().index] += candidate.priceMicros());
    }

    Check checkFinalReports(List<Report> reports, boolean mayHaveLostGateway) {
        Violations violations = new Violations(Check.Name.ACCOUNTING);
        for (Report report : reports) {
            CampaignHistory entry = campaigns.get(report.campaignIndex());
            long excessMicros = report.spentMicros() - entry.spend.getTotalMicros();
            long allowanceMicros = lostAnswerAllowancesMicros[entry.index];
            if ((excessMicros < 0 && !report.stale()) || excessMicros > report.presumedMicros() + allowanceMicros) {
                violations.addViolation(
                        "%s has spentMicros=%d with presumedMicros=%d, but callers received %d micros and lost at most %d"
                                .formatted(
                                        entry.campaign.id(),
                                        report.spentMicros(),
                                        report.presumedMicros(),
                                        entry.spend.getTotalMicros(),
                                        allowanceMicros));
            } else if (report.presumedMicros() > 0 && !mayHaveLostGateway) {
                violations.addViolation("%s has presumedMicros=%d, but no gateway failed"
                        .formatted(entry.campaign.id(), report.presumedMicros()));
            }
        }
        long receivedMicros = campaigns.stream()
                .mapToLong(entry -> entry.spend.getTotalMicros())
                .sum();
        long staleCount = reports.stream().filter(Report::stale).count();
        String evidence = "received %d micros; reported %d, of which %d presumed%s"
                .formatted(
                        receivedMicros,
                        reports.stream().mapToLong(Report::spentMicros).sum(),
                        reports.stream().mapToLong(Report::presumedMicros).sum(),
                        staleCount == 0 ? "" : "; " + staleCount + " final reports are stale");
        return violations.toCheck(
                !reports.isEmpty() && staleCount == 0 && receivedMicros > 0,
                reports.isEmpty() ? "no final spend report" : evidence);
    }
}
