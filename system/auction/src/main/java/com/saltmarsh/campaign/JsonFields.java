package com.saltmarsh.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads typed fields of one JSON object. A field of the wrong type adds an error and yields a placeholder, so that one
 * pass reports all errors. A null field is absent, and a field that is never read is an error.
 */
final class JsonFields {
    private static final int MAX_ERRORS = 100;

    private final JsonNode object;
    private final String pathPrefix;
    private final List<FieldError> errors;
    private final Set<String> knownNames = new LinkedHashSet<>();

    private JsonFields(JsonNode object, String pathPrefix, List<FieldError> errors) {
        this.object = object;
        this.pathPrefix = pathPrefix;
        this.errors = errors;
    }

    /** Reads and validates the root object, or throws {@link InvalidCampaignException} with each field's first error. */
    static <T> T readRoot(JsonNode root, Function<JsonFields, T> reader, Function<T, List<FieldError>> validator) {
        if (!root.isObject()) {
            throw new InvalidCampaignException(List.of(FieldError.of("campaign", root, "must be a JSON object")));
        }
        List<FieldError> errors = new ArrayList<>();
        T result = new JsonFields(root, "", errors).readAllFields(reader);
        errors.addAll(validator.apply(result));
        if (!errors.isEmpty()) {
            Set<String> paths = new HashSet<>();
            errors.removeIf(error -> !paths.add(error.path()));
            throw new InvalidCampaignException(errors);
        }
        return result;
    }

    void requireFields(String... names) {
        for (String name : names) {
            if (!object.hasNonNull(name) && errors.size() < MAX_ERRORS) {
                errors.add(new FieldError(pathPrefix + name, "is required"));
            }
        }
    }

    String readString(String name) {
        return hasField(name) ? convertString(name, object.path(name)) : "";
    }

    int readInt(String name, int defaultValue) {
        return hasField(name) ? convertInt(name, object.path(name)) : defaultValue;
    }

    long readLong(String name, long defaultValue) {
        if (!hasField(name)) {
            return defaultValue;
        }
        JsonNode value = object.path(name);
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            addError(name, value, "must be a 64-bit integer, without quotes, fraction or exponent");
            return defaultValue;
        }
        return value.longValue();
    }

    /** Returns 0 if the field is absent. An explicit 0 is an error, because it could mean either no limit or no spend. */
    long readLimit(String name) {
        long value = readLong(name, -1);
        if (value == 0 || (value < 0 && object.path(name).longValue() < 0)) {
            addError(name, object.path(name), "must be positive; omit it or leave it empty for no limit");
        }
        return Math.max(value, 0);
    }

    String readTimeZone(String name) {
        if (!hasField(name)) {
            return TimeZones.UTC;
        }
        String text = readString(name);
        String zone = TimeZones.normalizeName(text);
        if (zone == null) {
            addError(name, object.path(name), TimeZones.describeRule(text));
            return TimeZones.UTC;
        }
        return zone;
    }

    @Nullable
    Instant readTime(String name) {
        if (!hasField(name)) {
            return null;
        }
        try {
            // RFC 3339 allows a space between the date and the time.
            return OffsetDateTime.parse(object.path(name).asText().replace(' ', 'T'))
                    .toInstant();
        } catch (DateTimeParseException e) {
            addError(name, object.path(name), "must be an RFC 3339 time, such as 2027-01-01T00:00:00Z");
            return null;
        }
    }

    <E extends Enum<E>> E readEnum(String name, E defaultValue) {
        if (hasField(name)) {
            E[] constants = defaultValue.getDeclaringClass().getEnumConstants();
            for (E constant : constants) {
                if (constant.name().equalsIgnoreCase(object.path(name).asText())) {
                    return constant;
                }
            }
            addError(
                    name,
                    object.path(name),
                    "must be one of " + Arrays.toString(constants).toLowerCase(Locale.ROOT));
        }
        return defaultValue;
    }

    <T> T readObject(String name, Function<JsonFields, T> reader, T defaultValue) {
        return hasField(name) ? convertObject(name, object.path(name), reader) : defaultValue;
    }

    List<String> readStrings(String name) {
        return readList(name, this::convertString);
    }

    List<Integer> readInts(String name) {
        return readList(name, this::convertInt);
    }

    /** Reads a list of codes and of the names in {@link DeviceTypes}. */
    List<Integer> readDeviceTypes(String name) {
        return readList(name, this::convertDeviceType).stream()
                .flatMap(List::stream)
                .toList();
    }

    <T> List<T> readObjects(String name, Function<JsonFields, T> reader) {
        return readList(name, (elementName, value) -> convertObject(elementName, value, reader));
    }

    private <T> List<T> readList(String name, BiFunction<String, JsonNode, T> converter) {
        if (!hasField(name)) {
            return List.of();
        }
        JsonNode array = object.path(name);
        if (!array.isArray()) {
            addError(name, array, "must be an array");
            return List.of();
        }
        List<T> elements = new ArrayList<>(array.size());
        for (int index = 0; index < array.size() && errors.size() < MAX_ERRORS; index++) {
            elements.add(converter.apply(name + "[" + index + "]", array.path(index)));
        }
        return List.copyOf(elements);
    }

    private <T> T readAllFields(Function<JsonFields, T> reader) {
        T result = reader.apply(this);
        object.fieldNames().forEachRemaining(name -> {
            if (!knownNames.contains(name)) {
                addError(name, object.path(name), "is in an unknown field; the fields are " + knownNames);
            }
        });
        return result;
    }

    private <T> T convertObject(String name, JsonNode value, Function<JsonFields, T> reader) {
        if (!value.isObject()) {
            addError(name, value, "must be an object");
        }
        return new JsonFields(value, pathPrefix + name + ".", errors).readAllFields(reader);
    }

    private String convertString(String name, JsonNode value) {
        if (!value.isTextual()) {
            addError(name, value, "must be a string");
        }
        return value.asText();
    }

    private int convertInt(String name, JsonNode value) {
        if (!value.isIntegralNumber() || !value.canConvertToInt()) {
            addError(name, value, "must be a 32-bit integer, without quotes, fraction or exponent");
            return 0;
        }
        return value.intValue();
    }

    private List<Integer> convertDeviceType(String name, JsonNode value) {
        if (!value.isTextual()) {
            return List.of(convertInt(name, value));
        }
        List<Integer> codes = DeviceTypes.findCodes(value.asText());
        if (codes.isEmpty()) {
            addError(name, value, "must be an OpenRTB device type number, or one of " + DeviceTypes.NAMES);
        }
        return codes;
    }

    private boolean hasField(String name) {
        knownNames.add(name);
        return object.hasNonNull(name);
    }

    private void addError(String name, JsonNode value, String rule) {
        if (errors.size() < MAX_ERRORS) {
            errors.add(FieldError.of(pathPrefix + name, value, rule));
        }
    }
}
