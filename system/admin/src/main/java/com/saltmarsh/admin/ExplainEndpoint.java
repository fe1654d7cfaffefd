package com.saltmarsh.admin;

import static com.saltmarsh.campaign.Dollars.CPM;
import static com.saltmarsh.campaign.Dollars.TOTAL;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.TimeZones;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PacingStatus;
import com.saltmarsh.protocol.ledger.SpendReport;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Says why a campaign is not spending, from the ledger and from a replay of recent requests on this replica. */
final class ExplainEndpoint {

    record Reason(String code, String message) {}

    record Explanation(
            String campaignId,
            List<Reason> reasons,
            long budgetMicros,
            long spentMicros,
            long inDoubtMicros,
            boolean stale,
            AuctionReplay.Result sample) {}

    private static final DateTimeFormatter LOCAL_TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss VV", Locale.ROOT);
    private static final Duration INDEX_TTL = Duration.ofMinutes(10);

    private final WalletAccess wallet;
    private final LedgerClient ledgerClient;
    private final Clock clock;
    private final ReportAgeMonitor reportAges;
    private volatile ReplayIndex replayIndex = new ReplayIndex();
    private volatile long lastCallNanos;

    ExplainEndpoint(WalletAccess wallet, Clock clock, ReportAgeMonitor reportAges) {
        this.reportAges = reportAges;
        this.wallet = wallet;
        this.ledgerClient = new LedgerClient(wallet);
        this.clock = clock;
    }

    /** Frees the index of the campaigns once no call has used it for {@link #INDEX_TTL}. */
    void dropIdleIndex() {
        if (clock.getNanos() - lastCallNanos > INDEX_TTL.toNanos()) {
            replayIndex = new ReplayIndex();
            lastCallNanos = clock.getNanos();
        }
    }

    /** Synchronized, so that replays use at most one core and one campaign index. */
    synchronized void explainCampaign(HttpExchange exchange) {
        lastCallNanos = clock.getNanos();
        int index = ledgerClient.requireCampaignIndex(exchange.getPathParameter("id"));
        List<byte[]> requests = wallet.requestSamples().join();
        long nowMillis = clock.getEpochMillis();
        Map<Long, Long> overdueLeases = reportAges.findOverdueLeases(LedgerClient.TIMEOUT);
        LedgerView ledger = ledgerClient.copyLedger();
        Campaign campaign = ledger.getCampaigns().getCampaign(index);
        SpendReport report = ledger.getSpendReport(index, nowMillis, overdueLeases);
        boolean isStale = report.isStale(clock.getEpochMillis());
        AuctionReplay.Result sample =
                AuctionReplay.replayRequests(requests, ledger.getCampaigns(), replayIndex, campaign, nowMillis);
        List<Reason> reasons = new ArrayList<>();
        addScheduleReasons(campaign, Instant.ofEpochMilli(nowMillis), reasons);
        long priceMicros = Objects.requireNonNullElse(sample.lowestPriceMicros(), campaign.bidPriceMicros());
        // Nothing is released outside the flight or during a pause.
        if (reasons.isEmpty()) {
            addPacingReason(
                    campaign,
                    priceMicros,
                    ledger.getCampaigns().getAccounts().getPacingStatus(index, priceMicros),
                    reasons);
        }
        addBudgetReasons(priceMicros, report, reasons);
        addTrafficReasons(campaign, sample, reasons);
        var explanation = new Explanation(
                campaign.id(),
                reasons,
                report.budgetMicros(),
                report.spentMicros(),
                report.inDoubtMicros(),
                isStale,
                sample);
        Exchanges.sendJson(exchange, 200, ApiJson.MAPPER.valueToTree(explanation));
    }

    private static void addScheduleReasons(Campaign campaign, Instant now, List<Reason> reasons) {
        if (campaign.status() == Campaign.Status.PAUSED) {
            reasons.add(new Reason("paused", "The campaign is paused."));
        }
        if (campaign.startTime() != null && now.isBefore(campaign.startTime())) {
            reasons.add(
                    new Reason("not_started", "It starts at %s; the time is %s.".formatted(campaign.startTime(), now)));
        }
        if (campaign.endTime() != null && !now.isBefore(campaign.endTime())) {
            reasons.add(new Reason("ended", "It ended at %s; the time is %s.".formatted(campaign.endTime(), now)));
        }
    }

