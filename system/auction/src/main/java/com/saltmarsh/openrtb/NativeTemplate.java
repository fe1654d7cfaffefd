package com.saltmarsh.openrtb;

import com.saltmarsh.campaign.NativeAd;
import com.saltmarsh.openrtb.NativeRequest.Asset;
import java.util.List;
import java.util.stream.Stream;

/** The parts of a native creative's {@code adm}, each encoded once. A bid joins those that its request asks for. */
final class NativeTemplate {
    /** Exceeds the text around one part. */
    private static final int MAX_OVERHEAD_BYTES = 64;

    private final NativeShape shape;
    private final MacroText link;
    private final MacroText title;
    private final List<MacroText> images;
    private final List<MacroText> data;
    private final int maxByteCount;

    NativeTemplate(NativeAd ad, String campaignId) {
        shape = NativeShape.of(ad);
        link = encodePart("\"link\":{\"url\":" + CreativeTemplate.quoteString(ad.linkUrl()) + "}", campaignId);
        title = encodePart(",\"title\":{\"text\":" + CreativeTemplate.quoteString(ad.title()) + "}}", campaignId);
        images = ad.images().stream()
                .map(image -> encodePart(
                        ",\"img\":{\"type\":" + image.type() + ",\"url\":" + CreativeTemplate.quoteString(image.url())
                                + ",\"w\":" + image.width() + ",\"h\":" + image.height() + "}}",
                        campaignId))
                .toList();
        data = ad.data().stream()
                .map(entry -> encodePart(
                        ",\"data\":{\"type\":" + entry.type() + ",\"value\":"
                                + CreativeTemplate.quoteString(entry.value()) + "}}",
                        campaignId))
                .toList();
        maxByteCount = MAX_OVERHEAD_BYTES
                + Stream.of(List.of(link, title), images, data)
                        .flatMap(List::stream)
                        .mapToInt(MacroText::getMaxByteCount)
                        .max()
                        .orElseThrow();
    }

    /** Returns an upper bound on the size of the {@code adm} that answers {@code request}. */
    int getMaxByteCount(NativeRequest request) {
        return (request.getAssetCount() + 1) * maxByteCount;
    }

    /** Writes the member {@code adm}, whose value is JSON inside a string. */
    void writeMarkup(NativeRequest request, String bidId, BidResponseWriter writer) {
        if (!request.isAnsweredBy(shape)) {
            throw new IllegalArgumentException(
                    "the native creative of bidId=%s does not answer its request".formatted(bidId));
        }
        writer.writeAscii(request.isWrapped ? ",\"adm\":\"{\\\"native\\\":{" : ",\"adm\":\"{");
        writer.writeAscii("\\\"ver\\\":\\\"1.2\\\",");
        writer.writeMacroText(link, bidId);
        String separator = ",\\\"assets\\\":[";
        for (Asset asset : request.assets) {
            int index = asset.findSource(shape);
            if (index != NativeRequest.NO_SOURCE) {
                writer.writeAscii(separator);
                writer.writeAscii("{\\\"id\\\":");
                writer.writeDigits(asset.id);
                writer.writeMacroText(
                        switch (asset.kind) {
                            case TITLE -> title;
                            case IMAGE -> images.get(index);
                            default -> data.get(index);
                        },
                        bidId);
                separator = ",";
            }
        }
        writer.writeAscii(request.isWrapped ? "]}}\"" : "]}\"");
    }

    private static MacroText encodePart(String json, String campaignId) {
        String quoted = CreativeTemplate.quoteString(json);
        return MacroText.parse(quoted.substring(1, quoted.length() - 1), campaignId);
    }
}
