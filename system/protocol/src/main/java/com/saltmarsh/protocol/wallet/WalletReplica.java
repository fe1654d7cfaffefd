package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.CellMessage.SampleReply;
import com.saltmarsh.protocol.message.CellMessage.SampleRequest;
import com.saltmarsh.protocol.message.DelegateMessage;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One wallet replica: the ledger and, while the replica leads, a {@link WalletLeader}. */
public final class WalletReplica implements ProtocolNode {
    private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(250);

    /** A follower skips ticks, except for this long after a message that can start one of its timeouts. */
    private static final Duration ACTIVE_PERIOD = Duration.ofSeconds(1);

    /** A serving leader steers its clock less often than it ticks, because new readings of the other clocks are rare. */
    private static final Duration STEERING_INTERVAL = Duration.ofMillis(100);

    /** With fewer cells the leader's packets suffice, and shares would only divide the wallet's part. */
    public static final int MIN_DELEGATED_CELL_COUNT = 48;

    private record Sample(long startNanos, List<byte[]> bodies, Consumer<List<byte[]>> callback) {}

    private final Timeouts timeouts;

    private final ReplicatedLog log;
    private final EventListener listener;
    private final Ticker ticker;
    private final Timekeeper timekeeper;
    private final LeadershipRequester leadershipRequester;
    private final CatalogService catalogService = new CatalogService();
    private final Set<Connection> connections = new LinkedHashSet<>();
    private final NavigableMap<Long, Sample> samples = new TreeMap<>();
    private final GrantDelegate delegate;
    private int minDelegatedCellCount = MIN_DELEGATED_CELL_COUNT;
    private Calendar calendar = Calendar.SYSTEM;
    private Ledger ledger;
    private @Nullable WalletLeader leader;
    private List<String> memberAddresses = List.of();
    /** The term that this replica has won, and serves once it knows ledger time; 0 on a follower. */
    private long leaderTerm;

    private long lastSampleId;
    private long lastActivityNanos;
    private long lastSteeringNanos;

    public WalletReplica(Timeouts timeouts, Clock clock, ReplicatedLog log, EventListener listener) {
        this.timeouts = timeouts;
        this.timekeeper = new Timekeeper(clock);
        this.log = log;
        this.delegate = new GrantDelegate(clock);
        this.listener = listener;
        this.ticker = new Ticker(clock, Ticker.IDLE_INTERVAL_NANOS);
        this.leadershipRequester = new LeadershipRequester(log, ticker);
        this.ledger = new Ledger(LedgerSnapshot.createEmpty(), listener, this::onCampaignChanged);
    }

    public Ledger getLedger() {
        return ledger;
    }

    public void setMinDelegatedCellCount(int cellCount) {
        minDelegatedCellCount = cellCount;
    }

    /** Applies from the next term that this replica leads. */
    public void setCalendar(Calendar newCalendar) {
        calendar = newCalendar;
    }

    public Timekeeper getTimekeeper() {
        return timekeeper;
    }

    public void restoreSnapshot(LedgerSnapshot snapshot) {
        onLeaderStop();
        timekeeper.onCommittedTime(snapshot.time());
        ledger = new Ledger(snapshot, listener, this::onCampaignChanged);
        connections.forEach(this::sendReplicaList);
    }

    public CommandResult applyCommand(long index, long term, Command command) {
        return applyCommand(index, term, LedgerSnapshot.FORMAT_VERSION, command);
    }

    public CommandResult applyCommand(long index, long term, int formatVersion, Command entry) {
        TokenTable oldTokens = ledger.getTokens();
        LedgerTime oldTime = ledger.getTime();
        CommandResult result = ledger.applyCommand(index, term, formatVersion, entry);
        if (!ledger.getTime().equals(oldTime)) {
            timekeeper.onCommittedTime(ledger.getTime());
        }
        if (leader != null && !oldTokens.equals(ledger.getTokens())) {
            connections.forEach(this::sendTokens);
        }
        Command command = entry.unwrapCommand();
        if (leader != null) {
            leader.onApplied(term, command, result);
        }
        if (command instanceof AdminCommand.RegisterNode || command instanceof AdminCommand.RemoveNode) {
            connections.forEach(this::sendReplicaList);
        }
        return result;
    }

    /** Starts leading. Every entry of earlier terms must have been applied. */
    public void onLeaderStart(long term) {
        leader = null;
        leaderTerm = term;
        timekeeper.onLeaderStart(term);
        steerTime();
    }

    private void steerTime() {
        if (leaderTerm != 0 && timekeeper.steerClock() && leader == null) {
            startServing();
        }
    }

    private void startServing() {
        LedgerClock clock = timekeeper.getLedgerClock();
        leader = new WalletLeader(
                ledger,
                new CommandPipeline(leaderTerm, log, clock),
                timeouts,
                clock,
                listener,
                () -> minDelegatedCellCount,
                calendar);
        connections.forEach(this::sendTokens);
        connections.forEach(leader::onConnected);
    }

