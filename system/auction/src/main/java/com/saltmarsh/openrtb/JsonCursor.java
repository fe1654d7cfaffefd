package com.saltmarsh.openrtb;

import org.jspecify.annotations.Nullable;

/**
 * Reads JSON values as exchanges send them: a number may be quoted, a string may be a number, and null means absent.
 * The cursor is at the start of a value, which exactly one of the methods that enter, read or skip must consume.
 */
public interface JsonCursor {
    int MAX_NESTING_DEPTH = 64;
    int MAX_QUOTED_NUMBER_LENGTH = 100;

    /** The noncharacter that replaces an unpaired surrogate in a string. */
    char UNPAIRED_SURROGATE = 0xFFFF;

    /** The result of {@link #tryReadDecimal} for a value that is no number. */
    long NOT_A_NUMBER = Long.MIN_VALUE;

    /** The result of {@link #tryReadDecimal} for 1. */
    long DECIMAL_ONE = 1_000_000_000;

    long DECIMAL_THOUSANDTH = DECIMAL_ONE / 1000;
    int EXACT_DECIMAL_COUNT = 8;

    /** The kinds of JSON value other than null. */
    enum ValueType {
        OBJECT,
        ARRAY,
        STRING,
        NUMBER,
        TRUE,
        FALSE
    }

    /** Moves to the root value of a document. */
    void openDocument(byte[] body, int offset, int length) throws InvalidRequestException;

    /** Checks that nothing follows the root value. */
    void closeDocument() throws InvalidRequestException;

    /** Returns the type of the value, without consuming or validating it. */
    ValueType peekType();

    /** Also accepts {@code []} below the root, which is how PHP encodes an empty object. */
    void enterObject() throws InvalidRequestException;

    void enterArray() throws InvalidRequestException;

    /** Moves to the next value that has a known name and is not null, or leaves the object and returns null. */
    @Nullable
    Field nextField() throws InvalidRequestException;

    /** Returns whether {@link #nextField} has passed a known name twice in one object of this document. */
    boolean hasRepeatedName();

    /** Moves to the next element that is not null, or leaves the array and returns false. */
    boolean nextElement() throws InvalidRequestException;

    /** Skips a value of any type, and still checks its syntax. */
    void skipValue() throws InvalidRequestException;

    /** Reads a string or a number as a span of {@link #getText}. */
    long readString() throws InvalidRequestException;

    /**
     * Reads a number with nine decimals without floating point, clamped to plus or minus {@link Long#MAX_VALUE}. The
     * last digit is 1 if any digit after the eighth decimal is not 0, so that callers can round exactly.
     * Skips any other value and returns {@link #NOT_A_NUMBER}.
     */
    long tryReadDecimal() throws InvalidRequestException;

    /** Reads as {@link #tryReadDecimal} does, and refuses a value that is no number. */
    long readDecimal() throws InvalidRequestException;

    /** Returns the strings read so far, followed by {@link Words#PADDING_BYTES}. A read may replace the array. */
    byte[] getText();

    /** Creates an error that quotes the scalar that was read last. */
    InvalidRequestException createValueError(String rule);

    /** Creates an error for the current value, or for its field {@code childName} if that is not empty. */
    InvalidRequestException createError(String childName, String message);
}
