package com.example.pricer;

import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.pricing.Candidate;
import com.saltmarsh.pricing.Impression;

/**
 * Bids between the floor and the built-in price, the higher the more competition a request is expected to have. The
 * weights are only an illustration of a trained logistic model.
 */
public final class ShadingPricer implements BidPricer {
    private static final int CONNECTED_TV = 3;

    @Override
    public String getName() {
        return "shading";
    }

    @Override
    public void priceAuction(Auction auction) {
        for (Impression impression : auction.impressions()) {
            double share = 1 / (1 + Math.exp(-scoreCompetition(auction, impression)));
            for (Candidate candidate : impression.candidates()) {
                Candidate.Terms terms = candidate.getTerms();
                // The margin of a fixed-price deal is 0, so it keeps its price.
                long marginMicros = terms.builtInPriceMicros() - terms.minPriceMicros();
                candidate.setPriceMicros(terms.minPriceMicros() + Math.round(share * (double) marginMicros));
            }
        }
    }

    private static double scoreCompetition(Auction auction, Impression impression) {
        return 0.4
                + (auction.country().equalsIgnoreCase("USA") ? 0.6 : 0)
                + (auction.deviceType() == CONNECTED_TV ? 0.9 : 0)
                + (impression.hasVideo() ? 0.7 : 0)
                + 0.2 * Math.min(auction.segments().size(), 5);
    }
}
