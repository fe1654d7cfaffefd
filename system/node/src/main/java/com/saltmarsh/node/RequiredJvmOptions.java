package com.saltmarsh.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The options of {@code conf/common.jvm} that correct results depend on. */
final class RequiredJvmOptions {
    private RequiredJvmOptions() {}

    static void validate() {
        var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (Boolean.parseBoolean(
                diagnostics.getVMOption("ReduceAllocationMerges").getValue())) {
            throw new IllegalArgumentException(
                    "the JVM runs with ReduceAllocationMerges=true, which can miscompile arithmetic on money;"
                            + " start it with bin/saltmarsh, or with -XX:-ReduceAllocationMerges");
        }
    }
}
