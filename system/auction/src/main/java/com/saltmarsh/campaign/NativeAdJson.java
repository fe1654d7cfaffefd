package com.saltmarsh.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** The public JSON form of a creative's {@code native} object. */
final class NativeAdJson {
    private static final int MAIN_IMAGE_TYPE = 3;

    private NativeAdJson() {}

    static NativeAd readAd(JsonFields fields) {
        fields.requireFields("link_url");
        return new NativeAd(
                fields.readString("title"),
                fields.readString("link_url"),
                fields.readObjects("images", NativeAdJson::readImage),
                fields.readObjects("data", NativeAdJson::readData));
    }

    static void writeAd(NativeAd ad, ObjectNode tree) {
        if (!ad.title().isEmpty()) {
            tree.put("title", ad.title());
        }
        ArrayNode images = tree.put("link_url", ad.linkUrl()).putArray("images");
        for (NativeAd.Image image : ad.images()) {
            ObjectNode fields = images.addObject()
                    .put("type", image.type())
                    .put("url", image.url())
                    .put("width", image.width())
                    .put("height", image.height());
            if (!image.mimeType().isEmpty()) {
                fields.put("mime_type", image.mimeType());
            }
        }
        ArrayNode data = tree.putArray("data");
        ad.data().forEach(entry -> data.addObject().put("type", entry.type()).put("value", entry.value()));
    }

    private static NativeAd.Image readImage(JsonFields fields) {
        fields.requireFields("url", "width", "height");
        return new NativeAd.Image(
                fields.readInt("type", MAIN_IMAGE_TYPE),
                fields.readString("url"),
                fields.readInt("width", 0),
                fields.readInt("height", 0),
                fields.readString("mime_type"));
    }

    private static NativeAd.Data readData(JsonFields fields) {
        fields.requireFields("type", "value");
        return new NativeAd.Data(fields.readInt("type", 0), fields.readString("value"));
    }
}
