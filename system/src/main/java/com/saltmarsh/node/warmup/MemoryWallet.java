package com.saltmarsh.node.warmup;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.node.WalletConnection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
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
    private long lastIndex;

    MemoryWallet(EventLoop loop, Timeouts timeouts, List<Campaign> campaigns) {
        replica = new WalletReplica(timeouts, new SystemClock(), (_, command) -> commitCommand(command), (_, _) -> {});
        driver = new ProtocolDriver(loop, replica);
        List<CampaignChange> changes = campaigns.stream()
                .map(campaign -> CampaignChange.of(campaign, CampaignChange.ANY_VERSION))
                .toList();
        commitCommand(new PutCampaigns(0, 0, changes, "warm-up", 0));
        driver.execute(() -> replica.onLeaderStart(TERM));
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
