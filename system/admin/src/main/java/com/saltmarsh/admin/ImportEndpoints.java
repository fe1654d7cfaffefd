package com.saltmarsh.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.CampaignBatch;
import com.saltmarsh.admin.format.CampaignBatch.LineError;
import com.saltmarsh.admin.format.CampaignCsvReader;
import com.saltmarsh.admin.format.CampaignExporter;
import com.saltmarsh.admin.format.CampaignNdjsonReader;
import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.admin.format.SubmissionParser;
import com.saltmarsh.admin.format.SubmittedCampaign;
import com.saltmarsh.admin.format.SubmittedCampaign.Freshness;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CommandResult.CampaignsPut;
import com.saltmarsh.protocol.ledger.CommandResult.Refused;
import io.netty.handler.codec.http.HttpUtil;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The import and export of many campaigns, as NDJSON or CSV. */
final class ImportEndpoints {
    private static final List<String> NDJSON_TYPES =
            List.of(Exchanges.NDJSON, "application/ndjson", "application/jsonl", "application/json");

    /** {@code skippedIds} are those of unedited rows whose campaigns have changed since the export. */
    private record ImportFile(List<CampaignChange> changes, List<String> skippedIds) {}

    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;

    ImportEndpoints(LedgerClient ledgerClient, CampaignWriter writer) {
        this.ledgerClient = ledgerClient;
        this.writer = writer;
    }

    /** Reads the file again if a campaign that it relies on changes before the commit. */
    void importCampaigns(HttpExchange exchange) throws InterruptedException {
        CampaignWriter.retryOnVersionMismatch(() -> applyImport(exchange));
    }

    private void applyImport(HttpExchange exchange) throws InterruptedException {
        boolean isDryRun = Exchanges.getBoolean(exchange, "dry_run");
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        ImportFile file = readFile(exchange, campaigns);
        List<CampaignChange> requestedChanges = file.changes();
        List<CampaignChange> modifications = requestedChanges.stream()
                .filter(change -> isModification(change, campaigns))
                .toList();
        ObjectNode body = JsonNodeFactory.instance.objectNode().put("dry_run", isDryRun);
        long createdCount = modifications.stream()
                .filter(change -> campaigns.findIndex(change.definition().id()) < 0)
                .count();
        body.put("created", createdCount)
                .put("updated", modifications.size() - createdCount)
                .put("unchanged", requestedChanges.size() - modifications.size());
        file.skippedIds().forEach(body.putArray("skipped_campaign_ids")::add);
        if (isDryRun) {
            ArrayNode differences = body.putArray("differences");
            modifications.forEach(change -> describeChange(change, campaigns, differences.addObject()));
        } else {
            // Unchanged campaigns are written too, which supersedes delayed edits of them.
            CampaignsPut result = writer.commitChanges(
                    exchange,
                    requestedChanges.stream().map(campaigns::compactChange).toList());
            writer.awaitBinding(requestedChanges, result);
        }
        Exchanges.sendJson(exchange, 200, body);
    }

    void exportCampaigns(HttpExchange exchange) throws IOException {
        boolean isCsv = Exchanges.getChoice(exchange, "format", "ndjson", "ndjson", "csv")
                .equals("csv");
        Predicate<Campaign> filter = CampaignEndpoints.parseFilter(exchange);
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        String contentType = isCsv ? "text/csv; charset=utf-8" : Exchanges.NDJSON;
        try (var output =
                new BufferedWriter(new OutputStreamWriter(exchange.openResponseStream(200, contentType), UTF_8))) {
            CampaignExporter.writeCampaigns(campaigns, filter, isCsv, output);
        }
    }

