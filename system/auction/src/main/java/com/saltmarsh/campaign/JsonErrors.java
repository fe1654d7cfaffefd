package com.saltmarsh.campaign;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonMappingException;
import java.util.regex.Pattern;

/** Describes malformed JSON to its author, without the names of Jackson's classes and settings. */
public final class JsonErrors {
    private static final Pattern LIBRARY_DETAILS =
            Pattern.compile(" \\((start marker|for \\w+ starting|not recognized as one|bound as|consider enabling).*"
                    + "|: enable `.*|, from `[^`]*`| \\(of type \\w+\\)| of( type)? `[^`]*`| \\(token `[^`]*`\\)");

    private JsonErrors() {}

    /** Returns the cause, followed by its location if that is known. The first line is not named. */
    public static String describeError(JsonProcessingException exception) {
        String cause = describeCause(exception);
        JsonLocation location = exception.getLocation();
        if (location == null || location.getColumnNr() < 1) {
            return cause;
        }
        String line = location.getLineNr() > 1 ? "line " + location.getLineNr() + ", " : "";
        return cause + " (" + line + "column " + location.getColumnNr() + ")";
    }

    public static String describeCause(JsonProcessingException exception) {
        return switch (exception) {
            case JsonEOFException _ -> "Unexpected end of input";
            case JsonMappingException _
            when exception.getCause() instanceof JsonProcessingException cause -> describeCause(cause);
            default -> LIBRARY_DETAILS.matcher(exception.getOriginalMessage()).replaceAll("");
        };
    }
}
