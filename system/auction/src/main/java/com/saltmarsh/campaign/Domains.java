package com.saltmarsh.campaign;

import java.net.IDN;

/**
 * The form in which the domains of campaigns and requests are compared. The methods accept any text, because exchanges
 * send URLs that {@link java.net.URI} refuses, and they do not allocate for a domain that is already normalized.
 */
public final class Domains {
    private static final String WWW_PREFIX = "www.";
    private static final int MAX_HOST_LENGTH = 253;

    private Domains() {}

    /** Returns the result of {@link #getHost} without a leading {@code www.}. */
    public static String normalizeDomain(String domainOrUrl) {
        String host = getHost(domainOrUrl);
        return host.startsWith(WWW_PREFIX) ? host.substring(WWW_PREFIX.length()) : host;
    }

    /** Returns the host of a URL, a domain or an app bundle: in lower case and Punycode, without a trailing dot. */
    public static String getHost(String domainOrUrl) {
        String text = domainOrUrl.strip();
        int start = 0;
        int end = findAuthorityEnd(text, 0);
        if (text.startsWith("//", end) && (end == 0 || text.charAt(end - 1) == ':')) {
            start = end + 2;
            end = findAuthorityEnd(text, start);
        }
        start = Math.max(start, text.lastIndexOf('@', end - 1) + 1);
        int portStart = text.indexOf(':', start, end);
        if (portStart >= 0) {
            end = portStart;
        }
        if (end > start && text.charAt(end - 1) == '.') {
            end--;
        }
        return LetterCase.convertToLowerCase(convertToAscii(text.substring(start, end)));
    }

    private static int findAuthorityEnd(String text, int start) {
        for (int index = start; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character == '/' || character == '?' || character == '#') {
                return index;
            }
        }
        return text.length();
    }

    private static String convertToAscii(String host) {
        if (host.length() > MAX_HOST_LENGTH || isAscii(host)) {
            return host;
        }
        try {
            return IDN.toASCII(host, IDN.ALLOW_UNASSIGNED);
        } catch (IllegalArgumentException _) {
            // Not a domain, so it equals only itself.
            return host;
        }
    }

    private static boolean isAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) > 0x7F) {
                return false;
            }
        }
        return true;
    }
}
