package com.saltmarsh.transport;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved host and a TCP port. */
public record Address(String host, int port) {
    private static final Pattern SYNTAX = Pattern.compile("(?:\\[([^\\]]+)]|([^:/\\s]+)):(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    public Address {
        if (port < 0 || port > MAX_PORT) {
            throw new IllegalArgumentException("port=%d must be from 0 to %d".formatted(port, MAX_PORT));
        }
    }

    /** Parses {@code host:port}, with an IPv6 host in brackets. */
    public static Address parse(String text) {
        Matcher fields = SYNTAX.matcher(text.strip());
        if (!fields.matches()) {
            throw new IllegalArgumentException("address='%s' must have the form HOST:PORT".formatted(text));
        }
        return new Address(fields.group(fields.group(1) != null ? 1 : 2), Integer.parseInt(fields.group(3)));
    }

    /** Resolves {@code host}. This may block, so an event loop must not call it. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
