package com.saltmarsh.verify;

import com.saltmarsh.verify.FaultEvent.Kind;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Faults whose windows overlap, in order of their start. Times count from the start of the run. */
record Incident(List<Fault> faults, int witnessCount) {
    /** Later than any event, and small enough to add to. */
    static final long NEVER = Long.MAX_VALUE / 4;
    /** How long the cluster may take to be healthy again after a crash or a repair. */
    static final long RECOVERY_MICROS = 5_000_000;
    /** An event is stamped once its fault is in effect, which may take this long. */
    private static final long INJECTION_MICROS = 1_000_000;

    /** A fault with the time of its repair, or {@link #NEVER}. */
    record Fault(FaultEvent event, long startMicros, long repairMicros) {
        long getEndMicros() {
            boolean needsRepair = event.kind() != Kind.KILL && event.kind() != Kind.CLOCK_JUMP;
            return !needsRepair && repairMicros == NEVER ? startMicros : repairMicros;
        }
    }

    long getStartMicros() {
        return faults.getFirst().startMicros();
    }

    long getWindowStartMicros() {
        return getStartMicros() - INJECTION_MICROS;
    }

    long computeWindowEndMicros() {
        return faults.stream().mapToLong(Fault::getEndMicros).max().orElseThrow() + RECOVERY_MICROS;
    }

    /**
     * Whether P3 and P4 are suspended until the repair: the wallet may lack a quorum, or both ends of
     * a stream and its witnesses may be unreachable.
     */
    boolean exceedsFaultModel() {
        return countNodes("wallet") > 1 || (mayLoseBothStreamEnds() && !isCoveredByWitnesses());
    }

    /**
     * Returns P4's limit on refused reports. It is twice {@code oneNodeLimitMicros} for a gateway and a bidder, or a
     * cut-off and another fault. If most gateways are cut off, the wallet fences them later, and possibly
     * only when their leases have expired.
     */
    long computeRefusalLimitMicros(long oneNodeLimitMicros, int gatewayCount, long leaseTtlMicros) {
        boolean hasCutOff = faults.stream().anyMatch(fault -> fault.event().kind() == Kind.CUT_OFF);
        boolean isFenceDelayed = hasCutOff && 2 * countNodes("gateway") > gatewayCount;
        if (isFenceDelayed && (countNodes("gateway") >= gatewayCount || countNodes("bidder") > 0)) {
            return leaseTtlMicros + 2 * oneNodeLimitMicros;
        }
        boolean losesGatewayAndOtherNode = mayLoseBothStreamEnds() || (hasCutOff && countDistinctNodes() > 1);
        return isFenceDelayed || losesGatewayAndOtherNode ? 2 * oneNodeLimitMicros : oneNodeLimitMicros;
    }

    /** Whether a wallet replica may have been killed by {@code timeMicros}, and is never restarted. */
    boolean mayHaveDeadReplica(long timeMicros) {
        return faults.stream()
                .anyMatch(fault -> fault.event().kind() == Kind.KILL
                        && fault.event().mayAffectRole("wallet")
                        && fault.startMicros() <= timeMicros
                        && fault.repairMicros() == NEVER);
    }

    private boolean mayLoseBothStreamEnds() {
        return countNodes("gateway") > 0 && countNodes("bidder") > 0;
    }

    /** Witnesses cover a gateway and {@code witnessCount - 1} other machines. A node without a role may be any number. */
    private boolean isCoveredByWitnesses() {
        return faults.stream().allMatch(fault -> fault.event().namesAnyRole()) && countDistinctNodes() <= witnessCount;
    }

    private long countDistinctNodes() {
        return faults.stream().map(fault -> fault.event().node()).distinct().count();
    }

    boolean mayLoseGateway() {
        return exceedsFaultModel() || countNodes("gateway") > 0;
    }

    String describeFaults() {
        String firstFaults = faults.stream()
                .limit(3)
                .map(fault -> fault.event().kind().getLabel() + " "
                        + Objects.toString(fault.event().node(), "all"))
                .collect(Collectors.joining(", "));
        return faults.size() > 3 ? "%s and %d more".formatted(firstFaults, faults.size() - 3) : firstFaults;
    }

    private long countNodes(String role) {
        return faults.stream()
                .map(Fault::event)
                .filter(event -> event.mayAffectRole(role))
                .map(FaultEvent::node)
                .distinct()
                .count();
    }
}
