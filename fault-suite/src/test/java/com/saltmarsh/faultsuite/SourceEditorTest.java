package com.saltmarsh.faultsuite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceEditorTest {
    @TempDir
    Path directory;

    @Test
    void wrapsOnlyTheMethodsOwnResultsAndNamesAMissingMethod() throws IOException {
        Path file = Files.writeString(
                Files.createDirectory(directory.resolve("source")).resolve("Row.java"),
                "class Row { int read(int offset) { run(() -> { return 1; }); return offset + 2; } }");
        var editor = new SourceEditor(file).wrapResults("read", "add(", ", $0)");

        assertThat(editor.writeCopy(directory))
                .content()
                .contains("{ return 1; }", "return add((offset + 2), offset);");
        assertThatThrownBy(() -> editor.prependStatement("write", ";")).hasMessageContaining("method=write");
    }
}
