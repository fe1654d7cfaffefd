package com.saltmarsh.cluster;

import com.saltmarsh.os.CpuSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides {@code cpus} among the nodes of a local cluster. Each gateway's event loop gets a CPU of its own. So does each
 * bidder's, if that leaves more shared CPUs than there are gateways, whose log writers run there beside the wallets.
 * The wallets use a quarter of the shared CPUs, and other background threads another, so half are free of long bursts.
 */
record CpuLayout(CpuSet cpus, int gatewayCount, int bidderCount) {
    /** Returns the CPU options of the node at {@code index} within its role. */
    List<String> createOptions(NodeRole role, int index) {
        if (cpus.isEmpty()) {
            return List.of();
        }
        if (cpus.size() <= gatewayCount) {
            throw new IllegalArgumentException(
                    "--pin-cpus needs more CPUs than gateways=%d, but has only cpus=%s".formatted(gatewayCount, cpus));
        }
        int dedicatedCount = cpus.size() > 2 * gatewayCount + bidderCount ? gatewayCount + bidderCount : gatewayCount;
        List<String> options = new ArrayList<>(List.of("--cpus=" + cpus.slice(dedicatedCount, cpus.size())));
        int position = role == NodeRole.GATEWAY ? index : gatewayCount + index;
        if (role != NodeRole.WALLET && position < dedicatedCount) {
            options.add("--event-loop-cpus=" + cpus.slice(position, position + 1));
        }
        int quarterCount = (cpus.size() - dedicatedCount) / 4;
        if (quarterCount > 0) {
            int endIndex = cpus.size() - (role == NodeRole.WALLET ? 0 : quarterCount);
            CpuSet quarter = cpus.slice(endIndex - quarterCount, endIndex);
            options.add("--background-cpus=" + quarter);
            if (role == NodeRole.WALLET) {
                options.add("--event-loop-cpus=" + quarter);
            }
        }
        return options;
    }
}
