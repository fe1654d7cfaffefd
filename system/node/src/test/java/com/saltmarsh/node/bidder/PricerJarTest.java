package com.saltmarsh.node.bidder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.process.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PricerJarTest {
    @TempDir
    Path directory;

    @Test
    void pricerSeesTheApiAndNoneOfTheBiddersLibraries() throws IOException {
        BidPricer pricer =
                PricerJar.open(TestPricers.buildJar(directory, "\"model\"", "")).createPricer();

        assertThat(pricer.getName()).isEqualTo("model");
        assertThatThrownBy(() -> pricer.getClass().getClassLoader().loadClass("org.slf4j.Logger"))
                .isInstanceOf(ClassNotFoundException.class);
    }

    @Test
    void namesTheProblemOfAnUnusableJar() throws IOException {
        assertRefusal(directory.resolve("missing.jar"), "must be a jar file");
        assertRefusal(Files.writeString(directory.resolve("text.jar"), "text"), "names 0");
        assertRefusal(TestPricers.buildJar(directory, "\"two words\"", ""), "name=two words");
        assertRefusal(TestPricers.buildJar(directory, "\"\" + Integer.parseInt(\"x\")", ""), "NumberFormatException");
    }

    private static void assertRefusal(Path path, String expectedText) {
        assertThatThrownBy(() -> PricerJar.open(path).createPricer())
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("--pricer=" + path, expectedText);
    }
}
