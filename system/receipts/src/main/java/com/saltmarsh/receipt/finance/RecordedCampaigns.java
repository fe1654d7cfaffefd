package com.saltmarsh.receipt.finance;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CampaignState;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.DailySpend.FormerAdvertiser;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.receipt.storage.Membership;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The campaigns that were created or edited after a backup, as the gateways have recorded them. */
public final class RecordedCampaigns {
    static final String TABLE_NAME = "campaigns";
    private static final String AUDIT_TOKEN_NAME = "(restore)";
    private static final Duration MEMBERSHIP_TIMEOUT = Duration.ofSeconds(2);
    private static final Codec<StoredCampaign> CODEC =
            Codecs.deriveCodec(StoredCampaign.class).withClusterVersion();

    /** One entry of the table. */
    public record StoredCampaign(CampaignState state, List<FormerAdvertiser> formerAdvertisers) {}

    private final CampaignTable campaigns;
    private final List<FormerAdvertiser> formerAdvertisers = new ArrayList<>();
    private final List<CampaignChange> changes = new ArrayList<>();
    private final Map<Integer, Long> budgetsByIndex = new HashMap<>();
    private final Set<String> createdIds = new HashSet<>();
    private final List<String> problems = new ArrayList<>();
    private final int sharedCount;
    private int changedCount;

    /** {@code ledger} has a pending restore. */
    RecordedCampaigns(LedgerView ledger, RestoreEvidence evidence, RestoreTable.Copy copy) {
        campaigns = ledger.getCampaigns();
        long sharedVersion = evidence.findSharedVersion(copy.restoreId());
        PendingRestore restore = ledger.getPendingRestore();
        long appliedVersion = restore.appliedRestoreId() == copy.restoreId() ? restore.appliedVersion() : 0;
        if (appliedVersion != restore.appliedVersion()) {
            problems.add(
                    "the campaigns were recovered from a gateway that is outdated or unreachable, so start every gateway and restore the backup again");
        }
        for (ChangeFile.Entry entry : copy.entries()) {
            StoredCampaign stored = CODEC.decode(entry.bytes());
            CampaignState state = stored.state();
            String id = state.definition().id();
            boolean isCreated = state.campaignIndex() >= campaigns.size();
            if (isCreated) {
                createdIds.add(id);
            } else if (!campaigns.getDefinition(state.campaignIndex()).id().equals(id)) {
                problems.add(
                        "campaign %s and its successors were created after the restore of another backup, and would be lost"
                                .formatted(id));
                break;
            }
            if (state.campaignIndex() < restore.campaignCount() && state.version() <= sharedVersion) {
                continue;
            }
            changedCount++;
            if (state.version() > appliedVersion) {
                changes.add(new CampaignChange(state.definition(), state.budgetMicros(), CampaignChange.ANY_VERSION));
                formerAdvertisers.addAll(stored.formerAdvertisers());
                budgetsByIndex.put(state.campaignIndex(), state.budgetMicros());
            }
        }
        Membership latest = evidence.getLatestMembership();
        long foundVersion = Math.max(
                evidence.findSharedVersion(latest.restoreId()),
                copy.restoreId() == latest.restoreId() ? copy.version() : 0);
        if (evidence.hasMembershipSinceBackup() && foundVersion < latest.campaignVersion()) {
            problems.add(
                    "no reachable gateway has the campaign changes up to version=%d, so repeat every pause and budget decrease since the backup"
                            .formatted(latest.campaignVersion()));
        }
        sharedCount =
                Math.clamp(evidence.countSharedCampaigns(copy.restoreId()), restore.campaignCount(), countCampaigns());
    }

