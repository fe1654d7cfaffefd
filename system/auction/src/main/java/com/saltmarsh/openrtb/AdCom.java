package com.saltmarsh.openrtb;

import com.saltmarsh.campaign.Creative;
import java.util.List;
import java.util.stream.Stream;

/** Codes of the AdCOM 1.0 lists to which OpenRTB refers. */
public final class AdCom {
    public static final int LINEAR = 1;
    public static final int NON_LINEAR = 2;

    public static final int DELIVERY_STREAMING = 1;
    public static final int DELIVERY_PROGRESSIVE = 2;
    public static final int DELIVERY_DOWNLOAD = 3;

    public static final int DEDUPLICATE_DOMAIN = 1;
    public static final int DEDUPLICATE_CATEGORY = 2;
    public static final int DEDUPLICATE_CREATIVE_ID = 3;
    public static final int DEDUPLICATE_MEDIA_URL = 4;

    public static final List<Integer> VPAID_FRAMEWORKS = List.of(1, 2);
    public static final List<Integer> MRAID_FRAMEWORKS = List.of(3, 5, 6);
    public static final List<Integer> SIMID_FRAMEWORKS = List.of(8, 9);

    private static final int SKIP_BUTTON_ATTRIBUTE = 16;

    private AdCom() {}

    /** Returns the attributes that a creative declares, and those that its markup shows. */
    public static List<Integer> listAttributes(Creative creative) {
        List<Integer> declared = creative.metadata().attributes();
        return creative.facts().isSkippable() && !declared.contains(SKIP_BUTTON_ATTRIBUTE)
                ? Stream.concat(declared.stream(), Stream.of(SKIP_BUTTON_ATTRIBUTE))
                        .toList()
                : declared;
    }
}
