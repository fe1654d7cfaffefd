package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.Arrays;
import java.util.BitSet;

/** An unbounded array of longs, initially zero. Pages are copied on write, so {@link #copy} costs one pointer a page. */
public final class LongColumn implements Writable {
    private static final int PAGE_SHIFT = 10;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final long[] ZERO_PAGE = new long[PAGE_SIZE];

    private long[][] pages = {};
    private final BitSet ownedPages = new BitSet();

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
        if (!ownedPages.get(pageIndex)) {
            int pageCount = pages.length;
            if (pageIndex >= pageCount) {
                pages = Arrays.copyOf(pages, pageIndex + 1);
                Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
            }
            pages[pageIndex] = pages[pageIndex].clone();
            ownedPages.set(pageIndex);
        }
        return pages[pageIndex];
    }

    public void forEachNonZero(Amounts.Visitor visitor) {
        for (int index = 0; index < pages.length * PAGE_SIZE; index++) {
            long value = get(index);
            if (value != 0) {
                visitor.visit(index, value);
            }
        }
    }

    /** Returns an independent copy, which may be handed to another thread. */
    public LongColumn copy() {
        var copy = new LongColumn();
        copy.pages = pages.clone();
        ownedPages.clear();
        return copy;
    }

    @Override
    public void write(WireWriter output) {
        output.writeInt(pages.length * PAGE_SIZE);
        for (long[] page : pages) {
            for (long value : page) {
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
