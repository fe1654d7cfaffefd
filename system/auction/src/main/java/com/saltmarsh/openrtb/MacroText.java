package com.saltmarsh.openrtb;

import com.saltmarsh.campaign.Macro;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;

/**
 * Encoded text with the macros that differ between bids.
 *
 * @param literals one more than {@code macros}: the text before each macro, and after the last
 */
record MacroText(byte[][] literals, Macro[] macros) {
    /** Exceeds the length of a bid's id and of a cachebuster. */
    private static final int MAX_VALUE_BYTES = 48;

    /** Expands the campaign's id, and keeps unknown macros as text. */
    static MacroText parse(String text, String campaignId) {
        List<byte[]> literals = new ArrayList<>();
        List<Macro> macros = new ArrayList<>();
        var literal = new StringBuilder();
        Matcher matcher = Macro.SYNTAX.matcher(text);
        while (matcher.find()) {
            Macro macro = Macro.findByText(matcher.group());
            if (macro == Macro.CAMPAIGN_ID) {
                matcher.appendReplacement(literal, Macro.encodeCampaignId(campaignId));
            } else if (macro != null) {
                matcher.appendReplacement(literal, "");
                literals.add(literal.toString().getBytes(StandardCharsets.UTF_8));
                macros.add(macro);
                literal.setLength(0);
            }
        }
        literals.add(matcher.appendTail(literal).toString().getBytes(StandardCharsets.UTF_8));
        return new MacroText(literals.toArray(byte[][]::new), macros.toArray(Macro[]::new));
    }

    int getMaxByteCount() {
        int byteCount = macros.length * MAX_VALUE_BYTES;
        for (byte[] literal : literals) {
            byteCount += literal.length;
        }
        return byteCount;
    }
}
