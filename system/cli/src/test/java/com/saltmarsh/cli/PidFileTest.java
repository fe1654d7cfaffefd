package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.process.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
    @Test
    void overwritesPidWithoutAllocatingAnotherFile(@TempDir Path directory) throws IOException {
        Path oldFile =
                Files.createLink(directory.resolve("link"), Files.writeString(directory.resolve("pid"), "123456789\n"));
        DataDirectory.lock(directory).close();
        assertThat(oldFile).hasContent(ProcessHandle.current().pid() + "\n");
    }
}
