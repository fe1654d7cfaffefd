package com.saltmarsh.protocol;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.ApplyReport;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.OpenStream;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecoverStream;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.CellMessage.CellHello;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAssignment;
import com.saltmarsh.protocol.message.DelegateMessage.GrantSettlement;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A wallet replica with one campaign. The test plays the gateways and bidders, and decides what commits. */
final class WalletFixture {
    static final long PRICE = 1000;
    static final long OPEN_MILLIS = 1;

    final List<Event> events = new ArrayList<>();
    final ManualClock clock = new ManualClock();
    private final ArrayDeque<Command> uncommitted = new ArrayDeque<>();
    final WalletReplica replica = new WalletReplica(
            Timeouts.DEFAULT, clock, (_, command) -> uncommitted.add(command), (event, _) -> events.add(event));
    long term = 1;
    private long lastIncarnation;

    WalletFixture(long budgetMicros) {
        setBudget(budgetMicros);
    }

    /** The gateway's side of one lease. */
    final class Gateway {
        final RecordingConnection connection = new RecordingConnection();
        final CellLease lease;
        long maxWaitNanos = 1_000_000_000;
        private long reportSequence;
        private long offerSequence;

        private Gateway(CellLease lease) {
            this.lease = lease;
        }

        LedgerStream openStream(String bidderName) {
            var opened = (CommandResult.Opened)
                    applyCommand(new OpenStream(lease.getId(), createNode(Role.BIDDER, bidderName)));
            return replica.getLedger().getLeaseTable().findOpenStream(opened.id());
        }

        void leaseSlice(long micros, long logPosition) {
            applyCommand(new ApplyReport(createReport(logPosition, 0, List.of(), List.of()), createAmounts(micros)));
        }

        CellReport createReport(
                long logPosition, long grantTerm, List<StreamRange> ranges, List<Grant> receivedGrants) {
            var progress = new CellProgress(++reportSequence, 0, 1, logPosition, 0, 0, 0);
            return new CellReport(
                    lease.getId(),
                    progress,
                    CellPhase.SERVING,
                    ranges,
                    new Amounts(),
                    new Amounts(),
                    new Amounts(),
                    grantTerm,
                    receivedGrants);
        }

        void sendHello() {
            replica.onMessage(connection, new CellHello(term, lease.getTerms(), lease.getId()));
        }

        /** Sends a report from which the cell accepts only the grants of {@code assignment}. */
        void adoptAssignment(DelegateAssignment assignment) {
            replica.onMessage(
                    connection, new GrantSettlement(reportSequence + 1, 0, new Amounts(), term, assignment.number()));
            replica.onMessage(connection, createReport(1, term, List.of(), List.of()));
        }

        void sendEmptyReport() {
            replica.onMessage(connection, createReport(1, 0, List.of(), List.of()));
        }

        void returnSlice(long micros) {
            CellReport report = createReport(1, term, List.of(), List.of());
            report.returns().add(0, micros);
            replica.onMessage(connection, report);
        }

        void sendSwitchReport(List<Grant> receivedGrants) {
            sendHello();
            replica.onMessage(connection, createReport(1, term, List.of(), receivedGrants));
        }

        /** Asks for grants for new offers, and returns those that the leader answers before any commit. */
        List<Grant> requestGrants(LedgerStream stream, int offerCount) {
            sendGrantBatch(stream, offerCount);
            return takeGrants();
        }

        List<OfferId> takeRefusals() {
            return connection.takeMessages(GrantReply.class).stream()
                    .flatMap(reply -> reply.refusals().stream())
                    .toList();
        }

        void sendGrantBatch(LedgerStream stream, int offerCount) {
            List<GrantRequest> requests = Stream.generate(
                            () -> new GrantRequest(stream.getId(), offerSequence++, createAmounts(PRICE), maxWaitNanos))
                    .limit(offerCount)
                    .toList();
            replica.onMessage(connection, new GrantBatch(lease.getId(), 10_000_000, requests));
        }

        List<Grant> takeGrants() {
            return connection.takeMessages(GrantReply.class).stream()
                    .flatMap(reply -> reply.grants().stream())
                    .toList();
        }
    }

    static Amounts createAmounts(long micros) {
        var amounts = new Amounts();
        amounts.add(0, micros);
        return amounts;
    }

    static List<RecoveredReceipt> createReceipts(LedgerStream stream, Kind kind, int offerCount) {
        return IntStream.range(0, offerCount)
                .mapToObj(sequence ->
                        new RecoveredReceipt(kind, new Receipt(stream.getId(), sequence, 0, PRICE, 0, "request", "1")))
                .toList();
    }

    Gateway openLease(String name, GrantMode grantMode) {
        return openLease(name, grantMode, WitnessPolicy.NONE);
    }

    Gateway openLease(String name, GrantMode grantMode, WitnessPolicy witnesses) {
        var terms = new LeaseTerms(createNode(Role.GATEWAY, name), Durability.LOCAL, grantMode, witnesses);
        var opened = (CommandResult.Opened) applyCommand(new OpenLease(terms, OPEN_MILLIS));
        return new Gateway(replica.getLedger().getLeaseTable().findLease(opened.id()));
    }

    /** Registers a new incarnation of a bidder with the leader. */
    RecordingConnection restartBidder(String name) {
        var connection = new RecordingConnection();
        replica.onMessage(
                connection,
                new BidderStatus(createNode(Role.BIDDER, name), BidderPhase.STARTING, 0, 0, List.of(), List.of()));
        return connection;
    }

    void recoverStream(LedgerStream stream, Kind kind, int offerCount) {
        applyCommand(new RecoverStream(new RecoveryReport(
                stream.getId(), stream.getBidder().incarnation(), 0, createReceipts(stream, kind, offerCount))));
    }

    void setBudget(long budgetMicros) {
        putCampaign(budgetMicros, PRICE);
    }

    void putCampaign(long budgetMicros, long maxPriceMicros) {
        putCampaign(budgetMicros, maxPriceMicros, Long.MAX_VALUE);
    }

    void putCampaign(long budgetMicros, long maxPriceMicros, long activeUntilMillis) {
        // The ledger compares definitions by their bytes.
        byte[] markup = (maxPriceMicros + " " + activeUntilMillis).getBytes(StandardCharsets.UTF_8);
        var definition =
                new CampaignDefinition("campaign", PRICE, maxPriceMicros, activeUntilMillis, new byte[0], markup);
        applyCommand(new PutCampaigns(
                0, 0, List.of(new CampaignChange(definition, budgetMicros, CampaignChange.ANY_VERSION)), "test", 0));
    }

    /** Commits a command directly. After {@link #startTerm}, only the replica may create a leader's commands. */
    CommandResult applyCommand(Command command) {
        return replica.applyCommand(replica.getLedger().getAppliedIndex() + 1, term, command);
    }

    /** Elects the replica, and loses every uncommitted command. */
    void startTerm() {
        uncommitted.clear();
        replica.onLeaderStart(++term);
    }

    void commitAll() {
        while (!uncommitted.isEmpty()) {
            applyCommand(uncommitted.remove());
        }
    }

    void runFor(Duration duration) {
        clock.runNode(replica, duration);
    }

    SpendReport getSpend() {
        return replica.getLedger().getSpendReport(0, clock.getEpochMillis());
    }

    private NodeInfo createNode(Role role, String name) {
        return new NodeInfo(role, name, ++lastIncarnation, name, "", name, "");
    }
}
