package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.auction.CampaignIndex;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.AuditLog;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeInputTest extends AdminApiFixture {
    @Test
    void stagesRepeatedImportInBoundedEntries() {
        String file = IntStream.range(0, 5000)
                .mapToObj(index -> formatCampaign("%0128d".formatted(index), DOMAIN, 1, 1))
                .collect(joining());
        admin.sendRequest("POST", "/v1/campaigns:import", file).expectStatus(200);
        var maxEntryBytes = new AtomicInteger();
        wallet.beforeProposal =
                command -> maxEntryBytes.accumulateAndGet(CommandCodec.INSTANCE.encode(command).length, Math::max);

        admin.sendRequest("POST", "/v1/campaigns:import", file).expectStatus(200);

        assertThat(maxEntryBytes).hasValueBetween(1, 256 << 10);
    }

    @Test
    void endsPagesOfLargeEntriesEarlyAndOmitsNone() {
        String domains = IntStream.range(0, 4000)
                .mapToObj(index -> "%1$060d.%1$060d.%1$060d.example".formatted(index))
                .collect(joining("\",\""));
        for (int index = 0; index < 13; index++) {
            putCampaign(formatCampaign("large-" + index, domains, 1, 1));
        }

        Map.of("/v1/audit", "entries", "/v1/campaigns", "campaigns").forEach((path, field) -> {
            JsonNode firstPage = admin.getJson(path);
            JsonNode lastPage = admin.getJson(path + "?page_token="
                    + firstPage.required("next_page_token").asText());
            assertThat(firstPage.path(field).size() + lastPage.path(field).size())
                    .isEqualTo(14);
        });
    }

    @Test
    void limitsPageInBytesNotCharacters() {
        var page = new JsonPage(JsonNodeFactory.instance.arrayNode(), 100);

        page.addEntry(JsonNodeFactory.instance.textNode("広".repeat(3 << 20)));

        assertThat(page.isFull()).isTrue();
    }

    @Test
    void pagesAuditLogPastVersionsOf32Bits() {
        long archivedCount = 1L << 32;
        wallet.restoreSnapshot(createSnapshot(new AuditLog(new LongColumn(), archivedCount, List.of())));
        putCampaign(formatCampaign("first", DOMAIN, 1, 1));
        putCampaign(formatCampaign("second", DOMAIN, 1, 1));

        String pageToken = admin.getJson("/v1/audit?page_size=1")
                .required("next_page_token")
                .asText();

        assertThat(admin.getJson("/v1/audit?page_size=1&page_token=" + pageToken)
                        .at("/entries/0/version")
                        .asLong())
                .isEqualTo(archivedCount + 1);
    }

    @Test
    void refusesCampaignThatBiddersCannotIndex() {
        CampaignTable campaigns = wallet.readLedger(LedgerView::getCampaigns).join();
        var last = CampaignDefinition.of(CampaignJson.parse(formatCampaign("last", DOMAIN, 1, 1)));
        campaigns.getCatalog().putDefinition(CampaignIndex.MAX_CAMPAIGN_COUNT - 1, last);

        assertThat(admin.putCampaign("new", DOMAIN, 1, 1)
                        .expectStatus(409)
                        .path("detail")
                        .asText())
                .contains("at most 8388608 campaigns");
    }

    @Test
    void streamsDifferencesOfDryRun() {
        Reply reply =
                admin.sendRequest("POST", "/v1/campaigns:import?dry_run=true", formatCampaign("new", DOMAIN, 1, 1));

        assertThat(reply.expectStatus(200).path("differences")).hasSize(1);
        assertThat(reply.getHeader("Transfer-Encoding")).isEqualTo("chunked");
    }

    private void putCampaign(String json) {
        var change = CampaignChange.of(CampaignJson.parse(json), CampaignChange.ANY_VERSION);
        wallet.applyCommand(new PutCampaigns(0, 0, List.of(change), "test", 0));
    }

    /** Returns an empty ledger with {@code auditLog}. */
    private static LedgerSnapshot createSnapshot(AuditLog auditLog) {
        LedgerSnapshot empty = LedgerSnapshot.createEmpty();
        byte[] emptyBytes = LedgerSnapshot.CODEC.encode(empty);
        int suffixOffset = encodeSnapshotPrefix(empty.campaigns().auditLog()).length;
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(encodeSnapshotPrefix(auditLog));
        bytes.write(emptyBytes, suffixOffset, emptyBytes.length - suffixOffset);
        return LedgerSnapshot.CODEC.decode(bytes.toByteArray());
    }

    private static byte[] encodeSnapshotPrefix(AuditLog auditLog) {
        LedgerSnapshot.Campaigns empty = LedgerSnapshot.createEmpty().campaigns();
        var output = new WireWriter();
        output.writeLong(0);
        List.of(empty.catalog(), empty.accounts(), empty.budgetDecreases(), auditLog)
                .forEach(component -> component.write(output));
        return output.toByteArray();
    }
}
