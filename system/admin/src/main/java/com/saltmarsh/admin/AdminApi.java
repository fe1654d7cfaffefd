package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.saltmarsh.admin.format.CampaignBatch;
import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Timeouts;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** The HTTP API of campaigns, spend and cluster state, which every wallet replica serves. */
public final class AdminApi {
    private static final int MAX_CAMPAIGN_BYTES = 4 << 20;

    private final DeliveryMonitor delivery;
    private final ReportAgeMonitor reportAges;
    private final CampaignEndpoints campaigns;
    private final CampaignList campaignList;
    private final ListEndpoints lists;
    private final ImportEndpoints imports;
    private final AuditEndpoints audit;
    private final SpendEndpoints spend;
    private final ExplainEndpoint explain;
    private final ClusterEndpoints cluster;

    /** Creates the API of a wallet without receipt stores. */
    AdminApi(WalletAccess wallet, Clock clock, Timeouts timeouts) {
        this(wallet, clock, timeouts, RestoreRecorder.NONE);
    }

    public AdminApi(WalletAccess wallet, Clock clock, Timeouts timeouts, RestoreRecorder recorder) {
        var ledgerClient = new LedgerClient(wallet);
        var campaignWriter = new CampaignWriter(ledgerClient, clock, recorder);
        delivery = new DeliveryMonitor(ledgerClient, clock);
        reportAges = new ReportAgeMonitor(ledgerClient, clock);
        campaigns = new CampaignEndpoints(ledgerClient, campaignWriter);
        campaignList = new CampaignList(ledgerClient, campaignWriter, delivery, reportAges, clock);
        imports = new ImportEndpoints(ledgerClient, campaignWriter, campaignList);
        lists = new ListEndpoints(ledgerClient, campaignWriter, campaignList);
        audit = new AuditEndpoints(ledgerClient);
        spend = new SpendEndpoints(wallet, clock, recorder, reportAges);
        explain = new ExplainEndpoint(wallet, clock, reportAges);
        cluster = new ClusterEndpoints(wallet, timeouts, recorder);
    }

    /** Starts the samples from which the campaign list computes spend rates, and reports their age. Must precede the first request. */
    public void startSamplingSpend() {
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(
                1, Thread.ofPlatform().name("spend-sampler-", 0).daemon().factory());
        var _ = executor.scheduleWithFixedDelay(
                this::sampleSpend, 0, DeliveryMonitor.SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        var _ = executor.scheduleWithFixedDelay(explain::dropIdleIndex, 1, 1, TimeUnit.MINUTES);
    }

    /** Returns the listener of the replica's periodic read barriers, which takes the start time of each. */
    public LongConsumer startMonitoringReportAges() {
        reportAges.startMonitoring();
        return reportAges::recordBarrier;
    }

    void sampleSpend() {
        delivery.takeSample();
    }

    public void addRoutes(Router router) {
        lists.addRoutes(router);
        router.addRoute(
                        "GET",
                        "/v1/campaigns{?campaign_id,advertiser_id,status,state,excluded_list_id,search,sort,view,totals,page_size,page_token}",
                        READ_ONLY,
                        campaignList::listCampaigns)
                .addRoute("GET", "/v1/campaigns/{id}", READ_ONLY, campaigns::getCampaign)
                .addRoute(
                        "PUT",
                        "/v1/campaigns/{id}{?overwrite,list_version,confirm_high_price}",
                        ADMIN,
                        MAX_CAMPAIGN_BYTES,
                        campaigns::putCampaign)
                .addRoute("POST", "/v1/campaigns/{id}:pause", ADMIN, campaigns::pauseCampaign)
                .addRoute("POST", "/v1/campaigns/{id}:resume", ADMIN, campaigns::resumeCampaign)
                .addRoute(
                        "POST",
                        "/v1/campaigns:import{?dry_run,max_differences,overwrite,list_version,confirm_high_price}",
                        ADMIN,
                        CampaignBatch.MAX_FILE_BYTES,
                        imports::importCampaigns)
                .addRoute(
                        "GET",
                        "/v1/campaigns:export{?format,advertiser_id,status,state,excluded_list_id,search}",
                        READ_ONLY,
                        imports::exportCampaigns)
                .addRoute("GET", "/v1/audit{?campaign_id,page_size,page_token}", READ_ONLY, audit::listEntries)
                .addRoute("GET", "/v1/campaigns/{id}/spend{?allow_stale}", READ_ONLY, spend::getReport)
                .addRoute("GET", "/v1/campaigns/{id}/explain", READ_ONLY, explain::explainCampaign)
                .addRoute("GET", "/v1/spend{?allow_stale}", READ_ONLY, spend::listReports)
                .addRoute("GET", "/v1/cluster", READ_ONLY, cluster::getCluster)
                .addRoute("POST", "/v1/topology:forget{?host_id,zone,expected_version}", ADMIN, cluster::forgetLocation)
                .addRoute("POST", "/v1/leases/{id}:write-off{?expected_micros}", ADMIN, cluster::writeOffLease)
                .addRoute("POST", "/v1/leases/{id}:confirm-log", ADMIN, cluster::confirmLog)
                .addRoute("DELETE", "/v1/nodes/{name}{?confirm_erased}", ADMIN, cluster::removeNode);
    }
}
