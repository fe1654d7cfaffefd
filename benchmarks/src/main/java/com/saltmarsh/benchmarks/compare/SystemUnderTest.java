package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.load.LoadTarget;
import java.io.IOException;

/** A running system that has the workload's campaigns. */
interface SystemUnderTest {
    LoadTarget getTarget() throws IOException;

    /** Makes every campaign's whole budget available again, so that all windows start from the same state. */
    default void restoreBudgets() throws IOException, InterruptedException {}
}
