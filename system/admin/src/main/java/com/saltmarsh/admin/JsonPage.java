package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.nio.charset.StandardCharsets;

/** The entries of one page of a list. A page is bounded in size too, because one entry can have megabytes. */
final class JsonPage {
    private static final int MAX_BYTES = 8 << 20;

    private final ArrayNode entries;
    private final int maxEntryCount;
    private int byteCount;

    JsonPage(ArrayNode entries, int maxEntryCount) {
        this.entries = entries;
        this.maxEntryCount = maxEntryCount;
    }

    boolean isFull() {
        return entries.size() == maxEntryCount || byteCount >= MAX_BYTES;
    }

    void addEntry(JsonNode entry) {
        String text = entry.toString();
        byteCount += text.getBytes(StandardCharsets.UTF_8).length;
        entries.addRawValue(new RawValue(text));
    }
}
