package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import java.io.IOException;
import java.time.Duration;
import org.apache.commons.io.function.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the periodic tasks that keep tokens current. */
final class TokenThreads {
    private static final Logger LOG = LoggerFactory.getLogger(TokenThreads.class);

    private TokenThreads() {}

    /** Repeats {@code task} for the life of the process, and logs the first of each series of failures. */
    static void startRepeating(String name, Duration interval, IORunnable task) {
        Thread.ofPlatform().daemon().name(name).start(() -> {
            boolean isFailureLogged = false;
            while (true) {
                try {
                    Thread.sleep(interval);
                    task.run();
                    isFailureLogged = false;
                } catch (IOException | HttpProblem exception) {
                    if (!isFailureLogged) {
                        LOG.warn("Retrying task={}: {}", name, exception.getMessage());
                    }
                    isFailureLogged = true;
                } catch (InterruptedException _) {
                    return;
                }
            }
        });
    }
}
