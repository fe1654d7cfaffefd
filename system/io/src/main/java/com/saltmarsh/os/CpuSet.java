package com.saltmarsh.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** CPU numbers in ascending order. The text form is that of {@code taskset}, such as {@code 0-3,8}. */
public record CpuSet(List<Integer> cpus) {
    public static final CpuSet EMPTY = new CpuSet(List.of());

    private static final int MAX_CPU_COUNT = 8192;
    private static final int MASK_WORD_COUNT = MAX_CPU_COUNT / Long.SIZE;
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    public CpuSet {
        cpus = cpus.stream().distinct().sorted().toList();
    }

    public static CpuSet parse(String text) {
        List<Integer> cpus = new ArrayList<>();
        for (String range : text.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range);
            int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
            int last = first < 0 || matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
            if (first < 0 || last < first || last >= MAX_CPU_COUNT) {
                throw new IllegalArgumentException(
                        "'%s' must list CPU numbers below %d, such as 0-3,8".formatted(text, MAX_CPU_COUNT));
            }
            IntStream.rangeClosed(first, last).forEach(cpus::add);
        }
        return new CpuSet(cpus);
    }

    /** Returns the CPUs on which a thread may run, or {@link #EMPTY} if the system does not tell. */
    public static CpuSet readAffinity(long threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            SystemCall.SCHED_GETAFFINITY.invoke(threadId, mask.byteSize(), mask.address());
            return new CpuSet(
                    BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList());
        }
    }

    /** Restricts a thread to these CPUs. Returns false if it has exited, or may use none of them. */
    public boolean trySetAffinity(long threadId) {
        var bits = new BitSet();
        cpus.forEach(bits::set);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(bits.toLongArray(), MASK_WORD_COUNT));
            return SystemCall.SCHED_SETAFFINITY.invoke(threadId, mask.byteSize(), mask.address()) != SystemCall.FAILURE;
        }
    }

    public int size() {
        return cpus.size();
    }

    public boolean isEmpty() {
        return cpus.isEmpty();
    }

    /** Returns the CPUs from position {@code startIndex} to just before {@code endIndex}. */
    public CpuSet slice(int startIndex, int endIndex) {
        return new CpuSet(cpus.subList(startIndex, endIndex));
    }

    public CpuSet subtract(CpuSet other) {
        return new CpuSet(cpus.stream().filter(cpu -> !other.cpus.contains(cpu)).toList());
    }

    @Override
    public String toString() {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
