package com.saltmarsh.campaign;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Maps ISO 3166-1 codes to dense indexes, so that an alpha-2 code equals its alpha-3 code in any letter case. */
public final class Countries {
    public static final int UNKNOWN = -1;

    private static final Map<String, Integer> INDEX_BY_CODE = createIndexes();

    private static final String[] ALPHA3_CODES = INDEX_BY_CODE.keySet().stream()
            .filter(code -> code.length() == 3)
            .sorted(Comparator.comparingInt(Countries::findIndex))
            .toArray(String[]::new);

    private Countries() {}

    /** Returns the index of {@code code}, or {@link #UNKNOWN}. Indexes depend on the JDK, so they are never stored. */
    public static int findIndex(String code) {
        return INDEX_BY_CODE.getOrDefault(code.toUpperCase(Locale.ROOT), UNKNOWN);
    }

    /** Returns an empty string for an unknown code. */
    public static String convertToAlpha3(String code) {
        int index = findIndex(code);
        return index == UNKNOWN ? "" : ALPHA3_CODES[index];
    }

    /** Returns every alpha-2 and alpha-3 code. */
    public static Set<String> getCodes() {
        return Collections.unmodifiableSet(INDEX_BY_CODE.keySet());
    }

    private static Map<String, Integer> createIndexes() {
        Map<String, Integer> indexes = new HashMap<>();
        String[] alpha2Codes = Locale.getISOCountries();
        for (int index = 0; index < alpha2Codes.length; index++) {
            indexes.put(alpha2Codes[index], index);
            indexes.put(Locale.of("", alpha2Codes[index]).getISO3Country(), index);
        }
        // Kosovo has no ISO code; geolocation databases use these user-assigned codes.
        indexes.put("XK", alpha2Codes.length);
        indexes.put("XKX", alpha2Codes.length);
        return indexes;
    }
}
