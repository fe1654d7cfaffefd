package com.saltmarsh.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.CampaignPreconditions.Decision;
import com.saltmarsh.admin.CampaignPreconditions.Target;
import com.saltmarsh.admin.format.CampaignBatch;
import com.saltmarsh.admin.format.CampaignBatch.LineError;
import com.saltmarsh.admin.format.CampaignCsvReader;
import com.saltmarsh.admin.format.CampaignExporter;
import com.saltmarsh.admin.format.CampaignNdjsonReader;
import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.admin.format.SubmissionParser;
import com.saltmarsh.admin.format.SubmittedCampaign;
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
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The import and export of many campaigns, as NDJSON or CSV. */
final class ImportEndpoints {
    private static final List<String> NDJSON_TYPES =
            List.of(Exchanges.NDJSON, "application/ndjson", "application/jsonl", "application/json");

    /**
     * What a file writes.
     *
     * @param skippedIds those of unedited rows whose campaigns have changed since the export
     * @param pausedIds those that are created paused, because they were paused before they existed
     */
    private record ImportFile(List<CampaignChange> changes, List<String> skippedIds, List<String> pausedIds) {}

    private final LedgerClient ledgerClient;
    private final CampaignWriter writer;

    private final CampaignList campaignList;
    private final ImportHeapCheck heapCheck = ImportHeapCheck.createForThisProcess();

    ImportEndpoints(LedgerClient ledgerClient, CampaignWriter writer, CampaignList campaignList) {
        this.campaignList = campaignList;
        this.ledgerClient = ledgerClient;
        this.writer = writer;
    }

    void importCampaigns(HttpExchange exchange) throws IOException, InterruptedException {
        writer.recoverCampaigns();
        if (Exchanges.getBoolean(exchange, "dry_run")) {
            previewImport(exchange);
        } else {
            applyImport(exchange);
        }
    }

    private void applyImport(HttpExchange exchange) throws InterruptedException {
        var lastFile = new AtomicReference<ImportFile>();
        CampaignsPut result = writer.applyChanges(exchange, () -> {
            CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
            ImportFile file = readFile(exchange, campaigns, parsePreconditions(exchange, campaigns));
            boolean isRetry = lastFile.getAndSet(file) != null;
            // Unchanged campaigns are written too, which defeats delayed edits of them.
            // A compacted change expects the stored definition, so a retry leaves an unconditional change whole.
            return file.changes().stream()
                    .map(change -> isRetry && change.expectedVersion() == CampaignChange.ANY_VERSION
                            ? change
                            : campaigns.compactChange(change))
                    .toList();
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
                        Objects.requireNonNull(lastFile.get())));
    }

    /** Streams the differences, which can be several times as large as the file. */
    private void previewImport(HttpExchange exchange) throws IOException {
        String limit = exchange.getQueryParameter("max_differences");
        long maxDifferenceCount =
                limit == null ? Long.MAX_VALUE : Exchanges.parseInteger("max_differences", limit, 0, Integer.MAX_VALUE);
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        CampaignPreconditions preconditions = parsePreconditions(exchange, campaigns);
        // The response shows what an import with its list_version would do.
        ImportFile file = readFile(
                exchange,
                campaigns,
                preconditions.hasListVersion()
                        ? preconditions
                        : preconditions.withListVersion(campaigns.getListVersion()));
        List<CampaignChange> modifications = file.changes().stream()
                .filter(change -> isModification(change, campaigns))
                .toList();
        long createdCount = modifications.stream()
                .filter(change -> campaigns.findIndex(change.definition().id()) < 0)
                .count();
        ObjectNode summary = summarizeImport(
                        true, createdCount, modifications.size(), file.changes().size(), file)
                .put("list_version", CampaignPreconditions.formatListVersion(campaigns));
        Iterator<ObjectNode> differences = modifications.stream()
                .limit(maxDifferenceCount)
                .map(change -> describeChange(change, campaigns))
                .iterator();
        Exchanges.streamJson(exchange, summary.putPOJO("differences", differences));
    }

    private static ObjectNode summarizeImport(
            boolean isDryRun, long createdCount, int modifiedCount, int writtenCount, ImportFile file) {
        ObjectNode summary = JsonNodeFactory.instance
                .objectNode()
                .put("dry_run", isDryRun)
                .put("created", createdCount)
                .put("updated", modifiedCount - createdCount)
                .put("unchanged", writtenCount - modifiedCount);
        file.skippedIds().forEach(summary.putArray("skipped_campaign_ids")::add);
        file.pausedIds().forEach(summary.putArray("paused_campaign_ids")::add);
        return summary;
    }

