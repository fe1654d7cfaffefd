package com.saltmarsh.node;

import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a connection to every configured wallet replica, and to every replica that another one announced. */
public final class WalletDialer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WalletDialer.class);
    private static final long MIN_REDIAL_MILLIS = 100;
    private static final long MAX_REDIAL_MILLIS = 300;

    private final Transport transport;
    private final ProtocolDriver driver;
    private final Consumer<TokenTable> tokenListener;
    private final List<Address> configuredAddresses;
    private final Map<Address, FramedConnection> sockets = new HashMap<>();
    private final Set<Address> connectedAddresses = new HashSet<>();
    private final Set<Address> failedAddresses = new HashSet<>();
    private final Map<Address, List<Address>> announcementsBySender = new HashMap<>();
    private boolean isClosed;

    private WalletDialer(NodeContext context, ProtocolDriver driver) {
        this.transport = context.transport();
        this.driver = driver;
        this.tokenListener = context.tokenListener();
        this.configuredAddresses = context.walletAddresses();
    }

    public static WalletDialer create(NodeContext context, ProtocolDriver driver) {
        var dialer = new WalletDialer(context, driver);
        driver.addGauge(
                context.registry(),
                "saltmarsh_wallet_connections",
                "Wallet replicas that this node is connected to",
                dialer.connectedAddresses::size);
        return dialer;
    }

    public void startDialing() {
        driver.execute(() -> configuredAddresses.forEach(this::dialReplica));
    }

    @Override
    public void close() {
        driver.getLoop()
                .submit(() -> {
                    isClosed = true;
                    sockets.values().forEach(FramedConnection::close);
                })
                .syncUninterruptibly();
    }

    private void dialReplica(Address address) {
        boolean isAnnounced = announcementsBySender.entrySet().stream()
                .anyMatch(entry ->
                        !entry.getKey().equals(address) && entry.getValue().contains(address));
        if (!isAnnounced && !configuredAddresses.contains(address)) {
            announcementsBySender.remove(address);
        } else if (!isClosed && !sockets.containsKey(address)) {
            sockets.put(
                    address,
                    transport.connect(
                            address,
                            WalletConnection.SERVICE,
                            new WalletConnection(Runnable::run, new ReplicaHandler(address))));
        }
    }

    private final class ReplicaHandler implements WalletConnection.Handler {
        private final Address address;

        ReplicaHandler(Address address) {
            this.address = address;
        }

        @Override
        public void onConnected(WalletConnection link) {
            connectedAddresses.add(address);
            if (failedAddresses.remove(address)) {
                LOG.info("Connected to wallet address={}", address);
            }
        }

        @Override
        public void onMessage(WalletConnection link, Message message) {
            if (message instanceof Message.TokenList(TokenTable tokens)) {
                tokenListener.accept(tokens);
                return;
            }
            if (message instanceof Message.ReplicaList replicas) {
                List<Address> addresses =
                        replicas.peerAddresses().stream().map(Address::parse).toList();
                announcementsBySender.put(address, addresses);
                addresses.forEach(WalletDialer.this::dialReplica);
            }
            driver.deliverMessage(link, message);
        }

        @Override
        public void onClosed(WalletConnection link) {
            sockets.remove(address);
            connectedAddresses.remove(address);
            driver.deliverClose(link);
            if (isClosed) {
                return;
            }
            if (!transport.isIsolated() && failedAddresses.add(address)) {
                LOG.warn("No connection to wallet address={}; retrying", address);
            }
            driver.getLoop()
                    .schedule(
                            Halt.guardTask(() -> dialReplica(address)),
                            ThreadLocalRandom.current().nextLong(MIN_REDIAL_MILLIS, MAX_REDIAL_MILLIS),
                            TimeUnit.MILLISECONDS);
        }
    }
}
