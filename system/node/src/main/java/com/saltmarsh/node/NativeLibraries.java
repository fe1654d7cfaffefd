package com.saltmarsh.node;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.FutureTask;

/** Extracts and links the native libraries of every role while the node reads its options and certificates. */
public final class NativeLibraries {
    private NativeLibraries() {}

    /** A failure is reported by the library's first use. */
    public static void startLoading() {
        Thread.ofPlatform().daemon().name("load-libraries").start(new FutureTask<>(NativeLibraries::loadLibraries));
    }

    private static boolean loadLibraries() {
        return OpenSsl.isAvailable() && Epoll.isAvailable() && ZstdInputStreamNoFinalizer.recommendedDInSize() > 0;
    }
}
