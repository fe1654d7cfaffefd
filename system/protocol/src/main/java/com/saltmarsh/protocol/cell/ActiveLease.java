package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.LeaseTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Everything that a gateway has under one cell lease. A new lease starts with no money and no streams. */
final class ActiveLease {
    final long id;
    final CellWallet wallet;
    final GrantRoute route;
    final LeaseLog log;
    final SpendReporter reporter;
    final StreamRouter router;
    final CellAdmission admission;
    final ReceiptRecorder recorder;
    final RequestPipeline pipeline;
    final BatchPipeline batchPipeline;
    final StreamTable streamTable;
    final WitnessTable witnessTable;

    private final RequestPrefetcher prefetcher = new RequestPrefetcher();
    private final OfferFunder funder;
    private final CellConfig config;
    private final Clock clock;
    private final Ticker ticker;
    private final Catalog catalog;
    private final GrantRequester grants;
    private final SupersededEntries supersededEntries;
    private final ExclusionBarrier exclusionBarrier;
    private final @Nullable EmbeddedBidder embeddedBidder;
    private final Function<byte[], List<Candidate>> candidateLister = this::listCandidates;
    private CellPhase phase = CellPhase.SERVING;
    /** The wallet's catalog version when the lease began. No bidder gets requests with an older catalog. */
    private long requiredCatalogVersion = Long.MAX_VALUE;

    ActiveLease(
            long id,
            CellConfig config,
            Clock clock,
            WalletLink link,
            GrantRoute route,
            Catalog catalog,
            ReceiptLog receiptLog,
            EventListener listener,
            @Nullable EmbeddedBidder embeddedBidder) {
        this.id = id;
        this.route = route;
        this.embeddedBidder = embeddedBidder;
        this.config = config;
        this.clock = clock;
        this.catalog = catalog;
        long deadlineNanos = config.deadline().toNanos();
        List<BidderStream> streams = new ArrayList<>();
        ticker = new Ticker(clock);
        wallet = new CellWallet(ticker, config.canAwaitRecall());
        log = new LeaseLog(id, receiptLog, ticker, new LedgerClock(clock));
        var limiter = new GrantLimiter(clock, deadlineNanos);
        var unusedGrants = new UnusedGrants(wallet);
        witnessTable = new WitnessTable(streams, config.terms(), deadlineNanos, log, clock, ticker, this::onWitnessed);
        reporter = new SpendReporter(
                id, config, clock, link, route, wallet, unusedGrants, limiter, log, streams, witnessTable);
        supersededEntries = new SupersededEntries(ticker);
        exclusionBarrier = new ExclusionBarrier(streams, catalog.getVersion());
        var selector = new CandidateSelector(wallet, supersededEntries);
        funder = new OfferFunder(wallet, selector, unusedGrants, reporter, ticker);
        grants = new GrantRequester(id, funder, selector, limiter, link, route, clock, config);
        recorder = new ReceiptRecorder(id, config, clock, link, log, selector);
        var tuning = GatewayTuning.create(deadlineNanos);
        router = new StreamRouter(streams, tuning, log, recorder::getAverageStoreNanos, clock.getNanos());
        admission = new CellAdmission(tuning, router);
        pipeline =
                new RequestPipeline(deadlineNanos, clock, router, admission, funder, grants, recorder, reporter, log);
        batchPipeline = new BatchPipeline(clock, pipeline, router, wallet, funder, reporter, log);
        streamTable = new StreamTable(streams, wallet, pipeline, witnessTable, log, tuning, ticker, listener);
        for (int campaignIndex = 0; campaignIndex < catalog.size(); campaignIndex++) {
            if (catalog.getEntry(campaignIndex).revision() != 0) {
                wallet.putCampaign(catalog.getEntry(campaignIndex));
            }
        }
    }

    boolean isServing() {
        return phase == CellPhase.SERVING;
    }

    /** Returns whether a worker still has a response with this lease's bids. This works after the lease's close too. */
    boolean hasOpenDelivery() {
        return pipeline.deliveries.hasOpenDelivery() || batchPipeline.hasOpenDelivery();
    }