    /** Returns the table of the campaigns of {@code ledger}, a private copy. */
    public static RestoreTable createTable(LedgerView ledger) {
        CampaignTable campaigns = ledger.getCampaigns();
        Map<Integer, List<FormerAdvertiser>> advertisersByIndex = ledger.getDailySpend().formerAdvertisers().stream()
                .collect(Collectors.groupingBy(FormerAdvertiser::campaignIndex));
        return new RestoreTable(
                RestoreTable.formatFileName(TABLE_NAME, ledger),
                campaigns.getAuditLog().getLastVersion(),
                afterVersion -> IntStream.range(0, campaigns.size())
                        .filter(index -> campaigns.getAccounts().get(index, Accounts.Field.VERSION) > afterVersion)
                        .mapToObj(campaigns::getState)
                        .sorted(Comparator.comparingLong(CampaignState::version))
                        .toList()
                        .stream()
                        .map(state -> new ChangeFile.Entry(
                                state.campaignIndex(),
                                state.version(),
                                CODEC.encode(new StoredCampaign(
                                        state, advertisersByIndex.getOrDefault(state.campaignIndex(), List.of())))))
                        .iterator());
    }

    /** Returns the command that applies what the reachable stores have recorded and {@code ledger}, a private copy with a pending restore, lacks. */
    public static Optional<AdminCommand.RestoreCampaigns> createCommand(
            LedgerView ledger, long clusterId, StoreClients clients, long nowMillis) throws StoreUnavailableException {
        Map<NodeInfo, StoreMessage.Logs> logsByStore =
                RestorePlanner.fetchLogs(ledger, clients, Long.MAX_VALUE, MEMBERSHIP_TIMEOUT);
        RestoreEvidence evidence = RestorePlanner.collectEvidence(ledger, clusterId, logsByStore);
        PendingRestore restore = ledger.getPendingRestore();
        RestoreTable.Copy copy = RestoreTable.readLatestCopy(
                TABLE_NAME,
                evidence,
                logsByStore.keySet(),
                clients,
                (restoreId, version) -> restore.appliedVersion() == 0
                        || (restoreId == restore.appliedRestoreId() && version > restore.appliedVersion()));
        if (copy.entries().isEmpty()) {
            return Optional.empty();
        }
        var recorded = new RecordedCampaigns(ledger, evidence, copy);
        return Optional.of(new AdminCommand.RestoreCampaigns(
                restore.appliedVersion(),
                copy.restoreId(),
                copy.version(),
                new AdminCommand.PutCampaigns(0, 0, recorded.changes, AUDIT_TOKEN_NAME, nowMillis),
                recorded.formerAdvertisers));
    }

    /** Returns how many campaigns were created or edited after the backup, including those that the ledger has applied. */
    int getChangedCount() {
        return changedCount;
    }

    List<String> listProblems() {
        return problems;
    }

    /** Returns the changes in the order of the campaigns' indexes. */
    List<CampaignChange> listChanges() {
        return changes;
    }

    /** Returns the budget of a campaign after {@link #listChanges}. */
    long getBudgetMicros(int campaignIndex) {
        return budgetsByIndex.getOrDefault(
                campaignIndex, campaigns.getAccounts().get(campaignIndex, Accounts.Field.REQUESTED_BUDGET));
    }

    /** Returns all former advertisers of the changed campaigns. */
    List<FormerAdvertiser> listFormerAdvertisers() {
        return formerAdvertisers;
    }

    /** Returns how many indexes name the same campaigns after this restore as in the ledger that the backup saved. */
    int getSharedCount() {
        return sharedCount;
    }

    /** Returns a paused campaign for each index below {@code campaignCount} that only receipts name. */
    List<CampaignChange> createPlaceholders(int campaignCount) {
        return IntStream.range(countCampaigns(), campaignCount)
                .mapToObj(this::createPlaceholder)
                .toList();
    }

    private int countCampaigns() {
        return campaigns.size() + createdIds.size();
    }

    private CampaignChange createPlaceholder(int campaignIndex) {
        String id = "lost-campaign-" + campaignIndex;
        for (int suffix = 2; campaigns.findIndex(id) >= 0 || createdIds.contains(id); suffix++) {
            id = "lost-campaign-%d-%d".formatted(campaignIndex, suffix);
        }
        var creative = new Creative("unknown", Creative.Format.BANNER, 1, 1, 0, "", "unknown", "", List.of());
        var campaign = new Campaign(
                id, "unknown", Campaign.Status.PAUSED, 1, 1, 1, null, null, Targeting.ANY, List.of(creative));
        return CampaignChange.of(campaign, 0);
    }
}
