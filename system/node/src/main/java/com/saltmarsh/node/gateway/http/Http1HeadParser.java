package com.saltmarsh.node.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Parses the request line and the header lines of one HTTP/1 request, each without its CRLF. It accepts the grammar of
 * RFC 9112 without its optional leniencies, so that no proxy in front finds other request boundaries.
 */
final class Http1HeadParser {
    private static final byte[] VERSION_PREFIX = " HTTP/1.".getBytes(ISO_8859_1);
    private static final int MAX_LENGTH_DIGITS = 18;
    private static final boolean[] IS_TOKEN_BYTE = new boolean[256];

    static {
        for (int value = '!'; value <= '~'; value++) {
            IS_TOKEN_BYTE[value] = Character.isLetterOrDigit(value) || "!#$%&'*+-.^_`|~".indexOf(value) >= 0;
        }
    }

    /** The headers that affect a request. */
    private enum Header {
        AUTHORIZATION,
        CONNECTION,
        CONTENT_ENCODING,
        CONTENT_LENGTH,
        CONTENT_TYPE,
        EXPECT,
        HOST,
        TRANSFER_ENCODING;

        private static final Header[] ALL = values();

        @SuppressWarnings("ImmutableEnumChecker")
        private final byte[] lowerCaseName =
                name().toLowerCase(Locale.ROOT).replace('_', '-').getBytes(ISO_8859_1);

        /** Of all token characters, only an upper-case letter becomes a letter or hyphen by setting bit 5. */
        boolean hasName(byte[] line, int start, int end) {
            if (end - start != lowerCaseName.length) {
                return false;
            }
            int difference = 0;
            for (int index = 0; index < lowerCaseName.length; index++) {
                difference |= (line[start + index] | 0x20) ^ lowerCaseName[index];
            }
            return difference == 0;
        }
    }

    private final String method;
    private final String target;
    private final boolean isHttp10;
    private @Nullable String authorization;
    private @Nullable String contentType;
    private @Nullable String contentEncoding;
    private long contentLength = -1;
    private int lengthLineEnd = -1;
    private int hostCount;
    private boolean isChunked;
    private boolean expectsContinue;
    private boolean hasCloseOption;
    private boolean hasKeepAliveOption;

    /** Parses the request line. */
    Http1HeadParser(byte[] line, int start, int end) throws RequestRefusal {
        int methodEnd = findTokenEnd(line, start, end);
        int targetEnd = end - VERSION_PREFIX.length - 1;
        requireSyntax(methodEnd > start
                && targetEnd > methodEnd + 1
                && line[methodEnd] == ' '
                && Arrays.equals(line, targetEnd, end - 1, VERSION_PREFIX, 0, VERSION_PREFIX.length)
                && (line[end - 1] == '0' || line[end - 1] == '1'));
        for (int index = methodEnd + 1; index < targetEnd; index++) {
            requireSyntax(line[index] != ' ' && line[index] != '\t');
        }
        method = decodeText(line, start, methodEnd);
        target = decodeText(line, methodEnd + 1, targetEnd);
        isHttp10 = line[end - 1] == '0';
    }

    /** The line has no control characters but tabs. */
    void parseHeader(byte[] line, int start, int end) throws RequestRefusal {
        int nameEnd = findNameEnd(line, start, end);
        requireSyntax(nameEnd >= 0);
        for (Header header : Header.ALL) {
            if (header.hasName(line, start, nameEnd)) {
                setHeader(header, decodeText(line, nameEnd + 1, end).trim());
                lengthLineEnd = header == Header.CONTENT_LENGTH ? end : lengthLineEnd;
                return;
            }
        }
    }

    /** Returns the index of the colon in a header or trailer line, or -1 if the line is malformed. */
    static int findNameEnd(byte[] line, int start, int end) {
        int nameEnd = findTokenEnd(line, start, end);
        return nameEnd > start && nameEnd < end && line[nameEnd] == ':' ? nameEnd : -1;
    }

    private void setHeader(Header header, String value) throws RequestRefusal {
        switch (header) {
            case AUTHORIZATION -> authorization = authorization == null ? value : authorization;
            case CONTENT_TYPE -> contentType = contentType == null ? value : contentType;
            case CONTENT_ENCODING -> contentEncoding = contentEncoding == null ? value : contentEncoding;
            case HOST -> hostCount++;
            case EXPECT -> expectsContinue |= !isHttp10 && value.equalsIgnoreCase("100-continue");
            case CONTENT_LENGTH -> {
                requireSyntax(
                        contentLength < 0 && !isChunked && !value.isEmpty() && value.length() <= MAX_LENGTH_DIGITS);
                contentLength = 0;
                for (int index = 0; index < value.length(); index++) {
                    requireSyntax(isDigit(value.charAt(index)));
                    contentLength = 10 * contentLength + value.charAt(index) - '0';
                }
            }
            case TRANSFER_ENCODING -> {
                requireSyntax(contentLength < 0 && !isChunked && !isHttp10 && value.equalsIgnoreCase("chunked"));
                isChunked = true;
            }
            case CONNECTION -> {
                for (String option : value.split(",", -1)) {
                    hasCloseOption |= option.trim().equalsIgnoreCase("close");
                    hasKeepAliveOption |= option.trim().equalsIgnoreCase("keep-alive");
                }
            }
        }
    }

    RequestHead createHead() throws RequestRefusal {
        if (hostCount > 1 || (hostCount == 0 && !isHttp10)) {
            throw new RequestRefusal(400, "the request must have one Host header, not " + hostCount);
        }
        return new RequestHead(
                method,
                target,
                authorization,
                contentType,
                contentEncoding,
                Math.max(0, contentLength),
                expectsContinue);
    }

    /** Returns the index of the end of the {@code Content-Length} line in that line's array, or -1. */
    int getLengthLineEnd() {
        return lengthLineEnd;
    }

    boolean isChunked() {
        return isChunked;
    }

    Persistence getPersistence() {
        if (hasCloseOption || (isHttp10 && !hasKeepAliveOption)) {
            return Persistence.CLOSE;
        }
        return isHttp10 ? Persistence.EXPLICIT_KEEP_ALIVE : Persistence.DEFAULT;
    }

    static RequestRefusal createRefusal() {
        return new RequestRefusal(400, "the HTTP request line or a header is malformed or too long");
    }

    private static void requireSyntax(boolean isValid) throws RequestRefusal {
        if (!isValid) {
            throw createRefusal();
        }
    }

    private static int findTokenEnd(byte[] line, int start, int end) {
        int index = start;
        while (index < end && IS_TOKEN_BYTE[line[index] & 0xff]) {
            index++;
        }
        return index;
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    private static String decodeText(byte[] line, int start, int end) {
        return new String(line, start, end - start, ISO_8859_1);
    }
}
