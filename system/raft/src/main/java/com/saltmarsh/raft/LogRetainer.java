package com.saltmarsh.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.LogManager;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Hides the snapshots of a {@link SnapshotTrigger} from JRaft's log, which keeps only the entries after the second newest
 * snapshot that it knows. A follower could otherwise never catch up if its download outlasted two of them.
 */
final class LogRetainer implements InvocationHandler {
    private final LogManager log;
    private final long retentionNanos;
    private volatile long lastTruncationNanos = System.nanoTime();
    private volatile boolean isRetaining;

    /** A snapshot truncates the log in any case once {@code retention} has passed since the last truncation. */
    LogRetainer(LogManager log, Duration retention) {
        this.log = log;
        this.retentionNanos = retention.toNanos();
    }

    /** Returns the log that JRaft's snapshot executor must use. */
    LogManager createProxy() {
        return (LogManager)
                Proxy.newProxyInstance(LogManager.class.getClassLoader(), new Class<?>[] {LogManager.class}, this);
    }

    void setRetaining(boolean newIsRetaining) {
        isRetaining = newIsRetaining;
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        if (method.getName().equals("setSnapshot")) {
            if (canHideSnapshot((SnapshotMeta) Objects.requireNonNull(arguments)[0])) {
                return null;
            }
            lastTruncationNanos = System.nanoTime();
        }
        try {
            return method.invoke(log, arguments);
        } catch (InvocationTargetException exception) {
            throw Objects.requireNonNull(exception.getCause());
        }
    }

    /** The log must learn of a downloaded snapshot whose last entry it lacks. */
    private boolean canHideSnapshot(SnapshotMeta snapshot) {
        return isRetaining
                && System.nanoTime() - lastTruncationNanos < retentionNanos
                && log.getTerm(snapshot.getLastIncludedIndex()) == snapshot.getLastIncludedTerm();
    }
}
