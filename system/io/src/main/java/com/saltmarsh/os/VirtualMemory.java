package com.saltmarsh.os;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The address space of this process, on Linux. */
public final class VirtualMemory {
    private static final long MADV_POPULATE_WRITE = 23;

    private record Mapping(long address, long byteCount) {
        static Mapping parse(String line) {
            String[] bounds = line.split("[- ]", 3);
            long address = Long.parseUnsignedLong(bounds[0], 16);
            return new Mapping(address, Long.parseUnsignedLong(bounds[1], 16) - address);
        }
    }

    private VirtualMemory() {}

    /** Returns the address of the smallest reserved, inaccessible range that has at least {@code byteCount} bytes. */
    public static Optional<Long> findReservation(long byteCount) {
        try {
            return findReservation(
                    Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1), byteCount);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static Optional<Long> findReservation(List<String> mapLines, long byteCount) {
        return mapLines.stream()
                .filter(line -> line.contains(" ---p "))
                .map(Mapping::parse)
                .filter(mapping -> mapping.byteCount() >= byteCount)
                .min(Comparator.comparingLong(Mapping::byteCount))
                .map(Mapping::address);
    }

    /** Takes the page faults of a first write, but changes no content, so any range is safe. Needs Linux 5.14. */
    public static void populateRange(long address, long byteCount) {
        SystemCall.MADVISE.invoke(address, byteCount, MADV_POPULATE_WRITE);
    }
}
