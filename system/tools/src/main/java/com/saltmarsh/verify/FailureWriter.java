package com.saltmarsh.verify;

import com.saltmarsh.load.record.Exchange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;

/** Writes one CSV row for each answer that is not correct, so that misses can be related to stalls and timeouts. */
final class FailureWriter {
    private final Writer writer;
    private final List<CampaignHistory> campaigns;

    FailureWriter(Writer writer, List<CampaignHistory> campaigns) throws IOException {
        this.writer = writer;
        this.campaigns = campaigns;
        writer.write(
                "sent_micros,received_micros,gateway_index,outcome,missed_campaign_index,budget_micros,remaining_micros\n");
    }

    void writeIfIncorrect(CheckedAnswer checked) {
        if (checked.isCorrect()) {
            return;
        }
        Exchange exchange = checked.exchange();
        try {
            writer.write(exchange.sentMicros() + "," + exchange.receivedMicros() + ","
                    + exchange.answer().gatewayIndex() + "," + exchange.answer().outcome() + "," + formatMiss(checked)
                    + "\n");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private String formatMiss(CheckedAnswer checked) {
        Entitlement entitlement = checked.entitlements().get(MissDefinition.LINEARIZED);
        if (entitlement == null || !entitlement.isMissed()) {
            return ",,";
        }
        CampaignHistory missed = campaigns.get(entitlement.campaignIndex());
        Exchange exchange = checked.exchange();
        long budgetMicros = missed.getCertainBudgetMicros(exchange.sentMicros(), exchange.receivedMicros());
        return missed.index + "," + budgetMicros + ","
                + (budgetMicros - missed.getChargedMicros(exchange.receivedMicros()));
    }
}
