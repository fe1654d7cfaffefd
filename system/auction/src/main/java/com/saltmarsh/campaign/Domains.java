package com.saltmarsh.campaign;

import com.ibm.icu.text.IDNA;
import com.ibm.icu.util.ICUInputTooLongException;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The form in which the domains of campaigns and requests are compared. The methods accept any text, because exchanges
 * send URLs that {@link java.net.URI} refuses, and they do not allocate for a domain that is already normalized.
 */
public final class Domains {
    private static final String WWW_PREFIX = "www.";
    private static final int MAX_HOST_LENGTH = 253;

    /** As in browsers: IDNA 2003 would turn {@code straße.example} into {@code strasse.example}, another domain. */
    private static final IDNA CONVERTER = IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII);

    /** Browsers accept hosts with these errors. */
    private static final Set<IDNA.Error> HYPHEN_ERRORS =
            Set.of(IDNA.Error.LEADING_HYPHEN, IDNA.Error.TRAILING_HYPHEN, IDNA.Error.HYPHEN_3_4);

    private static final Pattern URL_WITHOUT_PATH = Pattern.compile("((\\w++:)?//)?[^/?#@]*+/?");

    private Domains() {}

    /** Returns whether {@code domainOrUrl} names a whole site: it has no path, query, fragment or user. */
    public static boolean isWithoutPath(String domainOrUrl) {
        return (findAuthorityEnd(domainOrUrl, 0) == domainOrUrl.length() && domainOrUrl.indexOf('@') < 0)
                || URL_WITHOUT_PATH.matcher(domainOrUrl).matches();
    }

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

    /** Text that is no domain stays unchanged, so it equals only itself. */
    private static String convertToAscii(String host) {
        if (host.length() > MAX_HOST_LENGTH || isAscii(host)) {
            return host;
        }
        var info = new IDNA.Info();
        try {
            StringBuilder asciiHost = CONVERTER.nameToASCII(host, new StringBuilder(), info);
            return HYPHEN_ERRORS.containsAll(info.getErrors()) ? asciiHost.toString() : host;
        } catch (ICUInputTooLongException _) {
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
