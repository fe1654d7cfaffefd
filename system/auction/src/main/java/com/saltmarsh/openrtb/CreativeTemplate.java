package com.saltmarsh.openrtb;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.CreativeMetadata;
import com.saltmarsh.campaign.Macro;
import com.saltmarsh.campaign.MarkupFacts;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The fields of a bid that depend only on its creative, encoded once so that a response copies them. */
public final class CreativeTemplate {
    /** JSON object members, each preceded by a comma. */
    final byte[] members;

    /** The members that have macros, or null. They are separate so that other creatives are one array to copy. */
    final @Nullable MacroText macroMembers;

    /** Null unless the creative is native. */
    final @Nullable NativeTemplate nativeTemplate;

    private final String seat;
    private final int byteCount;

    private CreativeTemplate(
            byte[] members, @Nullable MacroText macroMembers, @Nullable NativeTemplate nativeTemplate, String seat) {
        this.nativeTemplate = nativeTemplate;
        this.members = members;
        this.macroMembers = macroMembers;
        this.seat = seat;
        byteCount = members.length + (macroMembers == null ? 0 : macroMembers.getMaxByteCount());
    }

    public static CreativeTemplate of(Campaign campaign, int creativeIndex) {
        Creative creative = campaign.creatives().get(creativeIndex);
        CreativeMetadata metadata = creative.metadata();
        var json = new StringBuilder();
        json.append(",\"cid\":").append(quoteString(campaign.id()));
        json.append(",\"crid\":").append(quoteString(creative.id()));
        var content = new StringBuilder();
        appendString(content, "nurl", creative.noticeUrls().winUrl());
        appendString(content, "burl", creative.noticeUrls().billingUrl());
        appendString(content, "lurl", creative.noticeUrls().lossUrl());
        boolean isNative = creative.format() == Creative.Format.NATIVE;
        if (!isNative) {
            content.append(",\"adm\":").append(quoteString(creative.markup()));
        }
        boolean hasMacros = Macro.SYNTAX.matcher(content).find();
        if (!hasMacros) {
            json.append(content);
        }
        String domain = creative.getAdvertiserHost();
        json.append(",\"adomain\":[")
                .append(domain.isEmpty() ? "" : quoteString(domain))
                .append(']');
        appendArray(
                json,
                "cat",
                creative.categories().stream()
                        .map(CreativeTemplate::quoteString)
                        .toList());
        if (metadata.categoryTaxonomy() != CreativeMetadata.DEFAULT_TAXONOMY) {
            json.append(",\"cattax\":").append(metadata.categoryTaxonomy());
        }
        appendArray(json, "attr", AdCom.listAttributes(creative));
        appendArray(json, "apis", metadata.apiFrameworks());
        if (metadata.apiFrameworks().size() == 1) {
            // OpenRTB 2.5 has only this field.
            json.append(",\"api\":").append(metadata.apiFrameworks().getFirst());
        }
        appendString(json, metadata.language().length() == 2 ? "language" : "langb", metadata.language());
        appendString(json, "bundle", metadata.appBundle());
        json.append(
                switch (creative.format()) {
                    case BANNER -> ",\"mtype\":1,\"w\":" + creative.width() + ",\"h\":" + creative.height();
                    case VIDEO -> ",\"mtype\":2,\"dur\":" + creative.durationSeconds();
                    case NATIVE -> ",\"mtype\":4";
                });
        if (creative.facts().vastProtocol() != MarkupFacts.UNKNOWN_PROTOCOL) {
            json.append(",\"protocol\":").append(creative.facts().vastProtocol());
        }
        return new CreativeTemplate(
                json.toString().getBytes(StandardCharsets.UTF_8),
                hasMacros ? MacroText.parse(content.toString(), campaign.id()) : null,
                isNative ? new NativeTemplate(creative.nativeAd(), campaign.id()) : null,
                campaign.seat());
    }

    /** Returns whether a bid needs the {@link NativeRequest} of its impression. */
    public boolean isNative() {
        return nativeTemplate != null;
    }

    /** Returns an upper bound on what a native creative's {@code adm} adds to {@link #getByteCount}. */
    public int getNativeByteCount(NativeRequest request) {
        return Objects.requireNonNull(nativeTemplate).getMaxByteCount(request);
    }

    /** Returns an upper bound if the creative has macros. */
    public int getByteCount() {
        return byteCount;
    }

    /** Returns the campaign's seat, or an empty string. */
    public String getSeat() {
        return seat;
    }

    private static void appendArray(StringBuilder json, String name, List<?> elements) {
        if (!elements.isEmpty()) {
            json.append(elements.stream()
                    .map(Object::toString)
                    .collect(Collectors.joining(",", ",\"" + name + "\":[", "]")));
        }
    }

    private static void appendString(StringBuilder json, String name, String value) {
        if (!value.isEmpty()) {
            json.append(",\"").append(name).append("\":").append(quoteString(value));
        }
    }

    static String quoteString(String value) {
        var quoted = new StringBuilder(value.length() + 16).append('"');
        JsonStringEncoder.getInstance().quoteAsString(value, quoted);
        return quoted.append('"').toString();
    }
}
