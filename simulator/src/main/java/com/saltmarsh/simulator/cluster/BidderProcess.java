package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.bidder.Bidder;

/** Runs the production {@link Bidder}. */
public final class BidderProcess extends SimulatedProcess {
    private final Bidder bidder;

    BidderProcess(SimulatedCluster cluster, SimulatedNode node) {
        super(cluster, node);
        ClusterConfig config = cluster.getConfig();
        PricerModel pricer = cluster.createPricer(node);
        bidder = new Bidder(
                info,
                config.timeouts(),
                clock,
                config.matcherFactory().apply(info.incarnation()),
                pricer == null ? null : new SimulatedPricer(this, pricer),
                address -> dialNode(cluster.getNode(address)),
                this::publishEvent);
    }

    @Override
    public Bidder getProtocol() {
        return bidder;
    }

    @Override
    public boolean isReady() {
        return bidder.isReady();
    }

    @Override
    public void setWarmingUp(boolean warmingUp) {
        submitInput(() -> bidder.setWarmingUp(warmingUp));
    }

    @Override
    public void startDrain() {
        super.startDrain();
        submitInput(bidder::startDrain);
    }

    @Override
    boolean isDrained() {
        return bidder.isDrained();
    }
}
