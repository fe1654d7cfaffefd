package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.wallet.Calendar;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A ledger with one campaign. The test plays the leader and the cells. */
final class ScheduleFixture {
    static final long PRICE = 1000;
    static final long HOUR = 3_600_000;
    static final long DAY = 24 * HOUR;
    static final long MIDNIGHT = Instant.parse("2027-01-10T00:00:00Z").toEpochMilli();

    Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());
    private final List<Cell> cells = new ArrayList<>();

    ScheduleFixture(long timeMillis) {
        stampTime(timeMillis);
    }

    final class Cell {
        final long leaseId;
        private final long streamId;
        private long sequence;

        private Cell(String name) {
            var terms = new LeaseTerms(
                    createNode(NodeInfo.Role.GATEWAY, name),
                    LeaseTerms.Durability.LOCAL,
                    LeaseTerms.GrantMode.COMMITTED);
            leaseId = ((CommandResult.Opened) applyCommand(new LeaderCommand.OpenLease(terms, ledger.getTimeMillis())))
                    .id();
            streamId = ((CommandResult.Opened) applyCommand(
                            new LeaderCommand.OpenStream(leaseId, createNode(NodeInfo.Role.BIDDER, name + "-bidder"))))
                    .id();
        }

        /** Returns the amount that the ledger leases. */
        long takeSlice(long micros) {
            long heldMicros = getHeldMicros();
            sendReport(0, 0, 0, micros);
            return getHeldMicros() - heldMicros;
        }

        /** Spends as much of {@code micros} as is available, and returns that amount. */
        long spendMoney(long micros) {
            long leasedMicros = takeSlice(micros);
            reportSpend(leasedMicros, ledger.getTimeMillis());
            return leasedMicros;
        }

        long spendAvailable() {
            return spendMoney(Long.MAX_VALUE / 4);
        }

        void reportSpend(long micros, long receiptMillis) {
            sendReport(micros, receiptMillis, 0, 0);
        }

        void returnSlice() {
            sendReport(0, 0, getHeldMicros(), 0);
        }

        long getHeldMicros() {
            return Objects.requireNonNull(ledger.getLeaseTable().findLease(leaseId))
                    .getHeldMicros(0);
        }

        void markInDoubt() {
            cells.remove(this);
            applyCommand(new LeaderCommand.FenceLease(leaseId));
            applyCommand(new LeaderCommand.MarkInDoubt(leaseId));
        }

        void writeOff() {
            applyCommand(new LeaderCommand.MarkExpired(leaseId));
            applyCommand(new AdminCommand.WriteOffLease(leaseId, getHeldMicros()));
        }

        void finishLease() {
            cells.remove(this);
            sendReport(CellPhase.FINISHED, 0, 0, 0, 0);
        }

        private void sendReport(long spendMicros, long receiptMillis, long returnMicros, long refillMicros) {
            sendReport(CellPhase.SERVING, spendMicros, receiptMillis, returnMicros, refillMicros);
        }

        private void sendReport(
                CellPhase phase, long spendMicros, long receiptMillis, long returnMicros, long refillMicros) {
            var range = new StreamRange(
                    streamId,
                    sequence,
                    ++sequence,
                    createAmounts(spendMicros),
                    new Amounts(),
                    List.of(),
                    phase == CellPhase.FINISHED);
            var progress = new CellProgress(
                    sequence,
                    ledger.getTimeMillis(),
                    0,
                    0,
                    0,
                    0,
                    0,
                    ledger.getTime().correctionCount(),
                    0);
            var report = new CellReport(
                    leaseId,
                    progress,
                    phase,
                    List.of(range),
                    createAmounts(returnMicros),
                    new Amounts(),
                    new Amounts(),
                    0,
                    List.of(),
                    List.of(),
                    /* adoptableCount= */ 1,
                    receiptMillis);
            if (applyCommand(new LeaderCommand.ApplyReport(report, createAmounts(refillMicros)))
                    instanceof CommandResult.Refused refused) {
                throw new AssertionError(refused);
            }
        }
    }

    static Campaign createCampaign(long budgetMicros, Pacing.Mode mode, long dailyBudgetMicros, String zoneName) {
        var creative =
                new Creative("banner", Creative.Format.BANNER, 300, 250, 0, "", "<img>", "example.com", List.of());
        return new Campaign(
                        "campaign",
                        "advertiser",
                        Campaign.Status.ACTIVE,
                        budgetMicros,
                        PRICE,
                        PRICE,
                        null,
                        null,
                        Targeting.ANY,
                        List.of(creative))
                .withPacing(new Pacing(mode, dailyBudgetMicros, zoneName));
    }

    static Amounts createAmounts(long micros) {
        var amounts = new Amounts();
        if (micros != 0) {
            amounts.add(0, micros);
        }
        return amounts;
    }

    private NodeInfo createNode(NodeInfo.Role role, String name) {
        return new NodeInfo(role, name, ledger.getAppliedIndex(), name, "", name, "");
    }

    Cell openCell() {
        var cell = new Cell("gateway-" + ledger.getAppliedIndex());
        cells.add(cell);
        return cell;
    }

    void putCampaign(Campaign campaign) {
        applyCommand(new AdminCommand.PutCampaigns(
                0, 0, List.of(CampaignChange.of(campaign, CampaignChange.ANY_VERSION)), "test", 0));
        startDays();
    }

    void stampTime(long timeMillis) {
        applyCommand(
                new LeaderCommand.AdvanceTime(new LedgerTime(ledger.getTime().correctionCount(), timeMillis)));
    }

    /** Advances the time, lets every open lease report, and starts the days that are due. */
    void advanceTo(long timeMillis) {
        stampTime(timeMillis);
        cells.forEach(cell -> cell.takeSlice(0));
        startDays();
    }

    void startDays() {
        List<ZoneDay> days = new ArrayList<>();
        for (ZoneDay previous : getAccounts().getSchedules().getZoneDays()) {
            Calendar.Day day = Calendar.SYSTEM.findDay(previous.zoneName(), ledger.getTimeMillis());
            days.add(new ZoneDay(
                    previous.zoneName(), Math.max(day.startMillis(), previous.endMillis()), day.endMillis(), 0));
        }
        applyCommand(new LeaderCommand.StartDays(days, 10_000));
    }

    void lowerCeiling() {
        applyCommand(new LeaderCommand.LowerBudgets(createAmounts(getAccounts().getPendingDecreaseMicros(0)), 0));
    }

    /** Replaces the ledger with one from its encoded snapshot. */
    void reloadLedger() {
        ledger = new Ledger(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot())));
    }

    CommandResult applyCommand(Command command) {
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, command);
    }

    Accounts getAccounts() {
        return ledger.getCampaigns().getAccounts();
    }

    PacingStatus getStatus() {
        return getAccounts().getPacingStatus(0, PRICE);
    }

    long getSpentMicros() {
        return getAccounts().get(0, Accounts.Field.SPENT);
    }
}
