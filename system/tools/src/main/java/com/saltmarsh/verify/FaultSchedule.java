package com.saltmarsh.verify;

import com.saltmarsh.verify.Incident.Fault;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Pairs faults with their repairs and groups them into incidents. Outside their windows the cluster is healthy. */
final class FaultSchedule {
    private static final Duration MAX_EVENT_DISTANCE = Duration.ofDays(30);

    final List<Incident> incidents = new ArrayList<>();

    private final Instant startTime;
    private final int witnessCount;
    private final long[] windowEndsMicros;
    private final long firstClockJumpMicros;

    FaultSchedule(List<FaultEvent> unorderedEvents, Instant startTime, int witnessCount) {
        this.witnessCount = witnessCount;
        this.startTime = startTime;
        List<FaultEvent> events = unorderedEvents.stream()
                .sorted(Comparator.comparing(FaultEvent::time))
                .toList();
        for (int index = 0; index < events.size(); index++) {
            FaultEvent event = events.get(index);
            if (!event.kind().isRepair()) {
                addFault(new Fault(
                        event, toRunMicros(event), findRepairMicros(event, events.subList(index, events.size()))));
            }
        }
        windowEndsMicros =
                incidents.stream().mapToLong(Incident::computeWindowEndMicros).toArray();
        firstClockJumpMicros = incidents.stream()
                .filter(incident -> incident.faults().stream()
                        .anyMatch(fault -> fault.event().kind() == FaultEvent.Kind.CLOCK_JUMP))
                .mapToLong(Incident::getWindowStartMicros)
                .findFirst()
                .orElse(Incident.NEVER);
    }

    boolean mayHaveClockJump(long timeMicros) {
        return timeMicros >= firstClockJumpMicros;
    }

    boolean isHealthy(long fromMicros, long toMicros) {
        for (int index = 0; index < windowEndsMicros.length; index++) {
            if (toMicros >= incidents.get(index).getWindowStartMicros() && fromMicros <= windowEndsMicros[index]) {
                return false;
            }
        }
        return true;
    }

    /** Whether {@code incident} is the latest to have begun at {@code timeMicros}. */
    boolean isLatestIncident(Incident incident, long timeMicros) {
        long startMicros = incident.getWindowStartMicros();
        return startMicros <= timeMicros
                && incidents.stream()
                        .mapToLong(Incident::getWindowStartMicros)
                        .noneMatch(other -> other > startMicros && other <= timeMicros);
    }

    private void addFault(Fault fault) {
        Incident incident = new Incident(List.of(fault), witnessCount);
        if (!incidents.isEmpty() && fault.startMicros() <= incidents.getLast().computeWindowEndMicros()) {
            incident = new Incident(
                    Stream.concat(incidents.removeLast().faults().stream(), Stream.of(fault))
                            .toList(),
                    witnessCount);
        }
        incidents.add(incident);
    }

    private long findRepairMicros(FaultEvent fault, List<FaultEvent> laterEvents) {
        return laterEvents.stream()
                .filter(event -> event.kind().isRepair()
                        && (event.node() == null || event.node().equals(fault.node())))
                .mapToLong(this::toRunMicros)
                .findFirst()
                .orElse(Incident.NEVER);
    }

    private long toRunMicros(FaultEvent event) {
        if (Duration.between(startTime, event.time()).abs().compareTo(MAX_EVENT_DISTANCE) > 0) {
            throw new IllegalArgumentException(
                    "event time=%s is far from the run's startTime=%s; a numeric time is in seconds"
                            .formatted(event.time(), startTime));
        }
        return ChronoUnit.MICROS.between(startTime, event.time());
    }
}
