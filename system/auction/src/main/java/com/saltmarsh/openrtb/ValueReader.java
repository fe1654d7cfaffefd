package com.saltmarsh.openrtb;

import static com.saltmarsh.openrtb.BidRequestParser.MAX_ID_LENGTH;
import static com.saltmarsh.openrtb.JsonCursor.DECIMAL_ONE;
import static com.saltmarsh.openrtb.JsonCursor.NOT_A_NUMBER;

import com.saltmarsh.openrtb.JsonCursor.ValueType;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Reads the value types of OpenRTB. A list is appended to the request's elements, and returned as a span of them. */
final class ValueReader {
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final long USD_BYTES = 'u' | ('s' << 8) | ('d' << 16);
    private static final int MAX_NON_ASCII_STRINGS = 256;
    private static final int MAX_NON_ASCII_BYTES = 4096;

    /** Stands for a value that is no integer. It is positive, and above every code and duration of a creative. */
    private static final long UNREADABLE_CODE = 1L << Integer.SIZE;

    interface ElementReader {
        long readElement(ValueReader reader) throws InvalidRequestException;
    }

    final JsonCursor json;
    private final LongArrayList elements;
    private int nonAsciiCount;
    private int nonAsciiBytes;

    ValueReader(JsonCursor json, LongArrayList elements) {
        this.json = json;
        this.elements = elements;
    }

    void resetLimits() {
        nonAsciiCount = nonAsciiBytes = 0;
    }

    /** Reads a number, truncates its fraction, and clamps it to 32 bits. */
    int readInt() throws InvalidRequestException {
        return truncateDecimal(json.readDecimal());
    }