    private int getInFlightCount() {
        return pipeline.getInFlightCount() + batchPipeline.getInFlightCount();
    }

    /** Returns false if each request of {@code batches} must be submitted by itself. */
    boolean tryStartBatches(List<RankedBatch> batches) {
        if (embeddedBidder == null || !isServing() || config.terms().durability() == LeaseTerms.Durability.QUORUM) {
            return false;
        }
        prefetcher.prefetchBatches(batches, wallet);
        return batchPipeline.tryStartBatches(batches, embeddedBidder);
    }

    void onLogSynced(long position) {
        log.onSynced(position);
        batchPipeline.onLogSynced();
        pipeline.onLogSynced();
    }

    boolean isReady() {
        return isServing()
                && reporter.isLeaseValid(clock.getNanos())
                && !reporter.lacksQuorum()
                && !log.isStalled()
                && router.countRoutableStreams() > 0;
    }

    /** Lets the requests in flight finish, then ends every stream and gives the lease back. */
    void startDrain() {
        phase = CellPhase.DRAINING;
    }

    /** Stops at once. Later reports can still close the streams whose bidders have not reported. */
    void abortLease(String cause) {
        startDrain();
        batchPipeline.splitAllBatches();
        pipeline.abortRequests();
        streamTable.endAllStreams(cause, clock.getNanos());
    }

    void applyReply(ReportReply reply) {
        router.setPricerName(reply.pricerName());
        recorder.onReportAnswered(reporter.getReportAgeNanos());
        requiredCatalogVersion = Math.min(requiredCatalogVersion, reply.catalogVersion());
        if (reporter.isTimeCorrected()) {
            // The next lease starts on the corrected time, so no log has receipts of both times.
            startDrain();
        }
        if (isServing()) {
            streamTable.updateStreams(reply);
            long embeddedStreamId = witnessTable.findEmbeddedStreamId(reply.successorIds());
            if (embeddedBidder != null && embeddedStreamId != 0) {
                streamTable.addEmbeddedStream(embeddedStreamId);
                embeddedBidder.startStream(id, embeddedStreamId);
            }
        }
    }

    CellStatus getStatus() {
        return new CellStatus(
                id,
                router.countRoutableStreams() - (getEmbeddedState() == EmbeddedState.SERVING ? 1 : 0),
                witnessTable.countDegradedStreams(),
                router.countBlockedStreams(),
                router.countStreamsLackingPricer(),
                admission.computeRequiredBidderCount(),
                getInFlightCount(),
                catalog.getVersion(),
                reporter.getReportAgeNanos(),
                Math.max(0, log.getSyncedPosition() - log.getBackedUpPosition()));
    }

    /** Returns {@link EmbeddedState#STARTING} also if the gateway has no embedded bidder. */
    EmbeddedState getEmbeddedState() {
        if (router.hasPricer()) {
            return EmbeddedState.OFF;
        }
        BidderStream stream = streamTable.findEmbeddedStream();
        if (stream == null || stream.state != BidderStream.State.READY) {
            return EmbeddedState.STARTING;
        }
        if (router.isRoutable(stream)) {
            return EmbeddedState.SERVING;
        }
        return stream.chain.getNextCopies().canCopyOffers() ? EmbeddedState.BLOCKED : EmbeddedState.LACKS_COPIES;
    }

    /** Returns {@code previous} if it is still accurate, and null if the embedded bidder takes no requests. */
    @Nullable
    RankingPermit renewRankingPermit(@Nullable RankingPermit previous) {
        BidderStream stream = streamTable.findEmbeddedStream();
        long nowNanos = clock.getNanos();
        if (stream == null
                || !isServing()
                || !reporter.isLeaseValid(nowNanos)
                || log.isStalled()
                || !router.isRoutable(stream)) {
            return null;
        }
        long expiryNanos = nowNanos + Math.min(RankingPermit.TTL_NANOS, reporter.getLeaseExpiryNanos() - nowNanos);
        int candidateLimit = funder.getCandidateLimit();
        return previous != null && previous.isCurrent(expiryNanos, candidateLimit, stream.slices.balances)
                ? previous
                : new RankingPermit(expiryNanos, candidateLimit, log.getLedgerClock(), stream.slices.balances);
    }

