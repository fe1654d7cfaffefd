package com.saltmarsh.node;

import com.saltmarsh.process.UsageException;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.security.Certificates;
import com.saltmarsh.transport.Address;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The command-line options that every role has. */
public final class NodeOptions {
    /** Containers have their own host names, and cloned machines can share a machine id. This changes at a reboot. */
    private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            description = "The node's name: unique in the cluster, and the same after a restart.")
    private String name;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The node's own directory, created if missing.")
    private Path dataDirectory;

    @Option(
            names = "--secrets-dir",
            required = true,
            paramLabel = "DIR",
            defaultValue = "${env:SALTMARSH_SECRETS_DIR}",
            description = "The directory that 'saltmarsh init' created. Default: $SALTMARSH_SECRETS_DIR.")
    private Path secretsDirectory;

    @Option(
            names = "--listen-host",
            converter = HostConverter.class,
            paramLabel = "HOST",
            defaultValue = "127.0.0.1",
            description = "The address to listen on. Default: ${DEFAULT-VALUE}.")
    private String listenHost;

    @Option(
            names = "--advertise-host",
            converter = HostConverter.class,
            paramLabel = "HOST",
            description = "The address at which other nodes reach this one. Default: --listen-host.")
    private @Nullable String advertiseHost;

    @Option(
            names = "--http-port",
            required = true,
            paramLabel = "PORT",
            description = "The port of the node's HTTP endpoints.")
    private int httpPort;

    @Option(
            names = "--peer-port",
            paramLabel = "PORT",
            description =
                    "The port on which other nodes connect. Default: --http-port plus 1, or any free port for a bidder.")
    private @Nullable Integer peerPort;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            defaultValue = "",
            description = "The availability zone. The copies of a bid are kept in different zones.")
    private String zone;

    @Option(
            names = "--host-id",
            paramLabel = "ID",
            description =
                    "Identifies the machine. The copies of a bid are kept on different machines. Default: the kernel's boot id, which all containers on a machine share.")
    private @Nullable String hostId;

    @Option(
            names = "--https-certificate",
            paramLabel = "FILE",
            description = "Serve HTTPS with this PEM certificate chain, which is loaded again when it changes.")
    private @Nullable File httpsCertificate;

    @Option(names = "--https-key", paramLabel = "FILE", description = "The PEM private key of --https-certificate.")
    private @Nullable File httpsKey;

    @Option(
            names = "--allow-plain-http",
            description = "Serve plain HTTP beyond loopback, which exposes tokens to the network.")
    private boolean isPlainHttpAllowed;

    @Mixin
    private CpuOptions cpuOptions = new CpuOptions();

    static final class HostConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            try {
                return Address.parseHost(text);
            } catch (IllegalArgumentException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        }
    }

    public String getName() {
        return name;
    }

    CpuOptions getCpuOptions() {
        return cpuOptions;
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    public Path getSecretsDirectory() {
        return secretsDirectory;
    }

    @Nullable
    Path getHttpsCertificate() {
        return httpsCertificate == null ? null : httpsCertificate.toPath();
    }

    public String getHostId() {
        if (hostId != null) {
            return hostId;
        }
        try {
            return Files.readString(BOOT_ID_PATH).strip();
        } catch (IOException exception) {
            throw new IllegalArgumentException(
                    "--host-id is required, because %s cannot be read: %s"
                            .formatted(BOOT_ID_PATH, exception.getMessage()),
                    exception);
        }
    }

    /** Describes this node with a new random incarnation. */
    public NodeInfo createIdentity(NodeInfo.Role role) {
        return createIdentity(role, getAdvertisedPeerAddress().port());
    }

    public NodeInfo createIdentity(NodeInfo.Role role, int boundPeerPort) {
        String peerAddress = new Address(getAdvertiseHost(), boundPeerPort).toString();
        return new NodeInfo(role, name, new SecureRandom().nextLong(), getHostId(), zone, peerAddress, getHttpUrl());
    }

    public String getAdvertiseHost() {
        return Objects.requireNonNullElse(advertiseHost, listenHost);
    }

    public int getHttpPort() {
        return httpPort;
    }

    public Address getPeerListenAddress() {
        return new Address(listenHost, Objects.requireNonNullElse(peerPort, httpPort + 1));
    }

    /** Witnesses learn a bidder's address from their gateway, so its port is 0, any free one, unless it is given. */
    public Address getBidderListenAddress() {
        return new Address(listenHost, Objects.requireNonNullElse(peerPort, 0));
    }

    public Address getAdvertisedPeerAddress() {
        if (getPeerListenAddress().port() == 0) {
            throw new UsageException("--peer-port=0 is valid only for a bidder");
        }
        return new Address(getAdvertiseHost(), getPeerListenAddress().port());
    }

    public String getHttpUrl() {
        return (httpsCertificate == null ? "http://" : "https://") + new Address(getAdvertiseHost(), httpPort);
    }

    /** Checks the options against each other. */
    public void validate() {
        cpuOptions.validate();
        if (!NAME.matcher(name).matches()) {
            throw new UsageException("--name='%s' must match %s".formatted(name, NAME));
        }
        if (hostId != null && hostId.isBlank()) {
            throw new UsageException("--host-id='%s' is blank; name the machine, or omit the option".formatted(hostId));
        }
        InetAddress listenAddress = getPeerListenAddress().resolve().getAddress();
        if (listenAddress == null) {
            throw new IllegalArgumentException("--listen-host=%s cannot be resolved".formatted(listenHost));
        }
        if ((httpsCertificate == null) != (httpsKey == null)) {
            throw new UsageException("--https-certificate and --https-key must be given together");
        }
        if (httpsCertificate == null && !isPlainHttpAllowed && !listenAddress.isLoopbackAddress()) {
            throw new UsageException(
                    "--listen-host=%s is not loopback, so it needs --https-certificate and --https-key, or --allow-plain-http"
                            .formatted(listenHost));
        }
        InetAddress advertisedAddress =
                advertiseHost == null ? null : NetUtil.createInetAddressFromIpAddressString(advertiseHost);
        if (advertisedAddress != null && advertisedAddress.isAnyLocalAddress()) {
            throw new UsageException(
                    "--advertise-host=%s is a wildcard, which no other node can reach".formatted(advertiseHost));
        }
        if (listenAddress.isAnyLocalAddress() && advertiseHost == null) {
            throw new UsageException(
                    "--listen-host=%s is a wildcard, so it needs --advertise-host".formatted(listenHost));
        }
    }

    /** Runs {@link #validate}, and reads the HTTPS certificate and key. */
    public void validateWithCertificate() throws IOException {
        validate();
        if (httpsCertificate != null) {
            var _ = createHttpsContext(/* offersHttp2= */ false);
        }
    }

    Address getHttpListenAddress() {
        return new Address(listenHost, httpPort);
    }

    /** Requires {@code --https-certificate}. */
    SslContext createHttpsContext(boolean offersHttp2) throws IOException {
        return Certificates.createHttpsContext(
                Objects.requireNonNull(httpsCertificate).toPath(),
                Objects.requireNonNull(httpsKey).toPath(),
                offersHttp2);
    }
}