    /** Reads a lower limit on an integer, rounded up. */
    int readMinimum() throws InvalidRequestException {
        return Math.clamp(Math.ceilDiv(json.readDecimal(), DECIMAL_ONE), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    /** Reads an upper limit on an integer, rounded down, but not to 0, which means no limit. */
    int readMaximum() throws InvalidRequestException {
        long decimal = json.readDecimal();
        if (decimal > 0 && decimal < DECIMAL_ONE) {
            throw json.createValueError("must be 0 or at least 1");
        }
        return truncateDecimal(decimal);
    }

    /** Reads a number that an integer must equal. */
    long readExactInt() throws InvalidRequestException {
        return convertToCode(json.readDecimal());
    }

    /** Reads the code of an enumerated value, or returns 0 for a value that is no number. */
    int readEnumCode() throws InvalidRequestException {
        long decimal = json.tryReadDecimal();
        return decimal == NOT_A_NUMBER ? 0 : truncateDecimal(decimal);
    }

    boolean readFlag() throws InvalidRequestException {
        ValueType type = json.peekType();
        if (type != ValueType.TRUE && type != ValueType.FALSE) {
            return readInt() != 0;
        }
        json.skipValue();
        return type == ValueType.TRUE;
    }

    /** Reads a flag that is set by every value except 0 and false. */
    boolean readLenientFlag() throws InvalidRequestException {
        boolean isFalse = json.peekType() == ValueType.FALSE;
        return json.tryReadDecimal() != 0 && !isFalse;
    }

    /** Reads a flag that is set only by true and by a number other than 0. */
    boolean readCapabilityFlag() throws InvalidRequestException {
        boolean isTrue = json.peekType() == ValueType.TRUE;
        long decimal = json.tryReadDecimal();
        return isTrue || (decimal != 0 && decimal != NOT_A_NUMBER);
    }

    /** Reads a CPM as the micros of one impression, rounded up. */
    long readFloorMicros() throws InvalidRequestException {
        return readFloor(JsonCursor.DECIMAL_THOUSANDTH);
    }

    /** Reads a CPM as the thousandths of a micro of one impression, rounded up. */
    long readFloorNanos() throws InvalidRequestException {
        return readFloor(JsonCursor.DECIMAL_THOUSANDTH / Impression.Floors.NANOS_PER_MICRO);
    }

    /** Reads a string, or returns an empty span for a value of another type. */
    long readLenientString() throws InvalidRequestException {
        if (json.peekType() == ValueType.STRING) {
            return json.readString();
        }
        json.skipValue();
        return Spans.EMPTY;
    }

    /** Reads one field of an object, and skips the others. */
    long readStringField(Field field) throws InvalidRequestException {
        long value = Spans.EMPTY;
        json.enterObject();
        while (findField(field)) {
            value = json.readString();
        }
        return value;
    }

    /** Enters an {@code ext} that is an object. Exchanges also send other types, which it skips and returns false for. */
    boolean enterExtension() throws InvalidRequestException {
        if (json.peekType() != ValueType.OBJECT) {
            json.skipValue();
            return false;
        }
        json.enterObject();
        return true;
    }

    /** Skips an array and returns its size. Any other value stands for an array of one element. */
    int countElements() throws InvalidRequestException {
        if (json.peekType() != ValueType.ARRAY) {
            json.skipValue();
            return 1;
        }
        int elementCount = 0;
        json.enterArray();
        while (json.nextElement()) {
            json.skipValue();
            elementCount++;
        }
        return elementCount;
    }

    /** Moves to the next value of {@code expected}, or leaves the object and returns false. */
    boolean findField(Field expected) throws InvalidRequestException {
        for (Field field; (field = json.nextField()) != null; ) {
            if (field == expected) {
                return true;
            }
            json.skipValue();
        }
        return false;
    }

    /** Reads an array of strings, or a single string that stands for one. Omits empty strings. */
    long readStrings() throws InvalidRequestException {
        int start = elements.size();
        if (json.peekType() == ValueType.ARRAY) {
            json.enterArray();
            while (json.nextElement()) {
                appendString(json.readString());
            }
        } else {
            appendString(json.readString());
        }
        return Spans.createSpan(start, elements.size());
    }

    /**
     * Reads as {@link #readStrings} does. A string that is itself a list, such as {@code "a, b"}, also blocks each of
     * its parts. A space separates parts only outside an array.
     */
    long readBlockList() throws InvalidRequestException {
        boolean splitsAtSpaces = json.peekType() != ValueType.ARRAY;
        int start = elements.size();
        int end = Spans.getEnd(readStrings());
        for (int index = start; index < end; index++) {
            appendParts(elements.getLong(index), splitsAtSpaces);
        }
        return Spans.createSpan(start, elements.size());
    }

    private void appendParts(long value, boolean splitsAtSpaces) throws InvalidRequestException {
        byte[] text = json.getText();
        int end = Spans.getEnd(value);
        int index = Spans.getStart(value);
        if (Words.findNameEnd(text, index, end) == end) {
            return;
        }
        while (index < end) {
            int partStart = index;
            while (index < end && !isSeparator(text[index]) && !(splitsAtSpaces && isSpace(text[index]))) {
                index++;
            }
            long part = trimSpaces(text, partStart, index++);
            if (part != value) {
                appendString(part);
            }
        }
    }

    private static long trimSpaces(byte[] text, int start, int end) {
        int first = start;
        int last = end - 1;
        while (first <= last && isSpace(text[first])) {
            first++;
        }
        while (first <= last && isSpace(text[last])) {
            last--;
        }
        return Spans.createSpan(first, last + 1);
    }

    private static boolean isSeparator(byte value) {
        return value == ',' || value == ';' || value == '|' || value == '[' || value == ']' || value == '"';
    }

    private static boolean isSpace(byte value) {
        return value >= 0 && value <= ' ';
    }

    /** Reads an array of numbers, or a single number that stands for one. */
    long readInts() throws InvalidRequestException {
        return readOneOrMany(ValueReader::readInt);
    }

    /** Reads the codes of an allow list, in which a value that is no number allows nothing. */
    long readEnumCodes() throws InvalidRequestException {
        return readOneOrMany(reader -> convertToCode(reader.json.tryReadDecimal()));
    }

    long readList(int maxSize, ElementReader reader) throws InvalidRequestException {
        return extendList(elements.size(), maxSize, reader);
    }

    /** Appends an array to the list that runs from {@code start} to the last element, and returns the whole list. */
    long extendList(int start, int maxSize, ElementReader reader) throws InvalidRequestException {
        json.enterArray();
        while (json.nextElement()) {
            checkCapacity(elements.size() - start, maxSize);
            appendElement(reader.readElement(this));
        }
        return Spans.createSpan(start, elements.size());
    }

    boolean isUsd(long currency) {
        return Spans.getLength(currency) == 3
                && (Words.readPrefix(json.getText(), Spans.getStart(currency), 3) | 0x202020) == USD_BYTES;
    }

    String decodeString(long span) {
        return Spans.decodeString(json.getText(), span);
    }

    void checkId(long id) throws InvalidRequestException {
        if (id == Spans.EMPTY) {
            throw json.createError("id", "is required");
        }
        if (Spans.getLength(id) <= MAX_ID_LENGTH && Words.isAscii(json.getText(), id)) {
            return;
        }
        String text = decodeString(id);
        int length = text.codePointCount(0, text.length());
        if (length > MAX_ID_LENGTH) {
            throw json.createError("id", "length=" + length + " must be at most " + MAX_ID_LENGTH);
        }
        if (text.indexOf(JsonCursor.UNPAIRED_SURROGATE) >= 0) {
            throw json.createError("id", "must not contain an unpaired surrogate or U+FFFF");
        }
    }

    void checkCapacity(int size, int maxSize) throws InvalidRequestException {
        if (size >= maxSize) {
            throw json.createError("", "exceeds the limit of " + maxSize + " elements");
        }
    }

    private long readFloor(long unit) throws InvalidRequestException {
        long decimal = json.readDecimal();
        return decimal == Long.MAX_VALUE ? Impression.UNREACHABLE_FLOOR : Math.max(0, Math.ceilDiv(decimal, unit));
    }

    private long readOneOrMany(ElementReader reader) throws InvalidRequestException {
        if (json.peekType() == ValueType.ARRAY) {
            return readList(UNLIMITED, reader);
        }
        int start = elements.size();
        long value = reader.readElement(this);
        if (value != 0) {
            appendElement(value);
        }
        return Spans.createSpan(start, elements.size());
    }

    private void appendString(long value) throws InvalidRequestException {
        if (value != Spans.EMPTY) {
            appendElement(value);
        }
        if (!Words.isAscii(json.getText(), value)) {
            countNonAsciiString(value);
        }
    }

    /** Such a string needs a slow conversion, to lower case or to Punycode. */
    private void countNonAsciiString(long value) throws InvalidRequestException {
        nonAsciiBytes += Spans.getLength(value);
        if (++nonAsciiCount > MAX_NON_ASCII_STRINGS || nonAsciiBytes > MAX_NON_ASCII_BYTES) {
            throw json.createError(
                    "",
                    "exceeds the limit of " + MAX_NON_ASCII_STRINGS + " non-ASCII list values with "
                            + MAX_NON_ASCII_BYTES + " bytes in total; send domains in Punycode");
        }
    }

    void appendElement(long value) throws InvalidRequestException {
        if (elements.size() >= BidRequestParser.MAX_ELEMENT_COUNT) {
            throw json.createError(
                    "", "exceeds the limit of " + BidRequestParser.MAX_ELEMENT_COUNT + " values in all lists together");
        }
        elements.add(value);
    }

    private static long convertToCode(long decimal) {
        return decimal == NOT_A_NUMBER || decimal % DECIMAL_ONE != 0 ? UNREADABLE_CODE : truncateDecimal(decimal);
    }

    private static int truncateDecimal(long decimal) {
        return Math.clamp(decimal / DECIMAL_ONE, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