    /** See {@link RequestPrefetcher}. */
    void prefetchRequests(List<? extends Caller> callers) {
        BidderStream stream = streamTable.findEmbeddedStream();
        if (stream != null) {
            prefetcher.prefetchRequests(callers, wallet, stream.slices.balances);
        }
    }

    private List<Candidate> listCandidates(byte[] body) {
        return embeddedBidder == null
                ? List.of()
                : embeddedBidder.listCandidates(body, OfferFunder.CANDIDATE_LIMIT_AFTER_REFUSAL, log.getTimeMillis());
    }

    private void onWitnessed(PendingRequest request) {
        pipeline.onWitnessed(request);
    }

    void putCampaign(CatalogEntry entry) {
        CellAccount account = wallet.findAccount(entry.campaignIndex());
        exclusionBarrier.onEntry(entry, /* isNew= */ account == null);
        if (account != null) {
            supersededEntries.supersedeEntry(account, entry);
        }
        wallet.putCampaign(entry);
    }

    void applyNotice(BudgetNotice notice) {
        wallet.applyNotice(notice);
    }

    long poll(boolean warmingUp) {
        long nowNanos = clock.getNanos();
        boolean ticked = ticker.tryTick();
        supersededEntries.setTime(log.getTimeMillis());
        // The requests of the batches that this splits need this poll's timers.
        long batchDelayNanos = batchPipeline.advanceBatches(nowNanos);
        long delayNanos = pipeline.runTimers();
        if (embeddedBidder != null && embeddedBidder.deliverMessages()) {
            // Its offers join this poll's sync, and may need grants.
            delayNanos = pipeline.runTimers();
        }
        funder.cascadeDetector.prefetchRunnersUp(candidateLister);
        delayNanos = Math.min(
                delayNanos,
                witnessTable.bypassLateWitnesses(
                        ticked, router.getSwitchCostNanos(), pipeline::tryAbandonWitnesses, nowNanos));
        log.requestSync(ticked);
        pipeline.sendResponses();
        long boundVersion = exclusionBarrier.findBoundVersion(catalog.getVersion());
        long confirmedVersion = Math.min(
                pipeline.deliveries.confirmCatalogVersion(boundVersion),
                batchPipeline.confirmCatalogVersion(boundVersion));
        if (ticked) {
            streamTable.endInactiveStreams(config.timeouts().streamTimeout(), nowNanos);
            witnessTable.checkWitnesses();

            wallet.sweepAccounts();
            funder.suspender.resumeCandidates();
            supersededEntries.removeExpiredEntries();
            router.onTick(nowNanos);
            admission.onTick();
        }
        if (!isServing() && getInFlightCount() == 0) {
            streamTable.endAllStreams("the gateway is draining", nowNanos);
        }
        // The responses and the ended streams may have caused retries.
        delayNanos = Math.min(delayNanos, router.sendBatchesIfDue(nowNanos));
        delayNanos = Math.min(
                delayNanos,
                streamTable.sendUpdates(
                        catalog,
                        exclusionBarrier,
                        getInFlightCount() > 0,
                        catalog.getVersion() >= requiredCatalogVersion,
                        nowNanos));
        witnessTable.setNeedsEmbeddedStream(
                embeddedBidder != null && isServing() && streamTable.findEmbeddedStream() == null);
        CellPhase reportedPhase = warmingUp && isServing() ? CellPhase.WARMING_UP : phase;
        delayNanos = Math.min(
                delayNanos,
                reporter.sendReportIfDue(reportedPhase, confirmedVersion, grants.getLastSendNanos(), nowNanos));
        return Math.min(Math.min(delayNanos, batchDelayNanos), ticker.getNanosUntilTick());
    }
}