    /** Synchronized, because parsing takes several times the memory of the body. */
    private synchronized ImportFile readFile(HttpExchange exchange, CampaignTable campaigns) {
        String contentType = Objects.requireNonNullElse(exchange.getHeader("Content-Type"), Exchanges.NDJSON);
        String mediaType = contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
        boolean isCsv = mediaType.equals("text/csv");
        if (!isCsv && !NDJSON_TYPES.contains(mediaType)) {
            throw new HttpProblem(415, "Content-Type=%s must be %s or text/csv".formatted(mediaType, Exchanges.NDJSON));
        }
        boolean shouldOverwrite = Exchanges.getBoolean(exchange, "overwrite");
        var submissions = new SubmissionParser(
                id -> findCampaign(campaigns, id), Exchanges.getBoolean(exchange, "confirm_high_price"));
        CampaignBatch batch = isCsv
                ? CampaignCsvReader.readCampaigns(decodeText(exchange.getBody(), contentType), submissions)
                : CampaignNdjsonReader.readCampaigns(exchange.getBody(), submissions);
        refuseErrors(400, batch.getErrors());
        List<CampaignChange> changes = new ArrayList<>();
        List<LineError> conflicts = new ArrayList<>();
        List<String> skippedIds = new ArrayList<>();
        for (SubmittedCampaign entry : batch.getEntries()) {
            Freshness freshness = shouldOverwrite ? Freshness.CURRENT : entry.checkFreshness(campaigns);
            if (freshness == Freshness.STALE) {
                skippedIds.add(entry.definition().id());
                continue;
            } else if (freshness == Freshness.CONFLICTING) {
                conflicts.add(new LineError(entry.line(), "version", entry.describeConflict()));
                continue;
            }
            // Freshness, and the fields that a CSV row inherits, hold only for the version that they were read with.
            long expectedVersion = isCsv || entry.exportVersion() != null
                    ? getVersion(campaigns, entry.definition().id())
                    : CampaignChange.ANY_VERSION;
            var change = new CampaignChange(entry.definition(), entry.budgetMicros(), expectedVersion);
            changes.add(change);
            Refused refusal = campaigns.checkChange(change);
            if (refusal != null) {
                conflicts.add(new LineError(entry.line(), isCsv ? "budget_usd" : "budget_micros", refusal.detail()));
            }
        }
        refuseErrors(409, conflicts);
        return new ImportFile(changes, skippedIds);
    }

    private static String decodeText(byte[] body, String contentType) {
        Charset charset = HttpUtil.getCharset(contentType, UTF_8);
        ByteBuffer bytes = ByteBuffer.wrap(body);
        try {
            return charset.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException _) {
            throw new HttpProblem(
                    400,
                    "the byte at offset=%d is not %s; save the file as CSV UTF-8, or give its charset"
                            .formatted(bytes.position(), charset));
        }
    }

    private static void refuseErrors(int status, List<LineError> errors) {
        if (!errors.isEmpty()) {
            LineError first = errors.getFirst();
            throw new HttpProblem(
                    status,
                    "nothing was imported; error 1 of %d is on line %d, %s: %s"
                            .formatted(errors.size(), first.line(), first.field(), first.message()),
                    Map.of("errors", errors));
        }
    }

    private static boolean isModification(CampaignChange change, CampaignTable campaigns) {
        int index = campaigns.findIndex(change.definition().id());
        return index < 0
                || change.budgetMicros() != campaigns.getAccounts().get(index, Field.REQUESTED_BUDGET)
                || !change.definition().hasSameContent(campaigns.getDefinition(index));
    }

    private static void describeChange(CampaignChange change, CampaignTable campaigns, ObjectNode description) {
        Campaign oldCampaign = findCampaign(campaigns, change.definition().id());
        description
                .put("campaign_id", change.definition().id())
                .put("action", oldCampaign == null ? "create" : "update");
        description.set(
                "changes",
                CampaignPatch.listChanges(oldCampaign, change.definition().toCampaign(change.budgetMicros())));
    }

    static @Nullable Campaign findCampaign(CampaignTable campaigns, String id) {
        int index = campaigns.findIndex(id);
        return index < 0 ? null : campaigns.getCampaign(index);
    }

    private static long getVersion(CampaignTable campaigns, String id) {
        int index = campaigns.findIndex(id);
        return index < 0 ? 0 : campaigns.getAccounts().get(index, Field.VERSION);
    }
}
