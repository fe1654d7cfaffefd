package com.saltmarsh.openrtb;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Supplier;

/** A list that keeps its element objects when it is cleared. */
final class ReusableList<T> extends AbstractList<T> {
    private final ArrayList<T> pool = new ArrayList<>();
    private final Supplier<T> factory;
    private int size;

    ReusableList(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Appends and returns an element, which may still have the state of its previous use. */
    T appendElement() {
        if (size == pool.size()) {
            pool.add(factory.get());
        }
        return pool.get(size++);
    }

    @Override
    public T get(int index) {
        return pool.get(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void clear() {
        size = 0;
    }
}
