package com.saltmarsh.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Netty's epoll handler, corrected for half-closed sockets. Netty 4.2.21 removes a socket from epoll when it awaits no
 * event, and never adds it again, so a later write that has to wait fails with ENOENT. This keeps the socket in epoll,
 * edge-triggered so that a hang-up is reported only once.
 */
record HalfCloseIoHandler(IoHandler delegate) implements IoHandler {
    static IoHandlerFactory createFactory() {
        return executor -> new HalfCloseIoHandler(EpollIoHandler.newFactory().newHandler(executor));
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(delegate.register(handle));
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        return delegate.run(context);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    private record Registration(IoRegistration delegate) implements IoRegistration {
        @Override
        public long submit(IoOps operations) {
            return delegate.submit(operations.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : operations);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return delegate.attachment();
        }

        @Override
        public boolean isValid() {
            return delegate.isValid();
        }

        @Override
        public boolean cancel() {
            return delegate.cancel();
        }
    }
}
