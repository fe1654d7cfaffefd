package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.ForgetLocation;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.CommandResult.Reason;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's name is its role ({@code w}, {@code g} or {@code b}), its host (a digit) and optionally its zone (a letter). */
class TopologyTest {
    private Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    @ParameterizedTest
    @CsvSource({
        "w0 g0 b0, ONE_HOST, ONE_HOST",
        "w0 g0 b1, TWO_HOSTS, ONE_HOST",
        "w0 w1 w2 g0 b0, ONE_HOST, TWO_HOSTS",
        "w0 g0 g1 b0, TWO_HOSTS, TWO_HOSTS",
        "w0a w1b w2c g3a b4a b5b, TWO_HOSTS, TWO_ZONES",
        "w0a w1b w2b g3a b4a b5b b6c, TWO_HOSTS, TWO_HOSTS",
        "w0a w1b w2c g3a b4a b5b b6c, TWO_ZONES, TWO_ZONES",
        "w0a w0b w0c g0a b0a b0b b0c, ONE_HOST, ONE_HOST"
    })
    void floorsFollowTheRegisteredNodes(String names, CopyFloor bidFloor, CopyFloor storeFloor) {
        registerNodes(names);

        var restored = new Ledger(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot())));

        assertThat(restored.getTopology().getBidFloor()).isEqualTo(bidFloor);
        assertThat(restored.getTopology().getStoreFloor()).isEqualTo(storeFloor);
    }

    @ParameterizedTest
    @CsvSource({"w0a w1b w2c, ONE_HOST", "w0a w1a w7a w2b w8c, TWO_ZONES"})
    void quorumMeetsTheFloorUnlessTheGatewaysZoneHasAMajority(String replicaNames, CopyFloor expectedFloor) {
        registerNodes(replicaNames + " g3a b4a b5b b6c");

        assertThat(ledger.getTopology().computeCellFloor(createTerms(parseNode("g3a"), Durability.QUORUM)))
                .isEqualTo(expectedFloor);
    }

    @Test
    void nodesThatReturnAfterARebootReplaceTheirHost() {
        registerNodes("w0 g0 b0");

        restartNodes("w0 g0 b0", "next-boot");

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
        assertThat(ledger.getTopology().getStoreFloor()).isEqualTo(CopyFloor.ONE_HOST);
    }

    /** The leader can give a bidder of the next boot a stream of the previous boot's lease, which then has no offers. */
    @ParameterizedTest
    @ValueSource(strings = {"b0 g0", "g0 b0"})
    void rebootOfOneHostThatHasBidKeepsAFloorOfOne(String restartOrder) {
        registerNodes("w0 g0");
        long leaseId = ledger.getLeaseTable().getLastId();
        reportOffers(leaseId, parseNode("b0"), 1);

        reportOffers(leaseId, moveNode("b0", "next-boot"), 0);
        restartNodes(restartOrder, "next-boot");

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
    }

    @ParameterizedTest
    @CsvSource({"b1, 0", "g0, 1", "g0 b1, next-boot", "b1 g0, next-boot"})
    void restartOfTwoHostsNodesOnOneKeepsTheFloor(String restartOrder, String hostId) {
        startCellOnTwoHosts();

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            ledger = new Ledger(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot())));
            restartNodes(restartOrder, hostId);
        }

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_HOSTS);
    }

    @Test
    void rebootOfTwoHostsReplacesBoth() {
        startCellOnTwoHosts();

        restartNodes("b1", "0");
        restartNodes("b1", "3");
        restartNodes("g0 w0", "2");

        assertThat(listRegistrations()).containsExactlyInAnyOrder("w0@2", "g0@2", "b1@3");
    }

    @Test
    void operatorForgetsTheHostOfAGatewayThatHasMoved() {
        startCellOnTwoHosts();
        applyCommand(new LeaderCommand.FenceLease(
                ledger.getLeaseTable().getLeases().iterator().next().getId()));
        restartNodes("g0", "1");

        assertThat(applyCommand(new ForgetLocation(false, "0", ledger.getAppliedIndex())))
                .isInstanceOf(CommandResult.Applied.class);

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
        assertThat(listRegistrations()).containsExactlyInAnyOrder("w0@0", "g0@1", "b1@1");
    }

    @Test
    void rebootAfterTheDrainOfTheSecondHostKeepsAFloorOfOne() {
        startCellOnTwoHosts();
        registerNodes("b0");
        applyCommand(new LeaderCommand.DeregisterBidder(parseNode("b1")));

        restartNodes("g0 b0", "next-boot");

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
    }

    @Test
    void bidderThatIsRestartedInAnotherZoneKeepsTheFloor() {
        registerNodes("w0a w1b w2c g3a b4a b5b b6c");

        registerNode(new NodeInfo(Role.BIDDER, "b6c", 2, "5", "b", "", ""));

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_ZONES);
    }

    @Test
    void crashedBiddersAreBoundedAndKeepTheirZone() {
        registerNodes("w0a w1b w2c g3a b5b b6c");

        for (int index = 0; index < 10_000; index++) {
            registerNode(new NodeInfo(Role.BIDDER, "pod-" + index, index, "host-" + index, "a", "", ""));
            assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_ZONES);
        }

        assertThat(ledger.getTopology().listMembers()).hasSizeLessThan(300);
    }

    @Test
    void drainKeepsASuccessorOnAnotherHost() {
        registerNodes("w0 g0 b1");

        applyCommand(
                new LeaderCommand.DeregisterBidder(new NodeInfo(Role.BIDDER, "b1", 2, "earlier-host", "", "", "")));
        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_HOSTS);

        applyCommand(new LeaderCommand.DeregisterBidder(parseNode("b1")));
        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.ONE_HOST);
    }

    @Test
    void delayedDrainKeepsARunningSuccessorOnTheSameHost() {
        registerNodes("w0 g0");
        long leaseId = ledger.getLeaseTable().getLastId();
        applyCommand(new LeaderCommand.OpenStream(leaseId, new NodeInfo(Role.BIDDER, "b1", 2, "1", "", "", "")));

        applyCommand(new LeaderCommand.DeregisterBidder(parseNode("b1")));

        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_HOSTS);
    }

    @Test
    void delayedRemovalOfAZoneThatHasReturnedIsRefused() {
        registerNodes("w0a w1b w2c g3a b4a b5b b6c");
        long version = ledger.getAppliedIndex();
        registerNodes("b6c");

        assertRefused(new ForgetLocation(true, "c", version), Reason.VERSION_MISMATCH);
        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_ZONES);

        assertThat(applyCommand(new ForgetLocation(true, "b", version))).isInstanceOf(CommandResult.Applied.class);
        assertThat(ledger.getTopology().getBidFloor()).isEqualTo(CopyFloor.TWO_HOSTS);
    }

    @Test
    void refusesAnUnknownHostAndOneWithAnOpenLease() {
        registerNodes("w0 g1 b2");

        assertRefused(new ForgetLocation(false, "7", Long.MAX_VALUE), Reason.NOT_FOUND);
        assertRefused(new ForgetLocation(false, "1", Long.MAX_VALUE), Reason.WRONG_STATE);
    }

    @Test
    void entriesOfEarlierReleasesRegisterNothing() {
        ledger.applyCommand(1, 1, 3, new AdminCommand.RegisterNode(parseNode("w0")));

        assertThat(ledger.getTopology().listMembers()).isEmpty();
    }

    private void startCellOnTwoHosts() {
        registerNodes("w0 g0");
        reportOffers(ledger.getLeaseTable().getLastId(), parseNode("b1"), 1);
    }

    /** Opens a stream for {@code bidder}, and reports its first {@code offerCount} offers. */
    private void reportOffers(long leaseId, NodeInfo bidder, int offerCount) {
        applyCommand(new LeaderCommand.OpenStream(leaseId, bidder));
        var range = new StreamRange(
                ledger.getLeaseTable().getLastId(), 0, offerCount, new Amounts(), new Amounts(), List.of(), false);
        var report = new CellReport(
                leaseId,
                new CellProgress(ledger.getAppliedIndex(), 0, 0, 0, 0, 0, 0),
                CellPhase.SERVING,
                List.of(range),
                new Amounts(),
                new Amounts(),
                new Amounts(),
                0,
                List.of());
        assertThat(applyCommand(new LeaderCommand.ApplyReport(report, new Amounts())))
                .isInstanceOf(CommandResult.Refilled.class);
    }

    private void restartNodes(String names, String hostId) {
        for (String name : names.split(" ", -1)) {
            registerNode(moveNode(name, hostId));
        }
    }

    private static NodeInfo moveNode(String name, String hostId) {
        NodeInfo node = parseNode(name);
        return new NodeInfo(node.role(), name, 2, hostId, node.zone(), node.peerAddress(), "");
    }

    private List<String> listRegistrations() {
        return ledger.getTopology().listMembers().stream()
                .map(member -> member.node().name() + "@" + member.node().hostId())
                .toList();
    }

    private void assertRefused(Command command, Reason reason) {
        assertThat(applyCommand(command))
                .isInstanceOfSatisfying(
                        CommandResult.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(reason));
    }

    private void registerNodes(String names) {
        for (String name : names.split(" ", -1)) {
            registerNode(parseNode(name));
        }
    }

    private void registerNode(NodeInfo node) {
        Command command = switch (node.role()) {
            case WALLET -> new AdminCommand.RegisterNode(node);
            case GATEWAY -> new LeaderCommand.OpenLease(createTerms(node, Durability.LOCAL), 0);
            case BIDDER -> new LeaderCommand.RegisterBidder(node);
        };
        assertThat(applyCommand(command)).isNotInstanceOf(CommandResult.Refused.class);
    }

    private CommandResult applyCommand(Command command) {
        return ledger.applyCommand(ledger.getAppliedIndex() + 1, 1, command);
    }

    private static LeaseTerms createTerms(NodeInfo gateway, Durability durability) {
        return new LeaseTerms(gateway, durability, LeaseTerms.GrantMode.MEMORY);
    }

    private static NodeInfo parseNode(String name) {
        Role role = switch (name.charAt(0)) {
            case 'w' -> Role.WALLET;
            case 'g' -> Role.GATEWAY;
            default -> Role.BIDDER;
        };
        return new NodeInfo(role, name, 1, name.substring(1, 2), name.substring(2), name + ":1", "");
    }
}
