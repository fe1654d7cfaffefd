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
     * Whether P3 and P4 are suspended until the repair: a cell is cut off, the wallet may lack a quorum, or both ends of
     * a stream and its witnesses may be unreachable.
     */
    boolean exceedsFaultModel() {
        return faults.stream().anyMatch(fault -> fault.event().kind() == Kind.CUT_OFF)
                || countNodes("wallet") > 1
                || (mayLoseBothStreamEnds() && !isCoveredByWitnesses());
    }

    boolean mayLoseBothStreamEnds() {
        return countNodes("gateway") > 0 && countNodes("bidder") > 0;
    }

    /** Witnesses cover a gateway and {@code witnessCount - 1} other machines. A node without a role may be any number. */
    private boolean isCoveredByWitnesses() {
        return faults.stream().allMatch(fault -> fault.event().namesAnyRole())
                && faults.stream().map(fault -> fault.event().node()).distinct().count() <= witnessCount;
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
