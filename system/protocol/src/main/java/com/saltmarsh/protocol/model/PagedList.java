package com.saltmarsh.protocol.model;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;

/** A list of immutable elements. Pages are copied on write, so a copy of a paged list costs one pointer a page. */
public final class PagedList<T> extends AbstractList<T> implements RandomAccess {
    private static final int PAGE_SIZE = 1024;

    private final List<List<T>> pages = new ArrayList<>();
    private final BitSet ownedPages = new BitSet();
    private int size;

    /** Returns an independent copy, which may be handed to another thread. */
    public static <T> PagedList<T> copyOf(List<T> source) {
        var copy = new PagedList<T>();
        if (source instanceof PagedList<T> paged) {
            copy.pages.addAll(paged.pages);
            copy.size = paged.size;
            paged.ownedPages.clear();
        } else {
            copy.addAll(source);
        }
        return copy;
    }

    @Override
    public T get(int index) {
        return pages.get(index / PAGE_SIZE).get(index % PAGE_SIZE);
    }

    @Override
    public T set(int index, T element) {
        return getOwnedPage(index / PAGE_SIZE).set(index % PAGE_SIZE, element);
    }

    @Override
    public boolean add(T element) {
        if (size % PAGE_SIZE == 0) {
            pages.add(List.of());
        }
        return getOwnedPage(size++ / PAGE_SIZE).add(element);
    }

    @Override
    public int size() {
        return size;
    }

    private List<T> getOwnedPage(int pageIndex) {
        if (!ownedPages.get(pageIndex)) {
            pages.set(pageIndex, new ArrayList<>(pages.get(pageIndex)));
            ownedPages.set(pageIndex);
        }
        return pages.get(pageIndex);
    }

    @Override
    public void clear() {
        pages.clear();
        ownedPages.clear();
        size = 0;
    }
}
