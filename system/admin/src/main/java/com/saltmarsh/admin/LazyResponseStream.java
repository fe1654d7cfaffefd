package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Starts a 200 response only at the first write or flush, so that an earlier failure still gets its own status. */
final class LazyResponseStream extends OutputStream {
    private final HttpExchange exchange;
    private final String contentType;
    private @Nullable OutputStream output;

    LazyResponseStream(HttpExchange exchange, String contentType) {
        this.exchange = exchange;
        this.contentType = contentType;
    }

    private OutputStream getOutput() {
        if (output == null) {
            output = exchange.openResponseStream(200, contentType);
        }
        return output;
    }

    @Override
    public void write(int value) throws IOException {
        getOutput().write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        getOutput().write(bytes, offset, length);
    }

    @Override
    public void flush() throws IOException {
        getOutput().flush();
    }
}
