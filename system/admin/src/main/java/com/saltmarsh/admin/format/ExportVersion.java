package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.protocol.ledger.WriteVersion;
import com.saltmarsh.protocol.model.CampaignDefinition;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The state of a campaign when it was exported. The version shows whether it was written since, and the
 * checksum whether the exported copy has been edited. Its text starts with a letter, so no spreadsheet reformats it.
 *
 * @param suffix identifies a restored ledger, which reuses numbers
 */
public record ExportVersion(WriteVersion version, int checksum, String suffix) {
    static final String FIELD_NAME = "version";
    private static final Pattern TEXT =
            Pattern.compile("v(\\d{1,18})-(\\p{XDigit}{8})((?:\\d{10})?)(?:\\.(\\d{1,18}))?", Pattern.CASE_INSENSITIVE);

    public static ExportVersion of(
            WriteVersion version, CampaignDefinition definition, long budgetMicros, String suffix) {
        return new ExportVersion(
                version, computeChecksum(definition.matchingBytes(), definition, budgetMicros), suffix);
    }

    /** Returns whether the export, which release 0.2.0 may have written, had these values. */
    boolean matchesContent(CampaignDefinition definition, long budgetMicros) {
        return checksum == computeChecksum(definition.matchingBytes(), definition, budgetMicros)
                || checksum
                        == computeChecksum(
                                CampaignCodec.convertToVersion2(definition.toCampaign(0)), definition, budgetMicros);
    }

    private static int computeChecksum(byte[] matchingBytes, CampaignDefinition definition, long budgetMicros) {
        var checksum = new CRC32C();
        checksum.update(matchingBytes);
        checksum.update(definition.markupBytes());
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, budgetMicros));
        return (int) checksum.getValue();
    }

    /** Returns null unless {@code text} is a result of {@link #toString}. */
    static @Nullable ExportVersion parse(String text) {
        Matcher matcher = TEXT.matcher(text);
        return matcher.matches()
                ? new ExportVersion(
                        new WriteVersion(
                                Long.parseLong(matcher.group(1)),
                                matcher.group(4) == null ? 0 : Long.parseLong(matcher.group(4))),
                        HexFormat.fromHexDigits(matcher.group(2)),
                        matcher.group(3).toLowerCase(Locale.ROOT))
                : null;
    }

    @Override
    public String toString() {
        return "v" + version.number() + "-" + HexFormat.of().toHexDigits(checksum) + suffix
                + (version.touchNumber() == 0 ? "" : "." + version.touchNumber());
    }
}
