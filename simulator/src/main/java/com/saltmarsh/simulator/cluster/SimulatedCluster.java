package com.saltmarsh.simulator.cluster;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.AdminCommand.RegisterNode;
import com.saltmarsh.protocol.ledger.AdminCommand.SetPricer;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.wallet.Calendar;
import com.saltmarsh.wire.Codec;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Production protocol code on simulated processes, connections and disks. It has no traffic, faults or checks itself. */
public final class SimulatedCluster {
    final List<ClusterObserver> observers = new ArrayList<>();

    /** From a delivery's start until its worker writes the response. Null if workers write at once. */
    Latencies.@Nullable Distribution deliveryDelay;

    /** 0 if followers do not connect to the leader. */
    int minDelegatedCellCount;

    Calendar calendar = Calendar.SYSTEM;

    private final Scheduler scheduler;
    private final ClusterConfig config;
    private final Network network;
    private final Consensus consensus;
    private final Map<String, SimulatedNode> nodesByName = new LinkedHashMap<>();
    private final Map<Role, List<SimulatedNode>> nodesByRole = new EnumMap<>(Role.class);

    private Function<SimulatedNode, @Nullable PricerModel> pricerFactory = _ -> null;

    /** Starts the wallet replicas and elects a leader. */
    public SimulatedCluster(Scheduler scheduler, ClusterConfig config) {
        this(scheduler, config, List.of(""));
    }

    /** Assigns {@code walletZones} to the replicas in turn. */
    public SimulatedCluster(Scheduler scheduler, ClusterConfig config, List<String> walletZones) {
        this.scheduler = scheduler;
        this.config = config;
        network = new Network(scheduler, config.latencies().network());
        consensus = new Consensus(this, scheduler);
        for (int index = 0; index < config.walletCount(); index++) {
            addNode(Role.WALLET, "wallet-host-" + index, walletZones.get(index % walletZones.size()));
        }
        consensus.electLeader();
        listNodes().forEach(node -> consensus.proposeCommand(new RegisterNode(node.getProcess().info)));
        scheduler.scheduleEvery(SimulatedConnection.LIVENESS_CHECK_INTERVAL, this::checkPings);
    }

    /** Makes the gateways' workers rank requests, and write responses after {@code delay}. */
    public void setDeliveryDelay(Latencies.Distribution delay) {
        deliveryDelay = delay;
    }

    /** Lets followers answer grant requests  in a cluster of at least {@code minCellCount} cells. */
    public void enableDelegation(int minCellCount) {
        minDelegatedCellCount = minCellCount;
        listNodes(Role.WALLET).forEach(node -> ((WalletProcess) node.getProcess()).dialReplicas());
    }

    public void setCalendar(Calendar newCalendar) {
        calendar = newCalendar;
    }

    public boolean hasDelegation() {
        return minDelegatedCellCount > 0;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    /** Gives the bidders that start from now on a pricer, unless {@code factory} returns null. */
    public void setPricerFactory(Function<SimulatedNode, @Nullable PricerModel> factory) {
        pricerFactory = factory;
    }

    @Nullable
    PricerModel createPricer(SimulatedNode node) {
        return pricerFactory.apply(node);
    }

    /** Proposes the cluster's pricer, or the built-in prices if {@code name} is empty. */
    public void setPricer(String name) {
        consensus.proposeCommand(new SetPricer(name, getLedger().getPricer().version()));
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public Network getNetwork() {
        return network;
    }

    public Consensus getConsensus() {
        return consensus;
    }

    /** Returns the ledger with exactly the committed commands applied, which is what a linearizable read sees. */
    public Ledger getLedger() {
        return consensus.ledger;
    }

    public void addObserver(ClusterObserver observer) {
        observers.add(observer);
    }

    /** Adds a node with an empty disk, and starts its process. */
    public SimulatedNode addNode(Role role, String hostId) {
        return addNode(role, hostId, "");
    }

    public SimulatedNode addNode(Role role, String hostId, String zone) {
        List<SimulatedNode> peers = listNodes(role);
        var node = new SimulatedNode(role, role.name().toLowerCase(Locale.ROOT) + "-" + peers.size(), hostId, zone);
        nodesByName.put(node.getName(), node);
        nodesByRole.put(role, Stream.concat(peers.stream(), Stream.of(node)).toList());
        startNode(node);
        return node;
    }

    /** Starts a new incarnation, unless the node is up. */
    public void startNode(SimulatedNode node) {
        if (!node.isUp()) {
            node.process = switch (node.getRole()) {
                case WALLET -> new WalletProcess(this, node);
                case GATEWAY -> new GatewayProcess(this, node);
                case BIDDER -> new BidderProcess(this, node);
            };
            node.getProcess().start();
        }
    }

    public SimulatedNode getNode(String name) {
        return Objects.requireNonNull(nodesByName.get(name), name);
    }

    public List<SimulatedNode> listNodes() {
        return List.copyOf(nodesByName.values());
    }

    public List<SimulatedNode> listNodes(Role role) {
        return nodesByRole.getOrDefault(role, List.of());
    }

    /** Proposes to create or replace the campaigns. New campaigns get their indexes in list order. */
    public void putCampaigns(List<Campaign> campaigns) {
        List<CampaignChange> changes = campaigns.stream()
                .map(campaign -> CampaignChange.of(campaign, CampaignChange.ANY_VERSION))
                .toList();
        consensus.proposeCommand(new PutCampaigns(0, 0, changes, "simulator", scheduler.getEpochMillis()));
    }

    /** Delivers a bid request now. {@code caller} gets no answer if the gateway is down or crashes first. */
    public void sendRequest(SimulatedNode gateway, byte[] body, Caller caller) {
        if (gateway.process instanceof GatewayProcess process) {
            process.submitRequest(body, caller);
        }
    }

    <T> T transcodeValue(Codec<T> codec, T value) {
        return config.encodesMessages() ? codec.decode(codec.encode(value)) : value;
    }

    private void checkPings() {
        for (SimulatedNode node : listNodes()) {
            if (node.isResponsive()) {
                node.getProcess().listConnections().forEach(SimulatedConnection::checkPing);
            }
        }
    }
}
