package com.saltmarsh.verify;

import static com.saltmarsh.verify.Violations.formatSeconds;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.verify.Incident.Fault;
import java.util.List;

/** Checks P2: a gateway that is cut off from the wallet does not bid once its lease has expired. */
final class CutOffChecker {
    private final Violations violations = new Violations(Check.Name.P2);
    private final List<Fault> cutOffs;
    private final long leaseTtlMicros;
    private final long clockSkewMicros;
    private long answerCount;

    CutOffChecker(FaultSchedule schedule, long leaseTtlMicros, long clockSkewMicros) {
        this.leaseTtlMicros = leaseTtlMicros;
        this.clockSkewMicros = clockSkewMicros;
        cutOffs = schedule.incidents.stream()
                .flatMap(incident -> incident.faults().stream())
                .filter(fault -> fault.event().kind() == FaultEvent.Kind.CUT_OFF && leaseTtlMicros > 0)
                .toList();
    }

    void checkExchange(Exchange exchange) {
        for (Fault cutOff : cutOffs) {
            if (exchange.sentMicros() > cutOff.startMicros() + leaseTtlMicros + clockSkewMicros
                    && exchange.receivedMicros() < cutOff.repairMicros() - clockSkewMicros
                    && exchange.answer().outcome().isAnswered()
                    && exchange.gatewayUrl().equals(cutOff.event().gatewayUrl())) {
                answerCount++;
                if (exchange.answer().outcome() == RequestOutcome.BID) {
                    violations.addViolation("%s bid on a request sent %s after it was cut off"
                            .formatted(
                                    exchange.gatewayUrl(),
                                    formatSeconds(exchange.sentMicros() - cutOff.startMicros())));
                }
            }
        }
    }

    Check toCheck() {
        return violations.toCheck(
                answerCount > 0,
                cutOffs.isEmpty()
                        ? "no cut-off"
                        : "cut-off gateways answered %d requests after their lease of %s"
                                .formatted(answerCount, formatSeconds(leaseTtlMicros)));
    }
}
