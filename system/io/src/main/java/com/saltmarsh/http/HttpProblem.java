package com.saltmarsh.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** A refusal that a handler throws, and that the server sends as an RFC 9457 problem body. */
public final class HttpProblem extends RuntimeException {
    public static final String CONTENT_TYPE = "application/problem+json";

    private final int status;
    private final String detail;
    private final Map<String, ?> extensions;

    public HttpProblem(int status, String detail) {
        this(status, detail, Map.of());
    }

    /** Creates a problem with further members, which Jackson serializes. */
    public HttpProblem(int status, String detail, Map<String, ?> extensions) {
        super(detail, null, false, false);
        this.status = status;
        this.detail = detail;
        this.extensions = extensions;
    }

    public int getStatus() {
        return status;
    }

    byte[] toJson() {
        Map<String, Object> members = new LinkedHashMap<>();
        members.put("type", "about:blank");
        members.put("title", HttpResponseStatus.valueOf(status).reasonPhrase());
        members.put("status", status);
        members.put("detail", detail);
        members.putAll(extensions);
        try {
            return ApiJson.MAPPER.writeValueAsBytes(members);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
