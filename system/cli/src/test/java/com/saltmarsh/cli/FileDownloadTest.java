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
                new ByteArrayInputStream(new byte[] {1}), disk.getRoot().resolve("receipts.csv"));
        disk.writeImage(image, false);
        assertThat(image.resolve("receipts.csv")).hasBinaryContent(new byte[] {1});
    }
}
