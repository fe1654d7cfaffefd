package com.saltmarsh.node;

import com.saltmarsh.protocol.EventListener;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs and counts protocol events. */
public final class EventRecorder implements EventListener {
    private static final Logger LOG = LoggerFactory.getLogger(EventRecorder.class);

    private final Counter eventCounter;

    public EventRecorder(PrometheusRegistry registry) {
        eventCounter = Counter.builder()
                .name("saltmarsh_events_total")
                .help("Lease, stream and recovery events")
                .labelNames("event")
                .withoutExemplars()
                .register(registry);
        // A series that starts at 1 shows no increase, so an alert would miss the first event.
        for (Event event : Event.values()) {
            eventCounter.initLabelValues(formatLabel(event));
        }
    }

    @Override
    public void onEvent(Event event, String detail) {
        eventCounter.labelValues(formatLabel(event)).inc();
        LOG.atLevel(event.isAlarm() ? Level.ERROR : Level.INFO).log("{}: {}", event, detail);
    }

    private static String formatLabel(Event event) {
        return event.name().toLowerCase(Locale.ROOT);
    }
}
