package com.saltmarsh.openrtb;

import com.saltmarsh.openrtb.JsonCursor.ValueType;

/** Reads the {@code regs} object of a request. Each signal counts both there and in {@code regs.ext}. */
final class RegulationsReader {
    /** The highest {@code dsarequired} at which the seller accepts a bid without transparency data. */
    private static final long DSA_OPTIONAL = JsonCursor.DECIMAL_ONE;

    private final JsonCursor json;
    private final ValueReader values;
    private final BidRequest request;

    RegulationsReader(ValueReader values, BidRequest request) {
        this.json = values.json;
        this.values = values;
        this.request = request;
    }

    void readRegulations() throws InvalidRequestException {
        readSignals(/* isExtension= */ false);
    }

    private void readSignals(boolean isExtension) throws InvalidRequestException {
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case COPPA, GDPR, GPC, LGPD -> request.allowsSegments &= !values.readLenientFlag();
                case US_PRIVACY -> request.allowsSegments &= !readOptOut();
                case GPP_SID -> request.allowsSegments &= !hasApplicableSection(values.readEnumCodes());
                case DSA -> request.requiresDsaData |= readDsaRequirement();
                case S22580 -> request.restrictsProductsForMinors |= values.readLenientFlag();
                default -> {
                    if (field == Field.EXT && !isExtension) {
                        readExtension();
                    } else {
                        json.skipValue();
                    }
                }
            }
        }
    }

    private void readExtension() throws InvalidRequestException {
        if (json.peekType() == ValueType.OBJECT) {
            readSignals(/* isExtension= */ true);
        } else {
            request.allowsSegments &= !readUnreadableSignal();
        }
    }

    private boolean readDsaRequirement() throws InvalidRequestException {
        if (json.peekType() != ValueType.OBJECT) {
            return readUnreadableSignal();
        }
        boolean isRequired = false;
        json.enterObject();
        while (values.findField(Field.DSAREQUIRED)) {
            long decimal = json.tryReadDecimal();
            isRequired = decimal != 0 && decimal != DSA_OPTIONAL;
        }
        return isRequired;
    }

    /** Reads a value that should be an object. A string or an array may hold a signal, so it counts unless it is empty. */
    private boolean readUnreadableSignal() throws InvalidRequestException {
        return switch (json.peekType()) {
            case STRING -> json.readString() != Spans.EMPTY;
            case ARRAY -> values.countElements() > 0;
            default -> {
                json.skipValue();
                yield false;
            }
        };
    }

    /**
     * Reads a US Privacy string, whose third character of four is Y if the user has opted out of the sale of personal
     * data. A value of another form counts as an opt-out, unless it is empty.
     */
    private boolean readOptOut() throws InvalidRequestException {
        boolean isString = json.peekType() == ValueType.STRING;
        long value = values.readLenientString();
        if (Spans.getLength(value) != 4) {
            return !isString || value != Spans.EMPTY;
        }
        byte choice = json.getText()[Spans.getStart(value) + 2];
        return choice != 'N' && choice != 'n' && choice != '-';
    }

    private boolean hasApplicableSection(long sectionIds) {
        for (int index = Spans.getStart(sectionIds); index < Spans.getEnd(sectionIds); index++) {
            if (request.getElement(index) > 0) {
                return true;
            }
        }
        return false;
    }
}
