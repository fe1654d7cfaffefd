package com.saltmarsh.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class VirtualMemoryTest {
    private static final List<String> MAP_LINES = List.of(
            "80200000-88200000 rw-p 00000000 00:00 0",
            "88200000-800000000 ---p 00000000 00:00 0",
            "804000000-844000000 ---p 00000000 00:00 0",
            "7e0000000000-7f0000000000 ---p 00000000 00:00 0",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0 [vsyscall]");

    @Test
    void findsTheSmallestReservationThatIsLargeEnough() {
        assertThat(VirtualMemory.findReservation(MAP_LINES, 0x777e00000L)).contains(0x88200000L);
        assertThat(VirtualMemory.findReservation(MAP_LINES, 0x8000000L)).contains(0x804000000L);
        assertThat(VirtualMemory.findReservation(MAP_LINES, 1L << 50)).isEmpty();
    }
}
