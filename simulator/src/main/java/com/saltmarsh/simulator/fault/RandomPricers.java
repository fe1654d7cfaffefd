package com.saltmarsh.simulator.fault;

import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.Candidate;
import com.saltmarsh.pricing.Impression;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.AdminCommand.SetPricer;
import com.saltmarsh.protocol.model.ClusterPricer;
import com.saltmarsh.simulator.cluster.CheckFailure;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.PricerModel;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Pricers that return any price, decline, throw and stall, and the check that every bid has a valid price of theirs. */
final class RandomPricers implements ClusterObserver {
    private static final String NAME = "random";

    private record Price(String campaignId, long micros) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Set<Price> validPrices = new HashSet<>();

    RandomPricers(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getScheduler().getRandom();
    }

    /** Call this before the first bidder starts. Half of the runs switch the pricer off and on instead of checking prices. */
    void startPricing(AdminCaller admin) {
        cluster.setPricerFactory(_ -> new PricerModel(NAME, this::sampleWorkNanos, this::setPrices));
        cluster.setPricer(NAME);
        if (random.nextBoolean()) {
            cluster.addObserver(this);
            return;
        }
        cluster.getScheduler().scheduleEvery(Duration.ofMillis(random.nextInt(200, 2000)), () -> {
            ClusterPricer pricer = cluster.getLedger().getPricer();
            admin.proposeCommand(new SetPricer(pricer.name().isEmpty() ? NAME : "", pricer.version()));
        });
    }

    private long sampleWorkNanos() {
        return random.nextLong(random.nextInt(300) == 0 ? 50_000_000 : 200_000);
    }

    private void setPrices(Auction auction) {
        for (Impression impression : auction.impressions()) {
            for (Candidate candidate : impression.candidates()) {
                Candidate.Terms terms = candidate.getTerms();
                long minMicros = terms.minPriceMicros();
                long maxMicros = terms.maxPriceMicros();
                long priceMicros = switch (random.nextInt(40)) {
                    case 0 -> Candidate.DECLINED;
                    case 1 -> minMicros - 1;
                    case 2 -> maxMicros + 1;
                    case 3 -> random.nextLong();
                    default -> random.nextLong(minMicros, maxMicros + 1);
                };
                candidate.setPriceMicros(priceMicros);
                if (priceMicros >= minMicros && priceMicros <= maxMicros) {
                    validPrices.add(new Price(terms.campaignId(), priceMicros));
                }
            }
        }
        if (random.nextInt(100) == 0) {
            throw new StackOverflowError();
        }
    }

    @Override
    public void onBid(GatewayProcess gateway, Caller.Bid bid) {
        var price = new Price(bid.campaign().definition().id(), bid.receipt().priceMicros());
        if (!validPrices.contains(price)) {
            throw new CheckFailure("prices: no pricer has returned %s within its limits", price);
        }
    }
}
