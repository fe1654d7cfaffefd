package com.saltmarsh.openrtb;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;

/** The fields of a bid that depend only on its creative, encoded once so that a response copies them. */
public final class CreativeTemplate {
    /** JSON object members, each preceded by a comma. */
    final byte[] members;

    private CreativeTemplate(byte[] members) {
        this.members = members;
    }

    public static CreativeTemplate of(Campaign campaign, int creativeIndex) {
        Creative creative = campaign.creatives().get(creativeIndex);
        var json = new StringBuilder();
        json.append(",\"cid\":").append(quoteString(campaign.id()));
        json.append(",\"crid\":").append(quoteString(creative.id()));
        json.append(",\"adm\":").append(quoteString(creative.markup()));
        String domain = creative.advertiserDomain();
        json.append(",\"adomain\":[")
                .append(domain.isEmpty() ? "" : quoteString(domain))
                .append(']');
        if (!creative.categories().isEmpty()) {
            json.append(creative.categories().stream()
                    .map(CreativeTemplate::quoteString)
                    .collect(Collectors.joining(",", ",\"cat\":[", "]")));
        }
        json.append(
                switch (creative.format()) {
                    case BANNER -> ",\"mtype\":1,\"w\":" + creative.width() + ",\"h\":" + creative.height();
                    case VIDEO -> ",\"mtype\":2,\"dur\":" + creative.durationSeconds();
                });
        return new CreativeTemplate(json.toString().getBytes(StandardCharsets.UTF_8));
    }

    static String quoteString(String value) {
        var quoted = new StringBuilder(value.length() + 16).append('"');
        JsonStringEncoder.getInstance().quoteAsString(value, quoted);
        return quoted.append('"').toString();
    }
}
