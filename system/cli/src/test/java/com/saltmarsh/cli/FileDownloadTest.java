package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.receipt.storage.PowerLossFileSystem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDownloadTest {
    @Test
    void keepsFileThroughPowerLoss(@TempDir Path directory, @TempDir Path image) throws IOException {
        var disk = new PowerLossFileSystem(directory);
        FileDownload.saveStream(
                new ByteArrayInputStream(new byte[] {1}), disk.getRoot().resolve("receipts.csv"), false);
        disk.writeImage(image, false);
        assertThat(image.resolve("receipts.csv")).hasBinaryContent(new byte[] {1});
    }

    @Test
    void deletesPartialFileWhenProcessIsTerminated(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChildProcess.class.getName(),
                        directory.resolve("export.csv").toString())
                .start();
        try {
            // This exceeds a pipe's buffer, so the child has started its download when the write returns.
            process.getOutputStream().write(new byte[4 << 20]);
            process.toHandle().destroy();
            process.waitFor();
        } finally {
            process.destroyForcibly();
        }

        assertThat(directory).isEmptyDirectory();
    }

    static final class ChildProcess {
        private ChildProcess() {}

        static void main(String[] arguments) throws IOException {
            FileDownload.saveStream(System.in, Path.of(arguments[0]), false);
        }
    }
}
