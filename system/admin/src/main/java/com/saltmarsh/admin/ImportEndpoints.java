package com.saltmarsh.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import com.saltmarsh.http.HttpHandler;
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
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The import and export of many campaigns, as NDJSON or CSV. */
final class ImportEndpoints {
    private static final List<String> NDJSON_TYPES =
            List.of(Exchanges.NDJSON, "application/ndjson", "application/jsonl", "application/json");

    /** {@code skippedIds} are those of unedited rows whose campaigns have changed since the export. */
    private record ImportFile(
            List<String> ids, List<CampaignChange> changes, List<String> skippedIds, List<LineError> conflicts) {}

    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;

    ImportEndpoints(LedgerClient ledgerClient, CampaignWriter writer) {
        this.ledgerClient = ledgerClient;
        this.writer = writer;
    }

    HttpHandler prepareImport(HttpExchange exchange) {
        return Exchanges.getBoolean(exchange, "dry_run")
                ? this::previewImport
                : writer.startImport(exchange, this::applyImport);
    }

    private void applyImport(HttpExchange exchange, CampaignWriter.Write write) throws InterruptedException {
        List<String> skippedIds = new ArrayList<>();
        CampaignsPut result = write.applyChanges(() -> {
            CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
            ImportFile file = readFile(exchange, campaigns);
            skippedIds.clear();
            skippedIds.addAll(file.skippedIds());
            write.recordRefusal(file.conflicts().isEmpty() ? file.skippedIds() : file.ids());
            refuseErrors(409, file.conflicts());
            // Unchanged campaigns are written too, which supersedes delayed edits of them.
            return file.changes().stream().map(campaigns::compactChange).toList();
        });
        long createdCount = result.changes().stream()
                .filter(entry -> entry.previousVersion() == 0)
                .count();
        Exchanges.sendJson(
                exchange,
                200,
                summarizeImport(
                        false,
                        createdCount,
                        result.changes().size(),
                        result.states().size(),
                        skippedIds));
    }

    /** Streams the differences, which can be several times as large as the file. */
    private void previewImport(HttpExchange exchange) throws IOException {
        writer.recoverCampaigns();
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        ImportFile file = readFile(exchange, campaigns);
        refuseErrors(409, file.conflicts());
        List<CampaignChange> modifications = file.changes().stream()
                .filter(change -> isModification(change, campaigns))
                .toList();
        long createdCount = modifications.stream()
                .filter(change -> campaigns.findIndex(change.definition().id()) < 0)
                .count();
        ObjectNode summary = summarizeImport(
                true, createdCount, modifications.size(), file.changes().size(), file.skippedIds());
        Iterator<ObjectNode> differences = modifications.stream()
                .map(change -> describeChange(change, campaigns))
                .iterator();
        Exchanges.streamJson(exchange, summary.putPOJO("differences", differences));
    }

    private static ObjectNode summarizeImport(
            boolean isDryRun, long createdCount, int modifiedCount, int writtenCount, List<String> skippedIds) {
        ObjectNode summary = JsonNodeFactory.instance
                .objectNode()
                .put("dry_run", isDryRun)
                .put("created", createdCount)
                .put("updated", modifiedCount - createdCount)
                .put("unchanged", writtenCount - modifiedCount);
        skippedIds.forEach(summary.putArray("skipped_campaign_ids")::add);
        return summary;
    }

    void exportCampaigns(HttpExchange exchange) throws IOException {
        writer.recoverCampaigns();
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
        Function<SubmittedCampaign, Freshness> checkFreshness =
                entry -> shouldOverwrite ? Freshness.CURRENT : entry.checkFreshness(campaigns);
        var submissions = new SubmissionParser(
                id -> findCampaign(campaigns, id),
                entry -> checkFreshness.apply(entry) == Freshness.STALE,
                Exchanges.getBoolean(exchange, "confirm_high_price"));
        CampaignBatch batch = isCsv
                ? CampaignCsvReader.readCampaigns(decodeText(exchange.getBody(), contentType), submissions)
                : CampaignNdjsonReader.readCampaigns(exchange.getBody(), submissions);
        refuseErrors(400, batch.getErrors());
        List<CampaignChange> changes = new ArrayList<>();
        List<LineError> conflicts = new ArrayList<>();
        List<String> skippedIds = new ArrayList<>();
        for (SubmittedCampaign entry : batch.getEntries()) {
            Freshness freshness = checkFreshness.apply(entry);
            if (freshness == Freshness.STALE) {
                skippedIds.add(entry.definition().id());
                continue;
            } else if (freshness != Freshness.CURRENT) {
                conflicts.add(new LineError(entry.line(), "version", entry.describeConflict(freshness)));
                continue;
            }
            // Freshness, and the fields that a CSV row inherits, hold only for the version that they were read with.
            long expectedVersion = isCsv || entry.exportVersion() != null
                    ? getVersion(campaigns, entry.definition().id())
                    : CampaignChange.ANY_VERSION;
            int keptFieldMask = expectedVersion > 0 ? batch.getKeptFieldMask() : 0;
            var change = new CampaignChange(
                    entry.definition(),
                    entry.budgetMicros(),
                    expectedVersion,
                    0,
                    keptFieldMask,
                    CampaignChange.ANY_VERSION);
            changes.add(change);
            Refused refusal = campaigns.checkChange(change);
            if (refusal != null) {
                conflicts.add(new LineError(entry.line(), isCsv ? "budget_usd" : "budget_micros", refusal.detail()));
            }
        }
        List<String> ids = batch.getEntries().stream()
                .map(entry -> entry.definition().id())
                .toList();
        return new ImportFile(ids, changes, skippedIds, conflicts);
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

    private static ObjectNode describeChange(CampaignChange change, CampaignTable campaigns) {
        Campaign oldCampaign = findCampaign(campaigns, change.definition().id());
        ObjectNode description = JsonNodeFactory.instance
                .objectNode()
                .put("campaign_id", change.definition().id())
                .put("action", oldCampaign == null ? "create" : "update");
        return description.set(
                "changes",
                CampaignPatch.listChanges(oldCampaign, change.definition().toCampaign(change.budgetMicros())));
    }

    private static @Nullable Campaign findCampaign(CampaignTable campaigns, String id) {
        int index = campaigns.findIndex(id);
        return index < 0 ? null : campaigns.getCampaign(index);
    }

    private static long getVersion(CampaignTable campaigns, String id) {
        int index = campaigns.findIndex(id);
        return index < 0 ? 0 : campaigns.getAccounts().get(index, Field.VERSION);
    }
}
