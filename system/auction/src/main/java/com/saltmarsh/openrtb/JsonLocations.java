package com.saltmarsh.openrtb;

import java.util.Arrays;

/** Describes a position in a body by reading it again from the start, so that valid requests track no path or line. */
final class JsonLocations {
    private static final int IN_OBJECT = -1;

    private JsonLocations() {}

    /** Returns a path such as {@code .imp[0].id}. The bytes from {@code start} to {@code end} must begin a document. */
    static String findPath(byte[] body, int start, int end) {
        int[] elementIndexes = new int[JsonCursor.MAX_NESTING_DEPTH + 1];
        long[] names = new long[elementIndexes.length];
        long lastString = Spans.EMPTY;
        int depth = 0;
        for (int index = start; index < end; index++) {
            switch (body[index]) {
                case '{', '[' -> {
                    elementIndexes[++depth] = body[index] == '[' ? 0 : IN_OBJECT;
                    names[depth] = Spans.EMPTY;
                }
                case '}', ']' -> depth--;
                case ':' -> names[depth] = lastString;
                case ',' -> {
                    elementIndexes[depth] += elementIndexes[depth] == IN_OBJECT ? 0 : 1;
                    names[depth] = Spans.EMPTY;
                }
                case '"' -> {
                    int stringStart = ++index;
                    while (index < end && body[index] != '"') {
                        index += body[index] == '\\' ? 2 : 1;
                    }
                    lastString = Spans.createSpan(stringStart, index);
                }
                default -> {}
            }
        }
        var path = new StringBuilder();
        for (int level = 1; level <= depth; level++) {
            long name = names[level];
            if (elementIndexes[level] != IN_OBJECT) {
                path.append('[').append(elementIndexes[level]).append(']');
            } else if (name != Spans.EMPTY) {
                path.append('.').append(decodeName(body, name));
            }
        }
        return path.toString();
    }

    private static String decodeName(byte[] body, long name) {
        byte[] text = Arrays.copyOfRange(body, Spans.getStart(name), Spans.getEnd(name) + Words.PADDING_BYTES);
        try {
            return Spans.decodeString(
                    text, Spans.createSpan(0, JsonLexer.decodeInPlace(text, 0, Spans.getLength(name))));
        } catch (JsonLexer.SyntaxException _) {
            // A name inside a skipped value may be invalid UTF-8.
            return "?";
        }
    }

    /** Returns the column of {@code end} in bytes, preceded by its line unless that is the first. */
    static String describePosition(byte[] body, int start, int end) {
        int lineNumber = 1;
        int lineStart = start;
        for (int index = start; index < end; index++) {
            if (body[index] == '\n') {
                lineNumber++;
                lineStart = index + 1;
            }
        }
        return (lineNumber > 1 ? "line " + lineNumber + ", " : "") + "column " + (end - lineStart + 1);
    }
}
