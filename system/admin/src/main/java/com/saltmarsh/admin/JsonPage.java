package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.util.RawValue;

/** The entries of one page of a list. A page is bounded in size too, because one entry can have megabytes. */
final class JsonPage {
    private static final int MAX_CHARACTERS = 8 << 20;

    private final ArrayNode entries;
    private final int maxEntryCount;
    private int characterCount;

    JsonPage(ArrayNode entries, int maxEntryCount) {
        this.entries = entries;
        this.maxEntryCount = maxEntryCount;
    }

    boolean isFull() {
        return entries.size() == maxEntryCount || characterCount >= MAX_CHARACTERS;
    }

    void addEntry(JsonNode entry) {
        String text = entry.toString();
        characterCount += text.length();
        entries.addRawValue(new RawValue(text));
    }
}
