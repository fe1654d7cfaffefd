package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.ApiCaller.Reply;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One cell holds 40,000 micros, of which it has spent 30,000 without a report. */
class RefusedDecreaseTest extends AdminApiFixture {
    @BeforeEach
    void openCell() {
        wallet.openCell(40_000);
    }

    @Test
    void undoesDecreaseAndKeepsConcurrentPause() {
        raceDecrease(() -> sendAction("pause")).expectStatus(200);

        assertUndone();
        assertThat(getStoredText("status")).isEqualTo("paused");
    }

    @Test
    void undoesDecreaseAfterWriteThatChangedNothing() {
        raceDecrease(() -> sendAction("resume", "If-Match", "*")).expectStatus(200);

        assertUndone();
    }

    @Test
    void undoesRepeatedDecrease() {
        raceDecrease(this::putDecrease).expectStatus(409);

        assertUndone();
    }

    @Test
    void acknowledgesAndKeepsCsvRowWithoutBudget() {
        raceDecrease(() -> importCsv("id,status,seat\nsale,paused,agency")).expectStatus(200);

        assertUndone();
        assertThat(getStoredText("status")).isEqualTo("paused");
        assertThat(getStoredText("seat")).isEqualTo("agency");
    }

    @Test
    void undoesEveryDecreaseThatSpendPassed() {
        raceDecrease(() -> putBudget(10_000)).expectStatus(409);

        assertUndone();
    }

    @Test
    void bindsEarlierDecreaseThatSpendDidNotPass() {
        CompletableFuture<Reply> second = runAfterNextCommit(() -> {
            var _ = runAfterNextCommit(this::recallSlice);
            Reply reply = putDecrease();
            lowerBudgets();
            return reply;
        });

        putBudget(35_000).expectStatus(200);

        second.join().expectStatus(409);
        assertThat(getStoredNumber("budget_micros")).isEqualTo(35_000);
        assertThat(getStoredNumber("bid_price_micros")).isEqualTo(PRICE_MICROS);
    }

    @Test
    void auditsBudgetThatBindsAtSpendAfterStatus503() {
        putBudget(20_000).expectStatus(503);
        String entityTag = admin.sendGet("/v1/campaigns/sale").getHeader("ETag");

        recallSlice();

        assertThat(admin.sendGet("/v1/campaigns/sale").getHeader("ETag")).isNotEqualTo(entityTag);
        JsonNode entry = admin.getJson("/v1/audit").at("/entries/0");
        assertThat(entry.path("changes")).hasToString("[{\"field\":\"budget_micros\",\"old\":20000,\"new\":30000}]");
        assertThat(entry.path("token_name").asText()).isEqualTo("ad-operations");
    }

    @Test
    void acknowledgesPauseIfBudgetBindsAtSpendJustBeforeIt() {
        putBudget(20_000).expectStatus(503);
        wallet.beforeProposal = command -> {
            if (command instanceof PutCampaigns) {
                recallSlice();
            }
        };
        wallet.afterProposal = _ -> wallet.applyReport(0, 0, 0);

        assertThat(sendAction("pause").expectStatus(200).path("status").asText())
                .isEqualTo("paused");
    }

    @Test
    void answersPauseWithTheStateThatItApplied() {
        var raise = runAfterNextCommit(() -> putBudget(2_000_000));

        Reply pause = sendAction("pause");

        raise.join().expectStatus(200);
        assertThat(pause.expectStatus(200).path("budget_micros").asLong()).isEqualTo(BUDGET_MICROS);
        assertThat(pause.getHeader("ETag")).isEqualTo("\"2\"");
    }

    @Test
    void replaysFormatVersion2WithoutUndoOrAuditEntry() {
        var ledger = (Ledger) wallet.readLedger(current -> current).join();
        var decrease = new CampaignChange(ledger.getCampaigns().getDefinition(0), 20_000, CampaignChange.ANY_VERSION);
        ledger.applyCommand(100, 1, 2, new PutCampaigns(0, 0, List.of(decrease), "other", 0));
        wallet.applyReport(30_000, 10_000, 0);

        ledger.applyCommand(200, 1, 2, new LeaderCommand.LowerBudgets(InMemoryWallet.createAmounts(BUDGET_MICROS), 0));

        assertThat(getStoredNumber("budget_micros")).isEqualTo(30_000);
        assertThat(admin.getJson("/v1/audit").path("entries")).hasSize(2);
    }

    /** Commits a decrease and then {@code secondWrite}, before the cell reports. Returns the second write's reply. */
    private Reply raceDecrease(Supplier<Reply> secondWrite) {
        CompletableFuture<Reply> second = runAfterNextCommit(() -> {
            var _ = runAfterNextCommit(this::recallSlice);
            return secondWrite.get();
        });
        putDecrease().expectStatus(409);
        return second.join();
    }

    private <T> CompletableFuture<T> runAfterNextCommit(Supplier<T> action) {
        var result = new CompletableFuture<T>();
        wallet.afterProposal = command -> {
            if (command instanceof PutCampaigns) {
                wallet.afterProposal = _ -> {};
                result.complete(action.get());
            }
        };
        return result;
    }

    private Reply putDecrease() {
        return admin.putCampaign("sale", DOMAIN, 20_000, 7_777);
    }

    /** Restarts the ledger from a snapshot first, so that every test also covers the stored state. */
    private CommandResult recallSlice() {
        byte[] snapshot = LedgerSnapshot.CODEC.encode(
                wallet.readLedger(LedgerView::captureSnapshot).join());
        wallet.restoreSnapshot(LedgerSnapshot.CODEC.decode(snapshot));
        wallet.applyReport(30_000, 10_000, 0);
        CommandResult result = lowerBudgets();
        wallet.applyReport(0, 0, 0);
        return result;
    }

    private CommandResult lowerBudgets() {
        return wallet.applyCommand(
                new LeaderCommand.LowerBudgets(InMemoryWallet.createAmounts(BUDGET_MICROS), wallet.epochMillis));
    }

    private void assertUndone() {
        assertThat(getStoredNumber("budget_micros")).isEqualTo(BUDGET_MICROS);
        assertThat(getStoredNumber("bid_price_micros")).isEqualTo(PRICE_MICROS);
        assertThat(admin.getJson("/v1/campaigns/sale/spend")
                        .path("available_micros")
                        .asLong())
                .isEqualTo(BUDGET_MICROS - 30_000);
        assertThat(admin.getJson("/v1/audit").at("/entries/0/changes/0/new").asLong())
                .isEqualTo(BUDGET_MICROS);
    }
}
