package com.saltmarsh.receipt.finance;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/**
 * The count and the sum of the hashes of some {@link ExportRow}s, which do not depend on their order or file format.
 * Callers of the API implement it from docs/receipts.md, so its definition must not change.
 */
public final class ExportDigest {
    private static final int HASH_BYTES = 16;
    private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(HASH_BYTES * Byte.SIZE);

    private final MessageDigest sha256;
    private BigInteger hashSum = BigInteger.ZERO;
    private long rowCount;

    public ExportDigest() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java platform has SHA-256", exception);
        }
    }

    public void addRow(ExportRow row) {
        hashSum = hashSum.add(computeHash(row));
        rowCount++;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns 32 hexadecimal digits. */
    public String formatDigest() {
        return formatNumber(hashSum.mod(MODULUS));
    }

    /** Returns the digest of {@code row} alone, and does not add it. */
    String formatHash(ExportRow row) {
        return formatNumber(computeHash(row));
    }

    private BigInteger computeHash(ExportRow row) {
        for (String field : List.of(
                row.bidId(),
                row.campaignId(),
                row.requestId(),
                row.impressionId(),
                Long.toString(row.priceMicros()),
                Long.toString(row.timeMillis()),
                row.formatStatus(),
                row.adjustmentId())) {
            sha256.update(field.getBytes(StandardCharsets.UTF_8));
            // UTF-8 never contains this byte, so no two rows have the same input.
            sha256.update((byte) 0xFF);
        }
        return new BigInteger(1, sha256.digest(), 0, HASH_BYTES);
    }

    private static String formatNumber(BigInteger number) {
        return "%032x".formatted(number);
    }
}
