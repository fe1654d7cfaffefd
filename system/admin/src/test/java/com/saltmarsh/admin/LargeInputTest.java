package com.saltmarsh.admin;

import static com.saltmarsh.admin.ApiCaller.formatCampaign;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.protocol.ledger.CommandCodec;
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
    void streamsDifferencesOfDryRun() {
        Reply reply =
                admin.sendRequest("POST", "/v1/campaigns:import?dry_run=true", formatCampaign("new", DOMAIN, 1, 1));

        assertThat(reply.expectStatus(200).path("differences")).hasSize(1);
        assertThat(reply.getHeader("Transfer-Encoding")).isEqualTo("chunked");
    }
}
