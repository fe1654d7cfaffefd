package com.saltmarsh.simulator.slice;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.InvalidRequestException;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.bidder.PriceLimits;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.RefusedPrice;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.IdentityHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One production campaign index for all bidders. Before each match it is set to the catalog version and the exhausted
 * campaigns of the calling bidder, so a bidder learns of an edit or an exhaustion only through the protocol.
 */
final class SharedIndex {
    private record Change(CatalogEntry previous, CatalogEntry next) {}

    private final IndexMatcher index;
    private final Catalog latestCatalog = new Catalog();
    private final NavigableMap<Long, Change> changesByRevision = new TreeMap<>();
    private final IdentityHashMap<byte[], BidRequest> parsedRequests = new IdentityHashMap<>();
    private final Int2LongOpenHashMap indexedPrices = new Int2LongOpenHashMap();
    private long indexedExhaustedHash;
    private long indexedVersion;

    SharedIndex(long tieSeed) {
        index = new IndexMatcher(tieSeed);
    }

    Matcher createMatcher() {
        return new BidderView();
    }

    /** Parses a valid {@code body}, and keeps the result for the bidders until {@link #removeRequest}. */
    void addRequest(byte[] body) {
        try {
            parsedRequests.put(body, new BidRequestParser().parse(body, 0, body.length));
        } catch (InvalidRequestException exception) {
            throw new IllegalArgumentException("body is not a valid bid request", exception);
        }
    }

    void removeRequest(byte[] body) {
        parsedRequests.remove(body);
    }

    private final class BidderView implements Matcher {
        private final Int2LongOpenHashMap refusedPrices = new Int2LongOpenHashMap();
        /** An incremental hash of {@link #refusedPrices}, which saves comparing the maps for each request. */
        private long exhaustedHash;

        /** Refusals for lack of released money, which differ too much between cells to be switched in the index. */
        private final LongColumn pacedPrices = new LongColumn();

        private long version;

        @Override
        public void putCampaign(CatalogEntry entry) {
            version = entry.revision();
            if (version > latestCatalog.getVersion()) {
                boolean isEdit = entry.campaignIndex() < latestCatalog.size();
                CatalogEntry previous = isEdit ? latestCatalog.getEntry(entry.campaignIndex()) : entry;
                changesByRevision.put(version, new Change(previous, latestCatalog.applyChange(entry)));
            }
        }

        @Override
        public void setRefusedPrice(int campaignIndex, long priceMicros) {
            pacedPrices.set(campaignIndex, Math.min(RefusedPrice.NONE, priceMicros));
            if (RefusedPrice.isExhausted(priceMicros) || refusedPrices.containsKey(campaignIndex)) {
                setExhaustedPrice(campaignIndex, Math.max(RefusedPrice.NONE, priceMicros));
            }
        }

        private void setExhaustedPrice(int campaignIndex, long priceMicros) {
            exhaustedHash += (priceMicros - refusedPrices.put(campaignIndex, priceMicros))
                    * HashCommon.murmurHash3(campaignIndex + 1L);
            indexedPrices.putIfAbsent(campaignIndex, RefusedPrice.NONE);
        }

        @Override
        public BidRequest parseRequest(ByteRange body) throws InvalidRequestException {
            BidRequest request = parsedRequests.get(body.array());
            return request == null ? index.parseRequest(body) : request;
        }

        @Override
        public void startMatch(BidRequest request, int impressionIndex, long epochMillis) {
            if (version > indexedVersion) {
                changesByRevision
                        .subMap(indexedVersion, false, version, true)
                        .values()
                        .forEach(change -> index.putCampaign(change.next()));
            } else if (version < indexedVersion) {
                changesByRevision
                        .subMap(version, false, indexedVersion, true)
                        .reversed()
                        .values()
                        .forEach(change -> index.putCampaign(change.previous()));
            }
            indexedVersion = version;
            if (exhaustedHash != indexedExhaustedHash) {
                indexedPrices.int2LongEntrySet().fastForEach(entry -> {
                    long priceMicros = refusedPrices.get(entry.getIntKey());
                    if (entry.setValue(priceMicros) != priceMicros) {
                        index.setRefusedPrice(entry.getIntKey(), priceMicros);
                    }
                });
                indexedExhaustedHash = exhaustedHash;
            }
            index.startMatch(request, impressionIndex, epochMillis);
        }

        @Override
        public @Nullable Candidate nextCandidate() {
            Candidate candidate = index.nextCandidate();
            while (candidate != null
                    && !RefusedPrice.canPay(pacedPrices.get(candidate.campaignIndex()), candidate.priceMicros())) {
                candidate = index.nextCandidate();
            }
            return candidate;
        }

        @Override
        public PriceLimits getPriceLimits() {
            return index.getPriceLimits();
        }

        @Override
        public boolean hasExhaustedMatch() {
            return index.hasExhaustedMatch();
        }
    }
}
