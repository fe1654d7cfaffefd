package com.saltmarsh.node;

import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.ReplicaIdentity;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Transport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection to every configured wallet replica, and to every replica that another one announced.
 *
 * <p>Several addresses can reach one replica. A connection is used only if no other one to its replica has been in use since
 * it was dialed, so the node gets each replica's messages in the order of their sending.
 *
 * <p>A configured address is a seed, at which any replica may answer. Once a connected replica announces an address, only the
 * replica that advertises it may answer there. Otherwise an outdated name lookup would hide that replica behind another one.
 */
public final class WalletDialer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WalletDialer.class);
    private static final long MIN_REDIAL_MILLIS = 100;
    private static final long MAX_REDIAL_MILLIS = 300;

    private final Transport transport;
    private final ProtocolDriver driver;
    private final List<Address> configuredAddresses;
    private final Map<Address, FramedConnection> sockets = new HashMap<>();
    private final Set<ReplicaHandler> unidentifiedHandlers = new HashSet<>();
    private final Map<ReplicaIdentity, ReplicaHandler> handlersByReplica = new HashMap<>();
    private final Set<Address> failedAddresses = new HashSet<>();
    private final Map<Address, List<Address>> announcementsBySender = new HashMap<>();
    private final TokenRequester tokenRequester;
    private boolean isClosed;

    private WalletDialer(NodeContext context, ProtocolDriver driver) {
        this.transport = context.transport();
        this.driver = driver;
        this.configuredAddresses = context.walletAddresses();
        this.tokenRequester = context.tokenRequester();
    }

    public static WalletDialer create(NodeContext context, ProtocolDriver driver) {
        var dialer = new WalletDialer(context, driver);
        driver.addGauge(
                context.registry(),
                "saltmarsh_wallet_connections",
                "Wallet replicas that this node is connected to",
                dialer.handlersByReplica::size);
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
        } else if (!isClosed && !sockets.containsKey(address) && !isAlias(address)) {
            var handler = new ReplicaHandler(address);
            unidentifiedHandlers.add(handler);
            sockets.put(
                    address,
                    transport.connect(
                            selectAddressee(address),
                            WalletConnection.SERVICE,
                            new WalletConnection(Runnable::run, handler)));
        }
    }

    private Addressee selectAddressee(Address address) {
        boolean isAnnounced = handlersByReplica.values().stream()
                .anyMatch(handler -> announcementsBySender
                        .getOrDefault(handler.address, List.of())
                        .contains(address));
        return isAnnounced || !configuredAddresses.contains(address)
                ? Addressee.ofAdvertisedAddress(address.toString())
                : Addressee.ofSeed(address);
    }

    private void scheduleRedial(Address address) {
        driver.getLoop()
                .schedule(
                        Halt.guardTask(() -> dialReplica(address)),
                        ThreadLocalRandom.current().nextLong(MIN_REDIAL_MILLIS, MAX_REDIAL_MILLIS),
                        TimeUnit.MILLISECONDS);
    }

    private boolean isAlias(Address address) {
        return handlersByReplica.values().stream().anyMatch(handler -> handler.aliases.contains(address));
    }

    private final class ReplicaHandler implements WalletConnection.Handler {
        private final Address address;

        /** Other addresses of this replica, which are dialed again when this connection closes. */
        private final Set<Address> aliases = new HashSet<>();

        /** The replicas whose connection has closed since this one was dialed. */
        private final Set<ReplicaIdentity> overlappingReplicas = new HashSet<>();

        private @Nullable WalletConnection identifiedLink;

        ReplicaHandler(Address address) {
            this.address = address;
        }

        private boolean isAddressee(Address dialedAddress) {
            return selectAddressee(dialedAddress)
                    .matchesServer(Objects.requireNonNull(identifiedLink).getServerIdentity());
        }

        /** Releases the seeds that reached this replica, and have since been announced as the address of another one. */
        private void releaseMisdirectedSeeds() {
            aliases.removeIf(alias -> !isAddressee(alias));
            if (!isAddressee(address)) {
                Objects.requireNonNull(identifiedLink).close();
            }
        }

        private void onIdentity(WalletConnection link, ReplicaIdentity identity) {
            unidentifiedHandlers.remove(this);
            identifiedLink = link;
            if (!isAddressee(address)) {
                link.close();
                return;
            }
            ReplicaHandler current = handlersByReplica.get(identity);
            if (current != null) {
                LOG.info("Wallet address={} reaches the same replica as address={}", address, current.address);
                current.aliases.add(address);
            }
            if (current != null || overlappingReplicas.contains(identity)) {
                link.close();
                return;
            }
            handlersByReplica.put(identity, this);
            tokenRequester.onConnected(link);
            if (failedAddresses.remove(address)) {
                LOG.info("Connected to wallet address={}", address);
            }
        }

        @Override
        public void onMessage(WalletConnection link, Message message) {
            if (message instanceof ReplicaIdentity identity) {
                onIdentity(link, identity);
                return;
            }
            if (message instanceof Message.TokenList list) {
                tokenRequester.onTokenList(list);
                return;
            }
            if (message instanceof Message.TokenLease lease) {
                tokenRequester.onTokenLease(lease);
                return;
            }
            if (message instanceof Message.ReplicaList replicas) {
                List<Address> addresses = replicas.peerAddresses().stream()
                        .map(Address::tryParse)
                        .flatMap(Optional::stream)
                        .toList();
                announcementsBySender.put(address, addresses);
                handlersByReplica.values().forEach(ReplicaHandler::releaseMisdirectedSeeds);
                addresses.forEach(WalletDialer.this::dialReplica);
            }
            driver.deliverMessage(link, message);
        }

        @Override
        public void onClosed(WalletConnection link) {
            sockets.remove(address);
            unidentifiedHandlers.remove(this);
            handlersByReplica.forEach((identity, handler) -> {
                if (handler.equals(this)) {
                    unidentifiedHandlers.forEach(other -> other.overlappingReplicas.add(identity));
                }
            });
            handlersByReplica.values().remove(this);
            tokenRequester.onClosed(link);
            driver.deliverClose(link);
            if (isClosed) {
                return;
            }
            if (!transport.isIsolated() && !isAlias(address) && failedAddresses.add(address)) {
                LOG.warn("No connection to wallet address={}; retrying", address);
            }
            scheduleRedial(address);
            aliases.forEach(WalletDialer.this::scheduleRedial);
        }
    }
}