    public void onLeaderStop() {
        leaderTerm = 0;
        timekeeper.onLeaderStop();
        leader = null;
    }

    /** Announces the peer addresses of the log's members, which are registered in the ledger only after they have joined. */
    public void setMemberAddresses(List<String> addresses) {
        memberAddresses = addresses;
        connections.forEach(this::sendReplicaList);
    }

    public void onConnected(Connection connection) {
        connections.add(connection);
        sendReplicaList(connection);
        if (leader != null) {
            sendTokens(connection);
            leader.onConnected(connection);
        }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (delegate.tryAcceptMessage(connection, message, leaderTerm)) {
            return;
        }
        if (!(message instanceof Message.LatencyProbe latency) || latency.isFasterThanLeader()) {
            recordActivity();
        }
        if (message instanceof SampleReply reply) {
            Sample sample = samples.get(reply.sampleId());
            if (sample != null) {
                sample.bodies().addAll(reply.bodies());
            }
        } else if (message instanceof Message.CatalogRequest request) {
            catalogService.onRequest(connection, request);
        } else if (message instanceof Message.ReplicaProbe probe) {
            connection.send(new Message.ProbeReply());
            leadershipRequester.onProbe(connection, probe);
        } else if (message instanceof Message.LatencyProbe probe) {
            connection.send(new Message.LatencyReply(probe.sentNanos(), leader != null && leader.isBusy()));
            leadershipRequester.onProbe(connection, probe);
        } else if (leader != null) {
            leader.onMessage(connection, message);
        }
    }

    /** Like {@link #onMessage}, but for any thread. It must precede the connection's {@link #onClosed}, and a poll must follow. */
    public void onDelegatedBatch(Connection connection, DelegateMessage.DelegatedBatch batch) {
        delegate.onDelegatedBatch(connection, batch);
    }

    @Override
    public void onClosed(Connection connection) {
        connections.remove(connection);
        catalogService.onClosed(connection);
        delegate.onClosed(connection);
        leadershipRequester.onClosed(connection);
        if (leader != null) {
            leader.onClosed(connection);
        }
    }

    /** Collects recent request bodies from every gateway that answers within 250 ms. */
    public void requestSamples(Consumer<List<byte[]>> callback) {
        recordActivity();
        samples.put(++lastSampleId, new Sample(ticker.getRunningNanos(), new ArrayList<>(), callback));
        connections.forEach(connection -> connection.send(new SampleRequest(lastSampleId)));
    }

    /** Also updates the running time, from which the timeouts count. */
    private void recordActivity() {
        runTickIfDue();
        lastActivityNanos = ticker.getRunningNanos();
    }

    private void runTickIfDue() {
        if (ticker.tryTick() && (leader == null || ticker.hasElapsed(lastSteeringNanos, STEERING_INTERVAL))) {
            lastSteeringNanos = ticker.getRunningNanos();
            steerTime();
            leadershipRequester.requestLeadershipIfDue(ledger);
        }
    }

    @Override
    public long poll() {
        runTickIfDue();
        while (!samples.isEmpty()
                && ticker.hasElapsed(samples.firstEntry().getValue().startNanos(), SAMPLE_TIMEOUT)) {
            Sample sample = samples.pollFirstEntry().getValue();
            sample.callback().accept(sample.bodies());
        }
        catalogService.sendChanges(ledger.getCampaigns().getCatalog(), ticker);
        long delegateNanos = delegate.sendReportIfDue();
        if (leader != null) {
            return leader.poll();
        }
        return Math.min(
                delegateNanos,
                ticker.getNanosUntilTick(
                        leaderTerm == 0 && ticker.hasElapsed(lastActivityNanos, ACTIVE_PERIOD)
                                ? Ticker.IDLE_INTERVAL_NANOS
                                : Timeouts.TICK_NANOS));
    }

    /** Tokens precede the leader's other messages, so a node never renews its lease with outdated ones. */
    private void sendTokens(Connection connection) {
        if (!ledger.getTokens().equals(TokenTable.EMPTY)) {
            connection.send(new Message.TokenList(ledger.getTokens()));
        }
    }

    private void sendReplicaList(Connection connection) {
        Stream<String> registeredAddresses = ledger.getNodes().stream()
                .filter(node -> node.role() == NodeInfo.Role.WALLET)
                .map(NodeInfo::peerAddress);
        connection.send(new Message.ReplicaList(
                Stream.concat(registeredAddresses, memberAddresses.stream())
                        .distinct()
                        .toList(),
                ledger.getLeaseTable().getRestoreId()));
    }

    private void onCampaignChanged(int campaignIndex) {
        if (leader != null) {
            leader.onCampaignChanged(campaignIndex);
        }
    }
}
