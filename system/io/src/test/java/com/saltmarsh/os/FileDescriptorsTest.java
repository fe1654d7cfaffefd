package com.saltmarsh.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FileDescriptorsTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void growsTheTableToTheLimit() throws IOException {
        FileDescriptors.growTable();

        String tableSize = Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*FDSize:\\s*(\\d+).*", "$1");
        assertThat(Long.parseLong(tableSize)).isGreaterThanOrEqualTo(Math.min(FileDescriptors.getLimit(), 65_536));
    }
}
