package com.saltmarsh.node.bidder;

import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.protocol.model.ClusterPricer;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** A jar with one {@link BidPricer}. It sees only the JDK and the pricing API, so its libraries cannot clash with the bidder's. */
public final class PricerJar {
    private final Path path;
    private final ServiceLoader.Provider<BidPricer> provider;

    private PricerJar(Path path, ServiceLoader.Provider<BidPricer> provider) {
        this.path = path;
        this.provider = provider;
    }

    /** Finds the pricer's class, and runs none of its code. */
    public static PricerJar open(Path path) throws IOException {
        if (!Files.isRegularFile(path)) {
            throw new UsageException("--pricer=%s must be a jar file".formatted(path));
        }
        var loader = new URLClassLoader(new URL[] {path.toUri().toURL()}, new ApiClassLoader());
        List<ServiceLoader.Provider<BidPricer>> providers;
        try {
            providers = ServiceLoader.load(BidPricer.class, loader).stream().toList();
        } catch (ServiceConfigurationError | LinkageError error) {
            throw new UsageException("--pricer=%s has a class that cannot be loaded: %s".formatted(path, error));
        }
        if (providers.size() != 1) {
            throw new UsageException(
                    "--pricer=%s must be a jar that names one class in META-INF/services/%s, but names %d"
                            .formatted(path, BidPricer.class.getName(), providers.size()));
        }
        return new PricerJar(path, providers.getFirst());
    }

    /** Returns a new instance, whose name is valid. */
    public BidPricer createPricer() {
        Thread thread = Thread.currentThread();
        ClassLoader previousLoader = thread.getContextClassLoader();
        thread.setContextClassLoader(provider.type().getClassLoader());
        try {
            BidPricer pricer = provider.get();
            ClusterPricer.requireValidName(String.valueOf(pricer.getName()));
            return pricer;
        } catch (ServiceConfigurationError | LinkageError | RuntimeException exception) {
            Throwable cause = exception.getCause() == null ? exception : exception.getCause();
            throw new UsageException("--pricer=%s: %s failed to start: %s"
                    .formatted(path, provider.type().getName(), cause));
        } finally {
            thread.setContextClassLoader(previousLoader);
        }
    }

    private static final class ApiClassLoader extends ClassLoader {
        ApiClassLoader() {
            super(ClassLoader.getPlatformClassLoader());
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            if (!name.startsWith(BidPricer.class.getPackageName() + ".")) {
                throw new ClassNotFoundException(name);
            }
            return BidPricer.class.getClassLoader().loadClass(name);
        }
    }
}