    void exportCampaigns(HttpExchange exchange) throws IOException {
        writer.recoverCampaigns();
        boolean isCsv = Exchanges.getChoice(exchange, "format", "ndjson", "ndjson", "csv")
                .equals("csv");
        CampaignFilter filter = CampaignFilter.parse(exchange);
        CampaignTable campaigns = ledgerClient.copyLedger().getCampaigns();
        String contentType = isCsv ? "text/csv; charset=utf-8" : Exchanges.NDJSON;
        try (var output =
                new BufferedWriter(new OutputStreamWriter(exchange.openResponseStream(200, contentType), UTF_8))) {
            CampaignExporter.writeCampaigns(campaigns, campaignList.createPredicate(filter, campaigns), isCsv, output);
        }
    }

    /** An import has no entity tag of its own, so a tag in {@code If-Match} is a version of the list. */
    private static CampaignPreconditions parsePreconditions(HttpExchange exchange, CampaignTable campaigns) {
        boolean matchesAnyVersion = EntityTags.matchesAnyVersion(exchange);
        String ifMatch = matchesAnyVersion ? null : exchange.getHeader("If-Match");
        return CampaignPreconditions.parse(
                Exchanges.getBoolean(exchange, "overwrite") || matchesAnyVersion,
                ifMatch != null ? ifMatch.replace("\"", "") : exchange.getQueryParameter("list_version"),
                campaigns.getListVersion(),
                campaigns.getVersionSuffix());
    }

    /** Synchronized, because parsing takes several times the memory of the body. */
    private synchronized ImportFile readFile(
            HttpExchange exchange, CampaignTable campaigns, CampaignPreconditions preconditions) {
        String contentType = Objects.requireNonNullElse(exchange.getHeader("Content-Type"), Exchanges.NDJSON);
        String mediaType = contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
        boolean isCsv = mediaType.equals("text/csv");
        if (!isCsv && !NDJSON_TYPES.contains(mediaType)) {
            throw new HttpProblem(415, "Content-Type=%s must be %s or text/csv".formatted(mediaType, Exchanges.NDJSON));
        }
        heapCheck.requireFit(exchange.getBody(), isCsv);
        var submissions = new SubmissionParser(
                id -> findCampaign(campaigns, id),
                id -> ListEndpoints.hasList(campaigns, id),
                entry -> preconditions.decide(
                                entry,
                                isCsv,
                                0,
                                Target.read(campaigns, entry.definition().id()))
                        instanceof Decision.Skip,
                Exchanges.getBoolean(exchange, "confirm_high_price"));
        CampaignBatch batch = isCsv
                ? CampaignCsvReader.readCampaigns(decodeText(exchange.getBody(), contentType), submissions)
                : CampaignNdjsonReader.readCampaigns(exchange.getBody(), submissions);
        refuseErrors(400, batch.getErrors());
        return planChanges(batch, campaigns, preconditions, isCsv);
    }

    private static ImportFile planChanges(
            CampaignBatch batch, CampaignTable campaigns, CampaignPreconditions preconditions, boolean isCsv) {
        String budgetField = isCsv ? "budget_usd" : "budget_micros";
        var file = new ImportFile(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        Map<Integer, List<LineError>> errorsByStatus = new TreeMap<>();
        for (SubmittedCampaign entry : batch.getEntries()) {
            String id = entry.definition().id();
            switch (preconditions.decide(entry, isCsv, batch.getKeptFieldMask(), Target.read(campaigns, id))) {
                case Decision.Skip _ -> file.skippedIds().add(id);
                case Decision.Refuse(int status, String detail) ->
                    errorsByStatus
                            .computeIfAbsent(status, _ -> new ArrayList<>())
                            .add(new LineError(entry.line(), "version", detail));
                case Decision.Write(CampaignChange change, boolean isPausedEarly) -> {
                    file.changes().add(change);
                    if (isPausedEarly) {
                        file.pausedIds().add(id);
                    }
                    Refused refusal = campaigns.checkChange(change);
                    if (refusal != null) {
                        errorsByStatus
                                .computeIfAbsent(409, _ -> new ArrayList<>())
                                .add(new LineError(entry.line(), budgetField, refusal.detail()));
                    }
                }
            }
        }
        errorsByStatus.forEach(ImportEndpoints::refuseErrors);
        return file;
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
}
