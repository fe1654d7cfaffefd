package com.saltmarsh.campaign;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A placeholder in markup or a URL that each bid fills. No value has a character that a URL, HTML, XML or JSON escapes. */
public enum Macro {
    BID_ID,
    CAMPAIGN_ID,
    CACHEBUSTER;

    /** Also matches unknown names. */
    public static final Pattern SYNTAX = Pattern.compile("\\$\\{SALTMARSH_\\w*+}");

    private final String text = "${SALTMARSH_" + name() + "}";

    public static @Nullable Macro findByText(String text) {
        for (Macro macro : values()) {
            if (macro.text.equals(text)) {
                return macro;
            }
        }
        return null;
    }

    /** Returns the value of {@link #CAMPAIGN_ID}. */
    public static String encodeCampaignId(String id) {
        return URLEncoder.encode(id, StandardCharsets.UTF_8).replace("+", "%20").replace("*", "%2A");
    }

    @Override
    public String toString() {
        return text;
    }
}
