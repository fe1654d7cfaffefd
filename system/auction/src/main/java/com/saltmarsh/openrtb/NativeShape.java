package com.saltmarsh.openrtb;

import com.saltmarsh.campaign.NativeAd;
import java.util.List;
import java.util.Locale;

/** What decides which assets of a request a {@link NativeAd} answers. Lengths are in code points, and 0 without a title. */
public record NativeShape(int titleLength, List<Image> images, List<Data> data) {
    /** {@code mimeType} is a result of {@link #normalizeMimeType}. */
    public record Image(int type, int width, int height, String mimeType) {}

    /** A data asset without its text. */
    public record Data(int type, int length) {}

    public static NativeShape of(NativeAd ad) {
        return new NativeShape(
                countCodePoints(ad.title()),
                ad.images().stream()
                        .map(image -> new Image(
                                image.type(), image.width(), image.height(), normalizeMimeType(image.mimeType())))
                        .toList(),
                ad.data().stream()
                        .map(data -> new Data(data.type(), countCodePoints(data.value())))
                        .toList());
    }

    /** The specification's own example is {@code image/jpg}, which is no registered type. */
    static String normalizeMimeType(String type) {
        String lowerCaseType = type.toLowerCase(Locale.ROOT);
        return lowerCaseType.equals("image/jpg") ? "image/jpeg" : lowerCaseType;
    }

    private static int countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }
}
