package com.saltmarsh.verify;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.saltmarsh.campaign.JsonErrors;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.load.record.Bid;
import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.verify.CandidateIndex.Candidate;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/** Checks that each received bid has one receipt, and that no other request that was answered has a confirmed one. */
final class ReceiptChecker {
    private static final ObjectReader RECEIPT_READER = ApiJson.MAPPER
            .readerFor(ReceiptJson.class)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    record ReceiptJson(
            String bidId, String campaignId, String requestId, long priceMicros, String time, String status) {}

    private final Workload workload;
    private final PacingChecker pacing;
    private final Violations violations = new Violations(Check.Name.RECEIPTS);
    /** From the hash of a receipt to that of its bid id. */
    private final Long2IntMap unmatchedConfirmed = new Long2IntOpenHashMap();

    private final LongSet presumed = new LongOpenHashSet();
    private final LongSet presumedOffers = new LongOpenHashSet();
    private boolean hasExport;
    private long matchedCount;

    ReceiptChecker(Workload workload, PacingChecker pacing) {
        this.pacing = pacing;
        this.workload = workload;
    }

    /** Reads the NDJSON of {@code saltmarsh receipts export}, and skips the campaigns of other workloads. */
    void readExport(Path file) throws IOException {
        hasExport = true;
        boolean isGzip = file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
        try (InputStream input = Files.newInputStream(file);
                MappingIterator<ReceiptJson> receipts =
                        RECEIPT_READER.readValues(isGzip ? new GZIPInputStream(input) : input)) {
            while (receipts.hasNextValue()) {
                addReceipt(receipts.nextValue());
            }
        } catch (JsonProcessingException exception) {
            throw new IOException(
                    "line %d of %s: %s"
                            .formatted(exception.getLocation().getLineNr(), file, JsonErrors.describeCause(exception)),
                    exception);
        }
    }

    void checkExchange(Exchange exchange) {
        Bid bid = exchange.answer().bid();
        if (hasExport && bid != null) {
            long key = hashReceipt(
                    exchange.request().id(), workload.findCampaignIndex(bid.campaignId()), bid.priceMicros());
            if (unmatchedConfirmed.keySet().remove(key) || presumed.contains(key)) {
                matchedCount++;
            } else {
                violations.addViolation("request %s at %s has no receipt for %s"
                        .formatted(
                                exchange.request().formatId(), Violations.formatSeconds(exchange.sentMicros()), bid));
            }
        }
    }

    void addLostAnswer(Exchange exchange, Collection<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            if (unmatchedConfirmed
                    .keySet()
                    .remove(hashReceipt(
                            exchange.request().id(), candidate.campaign().index, candidate.priceMicros()))) {
                return;
            }
        }
    }

    Check toCheck() {
        if (!unmatchedConfirmed.isEmpty()) {
            violations.addViolation("%d confirmed receipts match no received bid and no lost answer"
                    .formatted(unmatchedConfirmed.size()));
        }
        return violations.toCheck(
                matchedCount > 0,
                hasExport ? "%d received bids have a receipt".formatted(matchedCount) : "no receipt export");
    }

    private void addReceipt(ReceiptJson receipt) {
        int campaignIndex = workload.findCampaignIndex(receipt.campaignId());
        // An adjustment of presumed spend belongs to no request.
        if (campaignIndex < 0 || receipt.requestId().isEmpty()) {
            return;
        }
        if (receipt.requestId().length() != 2 * Long.BYTES
                || !receipt.requestId().chars().allMatch(HexFormat::isHexDigit)) {
            violations.addViolation("no generator sent the request of " + receipt);
            return;
        }
        pacing.addReceipt(campaignIndex, receipt.time(), receipt.priceMicros());
        long key =
                hashReceipt(HexFormat.fromHexDigitsToLong(receipt.requestId()), campaignIndex, receipt.priceMicros());
        // A hedged request has two offers. Each may be presumed once, but only one can be confirmed.
        int bidIdHash = receipt.bidId().hashCode();
        boolean isConfirmed = receipt.status().equals("confirmed");
        if (presumedOffers.contains(key + bidIdHash)
                || (unmatchedConfirmed.containsKey(key) && (isConfirmed || unmatchedConfirmed.get(key) == bidIdHash))) {
            violations.addViolation("the export repeats " + receipt);
        }
        if (isConfirmed) {
            unmatchedConfirmed.put(key, bidIdHash);
        } else {
            presumed.add(key);
            presumedOffers.add(key + bidIdHash);
        }
    }

    private static long hashReceipt(long requestId, int campaignIndex, long priceMicros) {
        return HashCommon.murmurHash3(requestId + campaignIndex) + priceMicros;
    }
}
