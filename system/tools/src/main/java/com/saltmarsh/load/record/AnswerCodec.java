package com.saltmarsh.load.record;

import com.saltmarsh.load.workload.GatewayWeights;
import com.saltmarsh.load.workload.GeneratedRequest;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Turns each second of one generator's answers into columns of small numbers, which compress well. A bid is its rank
 * among the recent bids on the same placement (move-to-front coding), so the generator needs no matcher, and a wrong bid
 * is recorded as faithfully as a right one. An instance either encodes or decodes, second by second.
 */
final class AnswerCodec {
    private static final RequestOutcome[] OUTCOMES = RequestOutcome.values();
    /** Keeps every symbol within one byte. */
    private static final int MAX_RECENT_BIDS = 128 - OUTCOMES.length;

    private final List<Bid> bids = new ArrayList<>();
    private final Object2IntOpenHashMap<Bid> bidIndexes = new Object2IntOpenHashMap<>();
    private final Int2ObjectOpenHashMap<IntArrayList> recentBidsByPlacement = new Int2ObjectOpenHashMap<>();

    List<byte[]> encodeAnswers(Answer[] answers, IntFunction<GeneratedRequest> requests, GatewayWeights weights) {
        WireWriter symbols = new WireWriter(answers.length);
        WireWriter references = new WireWriter();
        WireWriter literals = new WireWriter();
        WireWriter gateways = new WireWriter(answers.length);
        byte[] latencies = new byte[answers.length];
        for (int index = 0; index < answers.length; index++) {
            Answer answer = answers[index];
            GeneratedRequest request = requests.apply(index);
            latencies[index] = LatencyScale.encodeLatency(answer.latencyMicros());
            gateways.writeInt(answer.gatewayIndex() ^ weights.selectGatewayIndex(request));
            Bid bid = answer.bid();
            if (bid == null) {
                symbols.writeEnum(answer.outcome());
                continue;
            }
            int bidIndex = bidIndexes.getOrDefault(bid, bidIndexes.size());
            if (bidIndex == bidIndexes.size()) {
                bidIndexes.put(bid, bidIndex);
                writeBid(bid, literals);
            }
            IntArrayList recentBids = getRecentBids(request);
            int rank = recentBids.indexOf(bidIndex);
            if (rank < 0) {
                symbols.writeEnum(RequestOutcome.BID);
                references.writeInt(bidIndex);
            } else {
                symbols.writeInt(OUTCOMES.length + rank);
            }
            moveToFront(recentBids, rank, bidIndex);
        }
        return List.of(
                symbols.toByteArray(),
                references.toByteArray(),
                literals.toByteArray(),
                gateways.toByteArray(),
                latencies);
    }

    Answer[] decodeAnswers(List<byte[]> columns, GeneratedRequest[] requests, GatewayWeights weights) {
        WireReader symbols = new WireReader(columns.get(0));
        WireReader references = new WireReader(columns.get(1));
        WireReader literals = new WireReader(columns.get(2));
        WireReader gateways = new WireReader(columns.get(3));
        byte[] latencies = columns.get(4);
        Answer[] answers = new Answer[requests.length];
        for (int index = 0; index < answers.length; index++) {
            int symbol = symbols.readInt();
            int rank = symbol - OUTCOMES.length;
            RequestOutcome outcome = rank < 0 ? OUTCOMES[symbol] : RequestOutcome.BID;
            Bid bid = null;
            if (outcome == RequestOutcome.BID) {
                IntArrayList recentBids = getRecentBids(requests[index]);
                int bidIndex = rank < 0 ? references.readInt() : recentBids.getInt(rank);
                if (bidIndex == bids.size()) {
                    bids.add(readBid(literals));
                }
                bid = bids.get(bidIndex);
                moveToFront(recentBids, rank, bidIndex);
            }
            int gatewayIndex = gateways.readInt() ^ weights.selectGatewayIndex(requests[index]);
            answers[index] = new Answer(outcome, bid, LatencyScale.decodeLatency(latencies[index]), gatewayIndex);
        }
        return answers;
    }

    private IntArrayList getRecentBids(GeneratedRequest request) {
        return recentBidsByPlacement.computeIfAbsent(request.placement().index(), _ -> new IntArrayList());
    }

    private static void moveToFront(IntArrayList recentBids, int rank, int bidIndex) {
        if (rank >= 0) {
            recentBids.removeInt(rank);
        } else if (recentBids.size() == MAX_RECENT_BIDS) {
            recentBids.popInt();
        }
        recentBids.add(0, bidIndex);
    }

    private static void writeBid(Bid bid, WireWriter writer) {
        writer.writeString(bid.campaignId());
        writer.writeString(bid.creativeId());
        writer.writeString(bid.dealId());
        writer.writeLong(bid.priceMicros());
        writer.writeInt(bid.contentHash());
    }

    private static Bid readBid(WireReader reader) {
        return new Bid(
                reader.readString(), reader.readString(), reader.readString(), reader.readLong(), reader.readInt());
    }
}
