package com.saltmarsh.transport;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved host and a TCP port. */
public record Address(String host, int port) {
    private static final Pattern SYNTAX = Pattern.compile("(?:\\[([^\\]]+)]|([^:/\\s]+)):(\\d{1,5})");
    private static final Pattern HOST_NAME = Pattern.compile("[\\w.-]+");
    private static final Pattern IPV6_CHARACTERS = Pattern.compile("[\\w.:%-]+");
    private static final int MAX_PORT = 65_535;

    public Address {
        if (!isValidHost(host)) {
            throw new IllegalArgumentException("host='%s' must be one host name or IP address".formatted(host));
        }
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

    /** Parses an address that another node sent, which an earlier release may have stored without validation. */
    public static Optional<Address> tryParse(String text) {
        try {
            return Optional.of(parse(text));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Returns a valid host, without surrounding whitespace or the brackets of an IPv6 address. */
    public static String parseHost(String text) {
        return new Address(text.strip().replaceFirst("^\\[(.*)]$", "$1"), 0).host();
    }

    private static boolean isValidHost(String host) {
        return HOST_NAME.matcher(host).matches()
                || (IPV6_CHARACTERS.matcher(host).matches() && NetUtil.isValidIpV6Address(host));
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
