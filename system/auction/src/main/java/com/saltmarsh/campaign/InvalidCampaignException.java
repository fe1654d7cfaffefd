package com.saltmarsh.campaign;

import java.util.List;
import java.util.stream.Collectors;

/** Thrown when a campaign is malformed or breaks a rule of {@link CampaignValidator}. */
public final class InvalidCampaignException extends RuntimeException {
    private static final int MAX_ERRORS_IN_MESSAGE = 20;

    private final List<FieldError> errors;

    public InvalidCampaignException(List<FieldError> errors) {
        super(errors.stream()
                .limit(MAX_ERRORS_IN_MESSAGE)
                .map(FieldError::toString)
                .collect(Collectors.joining("; ")));
        this.errors = List.copyOf(errors);
    }

    public List<FieldError> errors() {
        return errors;
    }
}
