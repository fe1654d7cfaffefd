package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.Arrays;

/** An unbounded array of longs, initially zero. Pages are copied on write, so {@link #copy} costs one pointer a page. */
public final class LongColumn implements Writable {
    /** Small, so that random writes after a copy take seconds to clone every page. See journal/wallet-scale.md. */
    private static final int PAGE_SHIFT = 7;

    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final long[] ZERO_PAGE = new long[PAGE_SIZE];

    private long[][] pages = {};
    private boolean[] isOwned = {};
    private int pageCount;

    public long get(int index) {
        int pageIndex = index >> PAGE_SHIFT;
        return pageIndex < pages.length ? pages[pageIndex][index & (PAGE_SIZE - 1)] : 0;
    }

    public void set(int index, long value) {
        getOwnedPage(index >> PAGE_SHIFT)[index & (PAGE_SIZE - 1)] = value;
    }

    /** Returns the new value. */
    public long add(int index, long delta) {
        long[] page = getOwnedPage(index >> PAGE_SHIFT);
        long value = Math.addExact(page[index & (PAGE_SIZE - 1)], delta);
        page[index & (PAGE_SIZE - 1)] = value;
        return value;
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
        pages[pageIndex] = pages[pageIndex].clone();
        isOwned[pageIndex] = true;
        return pages[pageIndex];
    }

    public void forEachNonZero(Amounts.Visitor visitor) {
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            for (int offset = 0; offset < PAGE_SIZE && pages[pageIndex] != ZERO_PAGE; offset++) {
                long value = pages[pageIndex][offset];
                if (value != 0) {
                    visitor.visit(pageIndex * PAGE_SIZE + offset, value);
                }
            }
        }
    }

    /** Returns an independent copy, which may be handed to another thread. */
    public LongColumn copy() {
        var copy = new LongColumn();
        copy.pages = pages.clone();
        copy.pageCount = pageCount;
        copy.isOwned = new boolean[pages.length];
        Arrays.fill(isOwned, false);
        return copy;
    }

    @Override
    public void write(WireWriter output) {
        output.writeInt(pageCount * PAGE_SIZE);
        for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
            for (long value : pages[pageIndex]) {
                output.writeLong(value);
            }
        }
    }

    public static LongColumn read(WireReader input) {
        var column = new LongColumn();
        int size = input.readCount();
        for (int index = 0; index < size; index++) {
            column.set(index, input.readLong());
        }
        return column;
    }
}
