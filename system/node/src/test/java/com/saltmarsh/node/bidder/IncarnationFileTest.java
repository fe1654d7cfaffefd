package com.saltmarsh.node.bidder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncarnationFileTest {
    @Test
    void namesACrashedIncarnationOnlyIfTheFileIsIntact(@TempDir Path directory) throws IOException {
        var file = new IncarnationFile(directory);
        file.writeIncarnation(Long.MIN_VALUE);
        file.writeIncarnation(-7);
        assertThat(file.findCrashedIncarnation()).hasValue(-7);

        Files.write(directory.resolve("incarnation.v1"), new byte[] {0, -1});
        assertThat(file.findCrashedIncarnation()).isEmpty();

        file.deleteFile();
        assertThat(file.findCrashedIncarnation()).isEmpty();
    }
}
