package com.saltmarsh.process;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds TCP ports for nodes on this machine. */
public final class LoopbackPorts {
    public static final String HOST = "127.0.0.1";
    public static final int RANGE_SIZE = 64;

    /** The ranges end below the ephemeral ports, which any connection could take while a node restarts. */
    private static final int FIRST_PORT = 24_000;

    private static final int RANGE_COUNT = 128;

    /** Keeps the sockets reachable, because the garbage collector would close them. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private LoopbackPorts() {}

    /**
     * Returns the first of {@link #RANGE_SIZE} free ports. No other call, in any process, returns them until this process
     * ends: the UDP port of the same number is the lock.
     */
    public static synchronized int reserveRange() throws IOException {
        int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
        for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
            int basePort = FIRST_PORT + ((firstIndex + attempt) % RANGE_COUNT) * RANGE_SIZE;
            if (IntStream.range(basePort, basePort + RANGE_SIZE).allMatch(LoopbackPorts::isPortFree)
                    && tryLockRange(basePort)) {
                return basePort;
            }
        }
        throw new IOException("found no %d consecutive free ports; give --base-port".formatted(RANGE_SIZE));
    }

    public static boolean isPortFree(int port) {
        try (var socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean tryLockRange(int basePort) throws IOException {
        try {
            RESERVATIONS.add(new DatagramSocket(basePort, InetAddress.ofLiteral(HOST)));
            return true;
        } catch (BindException _) {
            return false;
        }
    }
}
