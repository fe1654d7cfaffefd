package com.saltmarsh.node.bidder;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.pricing.BidPricer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Builds pricers with the steps of docs/pricers.md. */
public final class TestPricers {
    private TestPricers() {}

    /** {@code statements} are the body of {@code priceAuction(Auction auction)}. */
    public static Path buildJar(Path parentDirectory, String nameExpression, String statements) throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "pricer");
        Path source =
                Files.writeString(directory.resolve("TestPricer.java"), """
                import com.saltmarsh.pricing.*;

                public final class TestPricer implements BidPricer {
                    public String getName() { return %s; }
                    public void priceAuction(Auction auction) { %s }
                }
                """.formatted(nameExpression, statements));
        Path classes = directory.resolve("classes");
        String apiPath = BidPricer.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .getPath();
        runTool("javac", "-cp", apiPath, "-d", classes.toString(), source.toString());
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve(BidPricer.class.getName()), "TestPricer");
        Path jar = directory.resolve("pricer.jar");
        runTool("jar", "--create", "--file", jar.toString(), "-C", classes.toString(), ".");
        return jar;
    }

    private static void runTool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
