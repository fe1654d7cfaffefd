package com.saltmarsh.node.warmup;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.node.WalletConnection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.AdminCommand.SetPricer;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.wallet.WalletReplica;
import com.saltmarsh.transport.ConnectionListener;
import io.netty.channel.EventLoop;
import java.util.List;

/** A wallet leader with no Raft and no disk, which holds the warm-up's campaigns. */
final class MemoryWallet implements WalletConnection.Handler {
    private static final long TERM = 1;

    private final WalletReplica replica;
    private final ProtocolDriver driver;
    private final List<Campaign> campaigns;
    private long lastIndex;

    MemoryWallet(EventLoop loop, Timeouts timeouts, List<Campaign> campaigns) {
        replica = new WalletReplica(timeouts, new SystemClock(), (_, command) -> commitCommand(command), (_, _) -> {});
        driver = new ProtocolDriver(loop, replica);
        this.campaigns = campaigns;
        putCampaigns(campaigns);
        driver.execute(() -> replica.onLeaderStart(TERM));
    }

    /** Gives one campaign a new price, and in some edits the targeting or the creatives of another. */
    void editCampaign(int editNumber) {
        long priceMicros = 1L + editNumber;
        putCampaigns(List.of(new Campaign(
                "edited",
                "warm-up",
                editNumber % 5 == 1 ? Campaign.Status.PAUSED : Campaign.Status.ACTIVE,
                campaigns.getFirst().budgetMicros(),
                priceMicros,
                priceMicros,
                null,
                null,
                campaigns.get(editNumber / 3 % campaigns.size()).targeting(),
                campaigns.get(editNumber / 2 % campaigns.size()).creatives())));
    }

    void setPricer(String name) {
        commitCommand(new SetPricer(name, 0));
    }

    private void putCampaigns(List<Campaign> newCampaigns) {
        List<CampaignChange> changes = newCampaigns.stream()
                .map(campaign -> CampaignChange.of(campaign, CampaignChange.ANY_VERSION))
                .toList();
        commitCommand(new PutCampaigns(0, 0, changes, "warm-up", 0));
    }

    ConnectionListener createListener() {
        return new WalletConnection(driver, this);
    }

    @Override
    public void onConnected(WalletConnection connection) {
        replica.onConnected(connection);
    }

    @Override
    public void onMessage(WalletConnection connection, Message message) {
        replica.onMessage(connection, message);
    }

    @Override
    public void onClosed(WalletConnection connection) {
        replica.onClosed(connection);
    }

    private void commitCommand(Command command) {
        driver.execute(() -> replica.applyCommand(++lastIndex, TERM, command));
    }

    void stopPolling() {
        driver.stopPolling();
    }
}
