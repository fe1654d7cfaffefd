package com.saltmarsh.receipt.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** A channel for positional I/O that reports each sync instead of performing it. */
final class SyncObservingChannel extends FileChannel {
    interface SyncListener {
        void onSync() throws IOException;
    }

    private final FileChannel delegate;
    private final SyncListener listener;

    SyncObservingChannel(FileChannel delegate, SyncListener listener) {
        this.delegate = delegate;
        this.listener = listener;
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
        listener.onSync();
    }

    @Override
    public int read(ByteBuffer bytes, long offset) throws IOException {
        return delegate.read(bytes, offset);
    }

    @Override
    public int write(ByteBuffer bytes, long offset) throws IOException {
        return delegate.write(bytes, offset);
    }

    @Override
    public long size() throws IOException {
        return delegate.size();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        delegate.truncate(size);
        return this;
    }

    @Override
    protected void implCloseChannel() throws IOException {
        delegate.close();
    }

    @Override
    public int read(ByteBuffer bytes) throws IOException {
        return delegate.read(bytes);
    }

    @Override
    public long read(ByteBuffer[] buffers, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
        return delegate.write(bytes);
    }

    @Override
    public long write(ByteBuffer[] buffers, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long position() throws IOException {
        return delegate.position();
    }

    @Override
    public FileChannel position(long offset) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long offset, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long offset, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long offset, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long offset, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }
}
