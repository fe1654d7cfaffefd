package com.saltmarsh.campaign;

import java.util.List;

/** The assets of a native creative. The types are the codes of OpenRTB Native 1.2. An absent title is empty. */
public record NativeAd(String title, String linkUrl, List<Image> images, List<Data> data) {
    public static final NativeAd NONE = new NativeAd("", "", List.of(), List.of());

    /** {@code type} is 1 for an icon and 3 for a main image. {@code mimeType} is empty if it is undeclared. */
    public record Image(int type, String url, int width, int height, String mimeType) {}

    /** A text, such as the sponsor (type 1), a description (2) or a call to action (12). */
    public record Data(int type, String value) {}
}
