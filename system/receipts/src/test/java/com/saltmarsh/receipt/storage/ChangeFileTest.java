package com.saltmarsh.receipt.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.receipt.storage.ChangeFile.Entry;
import com.saltmarsh.receipt.storage.ChangeFile.Page;
import com.saltmarsh.receipt.storage.ChangeFile.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeFileTest {
    private static final String FILE_NAME = "table-1-0";

    @TempDir
    Path directory;

    @Test
    void isNotCompletedByEarlierTableThanOneOfItsPages() throws IOException {
        ChangeFile file = openFile();
        assertThat(file.appendPage(createPage(0, 2, 5))).isEqualTo(new Status(2, 0));
        assertThat(file.appendPage(createPage(2, 3, 3))).isEqualTo(new Status(3, 0));
        assertThat(openFile().appendPage(createPage(2, 5, 5))).isEqualTo(new Status(5, 5));
    }

    @Test
    void dropsTornPageAndRefusesGap() throws IOException {
        openFile().appendPage(createPage(0, 1, 1));
        openFile().appendPage(createPage(1, 2, 2));
        byte[] content = Files.readAllBytes(directory.resolve(FILE_NAME));
        Files.write(directory.resolve(FILE_NAME), Arrays.copyOf(content, content.length - 1));

        assertThat(openFile().appendPage(createPage(2, 3, 3))).isEqualTo(new Status(1, 1));
        openFile().appendPage(createPage(1, 3, 3));
        assertThat(openFile().appendPage(createPage(0, 1, 1))).isEqualTo(new Status(3, 3));
    }

    @Test
    void storesOnlyChangeOfOnePageInReservedSpace() throws IOException {
        ChangeFile file = StoreDirectory.open(directory, Long.MAX_VALUE).getChangeFile(FILE_NAME);
        assertThat(file.appendPage(createPage(0, 1, 1))).isEqualTo(new Status(1, 1));
        assertThatThrownBy(() -> file.appendPage(createPage(1, 2, 3))).hasMessageContaining("reservedBytes");
    }

    private ChangeFile openFile() throws IOException {
        return StoreDirectory.open(directory, 0).getChangeFile(FILE_NAME);
    }

    private static Page createPage(long afterVersion, long version, long tableVersion) {
        return new Page(afterVersion, tableVersion, List.of(new Entry((int) version, version, new byte[10])));
    }
}