    private static void addPacingReason(
            Campaign campaign, long priceMicros, PacingStatus status, List<Reason> reasons) {
        Pacing pacing = campaign.pacing();
        String nextRelease = status.nextReleaseMillis() == Long.MAX_VALUE
                        || (pacing.hasDailyBudget() && pacing.dailyBudgetMicros() < priceMicros)
                ? ""
                : " It can bid again at %s.".formatted(formatLocalTime(status.nextReleaseMillis(), pacing.timeZone()));
        switch (status.limit()) {
            case NONE -> {}
            case PACED ->
                reasons.add(new Reason(
                        "paced",
                        "It has used the money that even pacing has released so far, and one bid costs $%s.%s"
                                .formatted(TOTAL.formatMicros(priceMicros), nextRelease)));
            case DAILY_BUDGET_REACHED ->
                reasons.add(new Reason(
                        "daily_budget_reached",
                        "$%s of the $%s daily budget is spent today, and one bid costs $%s.%s"
                                .formatted(
                                        TOTAL.formatMicros(status.todaySpentMicros()),
                                        TOTAL.formatMicros(pacing.dailyBudgetMicros()),
                                        TOTAL.formatMicros(priceMicros),
                                        nextRelease)));
        }
    }

    private static String formatLocalTime(long epochMillis, String zoneName) {
        ZoneId zone = TimeZones.resolveZone(zoneName);
        return LOCAL_TIME.format(
                Instant.ofEpochSecond(Math.ceilDiv(epochMillis, 1_000)).atZone(zone));
    }

    private static void addBudgetReasons(long priceMicros, SpendReport report, List<Reason> reasons) {
        long unspentMicros = report.budgetMicros() - report.spentMicros();
        if (unspentMicros < priceMicros) {
            reasons.add(new Reason(
                    "exhausted",
                    "$%s of the $%s budget is left, and one bid costs $%s."
                            .formatted(
                                    TOTAL.formatMicros(unspentMicros),
                                    TOTAL.formatMicros(report.budgetMicros()),
                                    TOTAL.formatMicros(priceMicros))));
        }
        if (report.inDoubtMicros() > 0) {
            reasons.add(new Reason(
                    "in_doubt",
                    "$%s of the unspent $%s is held by an unreachable cell until its lease settles."
                            .formatted(TOTAL.formatMicros(report.inDoubtMicros()), TOTAL.formatMicros(unspentMicros))));
        }
    }

    private static void addTrafficReasons(Campaign campaign, AuctionReplay.Result sample, List<Reason> reasons) {
        if (sample.impressions() == 0) {
            reasons.add(new Reason("no_traffic", "The gateways have no recent billable request."));
        } else if (sample.matching() == 0) {
            String rules = sample.exclusions().stream()
                    .map(exclusion -> "In %d, %s (%s)."
                            .formatted(exclusion.impressions(), exclusion.description(), exclusion.rule()))
                    .collect(Collectors.joining(" "));
            reasons.add(new Reason(
                    "no_matching_requests",
                    "None of %d recent impressions fits its targeting and creatives. %s"
                            .formatted(sample.impressions(), rules)));
        }
        if (sample.winning() == 0 && sample.lowestFloorMicros() != null) {
            reasons.add(new Reason(
                    "below_floor",
                    "%d of %d matching impressions have a floor above its maximum of $%s CPM; the lowest is $%s CPM."
                            .formatted(
                                    sample.belowFloor(),
                                    sample.matching(),
                                    CPM.formatMicros(campaign.maxBidPriceMicros()),
                                    CPM.formatMicros(sample.lowestFloorMicros()))));
        }
        if (sample.winning() == 0 && sample.lowestWinningPriceMicros() != null) {
            reasons.add(new Reason(
                    "outbid",
                    "%d of %d matching impressions go to a price above its $%s CPM; the lowest is $%s CPM."
                            .formatted(
                                    sample.outbid(),
                                    sample.matching(),
                                    CPM.formatMicros(campaign.bidPriceMicros()),
                                    CPM.formatMicros(sample.lowestWinningPriceMicros()))));
        }
    }
}
