package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.Arrays;

/** An unbounded array of longs, initially zero. Pages are copied on write, so {@link #copy} costs one pointer a page. */
public final class LongColumn implements Writable {
    /** Small, so that random writes after a copy take seconds to clone every page. See journal/wallet-scale.md. */
    private static final int SMALL_PAGE_SHIFT = 7;

    private static final int LARGE_PAGE_SHIFT = 12;
    private static final long[] ZERO_PAGE = new long[1 << LARGE_PAGE_SHIFT];

    private final int pageShift;
    private final int pageSize;
    private long[][] pages = {};
    private boolean[] isOwned = {};
    private int pageCount;

    public LongColumn() {
        this(SMALL_PAGE_SHIFT);
    }

    private LongColumn(int pageShift) {
        this.pageShift = pageShift;
        this.pageSize = 1 << pageShift;
    }

    /** Returns a column whose page table stays in the CPU's cache, for the few tables that every report reads. */
    public static LongColumn createWithLargePages() {
        return new LongColumn(LARGE_PAGE_SHIFT);
    }

    public long get(int index) {
        int pageIndex = index >> pageShift;
        return pageIndex < pages.length ? pages[pageIndex][index & (pageSize - 1)] : 0;
    }

    /**
     * Sets {@code output[i]} to the value at {@code indexes[i] * stride + offset}, for each {@code i} below {@code count}. The
     * loop is so short that the processor overlaps its cache misses.
     */
    public void gatherValues(int[] indexes, int count, int stride, int offset, long[] output) {
        long[][] table = pages;
        int shift = pageShift;
        int mask = pageSize - 1;
        for (int position = 0; position < count; position++) {
            int index = indexes[position] * stride + offset;
            output[position] = index >> shift < table.length ? table[index >> shift][index & mask] : 0;
        }
    }

    /** Returns whether no value was ever written, so that all are zero. */
    public boolean isUnwritten() {
        return pageCount == 0;
    }

    public void set(int index, long value) {
        getOwnedPage(index >> pageShift)[index & (pageSize - 1)] = value;
    }

    /** Returns the new value. */
    public long add(int index, long delta) {
        long[] page = getOwnedPage(index >> pageShift);
        long value = Math.addExact(page[index & (pageSize - 1)], delta);
        page[index & (pageSize - 1)] = value;
        return value;
    }

    /** Sets {@code output[i]} to the value at {@code firstIndex + i * stride}, for each {@code i} below {@code count}. */
    public void getStrided(int firstIndex, int stride, long[] output, int count) {
        for (int position = 0; position < count; ) {
            int index = firstIndex + position * stride;
            long[] page = index >> pageShift < pages.length ? pages[index >> pageShift] : ZERO_PAGE;
            for (int offset = index & (pageSize - 1); offset < pageSize && position < count; offset += stride) {
                output[position++] = page[offset];
            }
        }
    }

    /** Adds {@code sign * amounts[i]} to the value at {@code firstIndex + i * stride}, for each {@code i} below {@code count}. */
    public void addStrided(int firstIndex, int stride, int sign, long[] amounts, int count) {
        for (int position = 0; position < count; ) {
            int index = firstIndex + position * stride;
            long[] page = getOwnedPage(index >> pageShift);
            for (int offset = index & (pageSize - 1); offset < pageSize && position < count; offset += stride) {
                page[offset] = Math.addExact(page[offset], sign * amounts[position++]);
            }
        }
    }

    private long[] getOwnedPage(int pageIndex) {
        return pageIndex < pages.length && isOwned[pageIndex] ? pages[pageIndex] : clonePage(pageIndex);
    }

    private long[] clonePage(int pageIndex) {
        pageCount = Math.max(pageCount, pageIndex + 1);
        int capacity = pages.length;
        if (pageIndex >= capacity) {
            pages = Arrays.copyOf(pages, pageCount + pageCount / 8);
            Arrays.fill(pages, capacity, pages.length, ZERO_PAGE);
            isOwned = Arrays.copyOf(isOwned, pages.length);
        }
        pages[pageIndex] = Arrays.copyOf(pages[pageIndex], pageSize);
        isOwned[pageIndex] = true;
        return pages[pageIndex];
    }

    @SuppressWarnings("ReferenceEquality") // Only the shared page is known to be zero.
    public void forEachNonZero(Amounts.Visitor visitor) {
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            for (int offset = 0; offset < pageSize && pages[pageIndex] != ZERO_PAGE; offset++) {
                long value = pages[pageIndex][offset];
                if (value != 0) {
                    visitor.visit(pageIndex * pageSize + offset, value);
                }
            }
        }
    }

    /** Returns an independent copy, which may be handed to another thread. */
    public LongColumn copy() {
        var copy = new LongColumn(pageShift);
        copy.pages = pages.clone();
        copy.pageCount = pageCount;
        copy.isOwned = new boolean[pages.length];
        Arrays.fill(isOwned, false);
        return copy;
    }

    @Override
    public void write(WireWriter output) {
        int size = pageCount * pageSize;
        while (size > 0 && get(size - 1) == 0) {
            size--;
        }
        output.writeInt(size);
        for (int index = 0; index < size; index++) {
            output.writeLong(get(index));
        }
    }

    public static LongColumn read(WireReader input) {
        return new LongColumn().readValues(input);
    }

    public static LongColumn readWithLargePages(WireReader input) {
        return createWithLargePages().readValues(input);
    }

    private LongColumn readValues(WireReader input) {
        int size = input.readCount();
        for (int index = 0; index < size; index++) {
            long value = input.readLong();
            if (value != 0) {
                set(index, value);
            }
        }
        return this;
    }
}
