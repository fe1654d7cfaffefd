package com.saltmarsh.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/**
 * Gives each new connection the context that is current then. Open connections keep theirs. Each context has its own
 * session keys, so no session of a previous one can be resumed.
 */
public final class DelegatingSslContext extends SslContext {
    private final Supplier<SslContext> delegate;

    public DelegatingSslContext(Supplier<SslContext> delegate) {
        this.delegate = delegate;
    }

    @Override
    public boolean isClient() {
        return delegate.get().isClient();
    }

    @Override
    public List<String> cipherSuites() {
        return delegate.get().cipherSuites();
    }

    @Override
    @SuppressWarnings("deprecation") // The superclass requires this method, whose result type it has deprecated.
    public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
        return delegate.get().applicationProtocolNegotiator();
    }

    @Override
    public SSLSessionContext sessionContext() {
        return delegate.get().sessionContext();
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator allocator) {
        return delegate.get().newEngine(allocator);
    }

    @Override
    public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
        return delegate.get().newEngine(allocator, peerHost, peerPort);
    }

    /** The handlers of an OpenSSL context decrypt several records in one call, unlike one on {@link #newEngine}. */
    @Override
    protected SslHandler newHandler(ByteBufAllocator allocator, boolean startTls) {
        return delegate.get().newHandler(allocator);
    }

    @Override
    protected SslHandler newHandler(ByteBufAllocator allocator, boolean startTls, Executor executor) {
        return delegate.get().newHandler(allocator, executor);
    }
}
