package com.saltmarsh.node;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;

/** Extracts and links the native libraries of every role while the node reads its options and certificates. */
public final class NativeLibraries {
    private NativeLibraries() {}

    /** A failure is reported by the library's first use. */
    public static void startLoading() {
        // SLF4J prints a warning if a second thread logs during its initialization.
        var _ = LoggerFactory.getILoggerFactory();
        Thread.ofPlatform().daemon().name("load-libraries").start(new FutureTask<>(NativeLibraries::loadLibraries));
    }

    private static boolean loadLibraries() {
        return OpenSsl.isAvailable() && Epoll.isAvailable() && ZstdInputStreamNoFinalizer.recommendedDInSize() > 0;
    }
}
