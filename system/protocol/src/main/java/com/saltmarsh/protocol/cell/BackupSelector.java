package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Selects the stores that must all have a record of a gateway's log before it counts as backed up. Immutable. */
public final class BackupSelector {
    /** The state before the wallet's first assignment. */
    public static final BackupSelector UNASSIGNED = new BackupSelector(
            new NodeInfo(NodeInfo.Role.GATEWAY, "", 0, "", "", "", ""), CopyPlacement.HOST_COUNT, List.of(), Set.of());

    private final NodeInfo gateway;
    private final int hostCount;

    /** In the wallet's order, except that each failure moves a store to the end. */
    private final List<NodeInfo> stores;

    private final Set<NodeInfo> failedStores;
    private final List<NodeInfo> backups;

    private BackupSelector(NodeInfo gateway, int hostCount, List<NodeInfo> stores, Set<NodeInfo> failedStores) {
        this.gateway = gateway;
        this.hostCount = hostCount;
        this.stores = List.copyOf(stores);
        this.failedStores = new HashSet<>(failedStores);
        this.failedStores.retainAll(stores);
        List<NodeInfo> workingStores =
                stores.stream().filter(store -> !failedStores.contains(store)).toList();
        backups = selectBackups(
                gateway,
                hostCount,
                workingStores.isEmpty() ? stores.stream().limit(1).toList() : workingStores);
    }

    private static List<NodeInfo> selectBackups(NodeInfo gateway, int hostCount, List<NodeInfo> candidates) {
        List<NodeInfo> holders = new ArrayList<>(List.of(gateway));
        for (int count = 1; count < hostCount; count++) {
            CopyPlacement.selectNextStore(holders, candidates, hostCount).ifPresent(holders::add);
        }
        return List.copyOf(holders.subList(1, holders.size()));
    }

    public BackupSelector withStores(NodeInfo assignedGateway, List<NodeInfo> assignedStores, int assignedHostCount) {
        return new BackupSelector(assignedGateway, assignedHostCount, assignedStores, failedStores);
    }

    public BackupSelector withFailedStore(NodeInfo store) {
        List<NodeInfo> reordered = new ArrayList<>(stores);
        if (reordered.remove(store)) {
            reordered.add(store);
        }
        Set<NodeInfo> failed = new HashSet<>(failedStores);
        failed.add(store);
        return new BackupSelector(gateway, hostCount, reordered, failed);
    }

    public BackupSelector withWorkingStore(NodeInfo store) {
        Set<NodeInfo> failed = new HashSet<>(failedStores);
        return failed.remove(store) ? new BackupSelector(gateway, hostCount, stores, failed) : this;
    }

    /** Returns whether a record that all {@link #getBackups} have meets {@code floor}, so that bidders may drop its offer. */
    public boolean meetsFloor(CopyFloor floor) {
        return backups.stream().anyMatch(backup -> floor.isMetBy(gateway, backup));
    }

    /**
     * Returns {@code hostCount - 1} stores, or fewer if the working stores are on too few hosts. If all stores have failed, they are
     * returned in turn.
     */
    public List<NodeInfo> getBackups() {
        return backups;
    }

    public List<NodeInfo> getStores() {
        return stores;
    }

    public List<NodeInfo> listFailedStores() {
        return stores.stream().filter(failedStores::contains).toList();
    }

    public boolean hasWorkingStore() {
        return failedStores.size() < stores.size();
    }

    /**
     * Returns by how many hosts the gateway and its working backups fall short of {@code hostCount}. It is at least 1 while
     * they are in one zone, and a store is in another.
     */
    public int countMissingHosts() {
        List<NodeInfo> holders = Stream.concat(Stream.of(gateway), backups.stream())
                .filter(store -> !failedStores.contains(store))
                .toList();
        boolean lacksZone = hasRemoteStore(stores) && !hasRemoteStore(holders);
        return Math.max(hostCount - CopyPlacement.countHosts(holders), lacksZone ? 1 : 0);
    }

    /** Returns whether {@code store} shares neither a host nor a zone with the gateway. */
    private boolean isRemoteStore(NodeInfo store) {
        return store.rankSharedFailure(gateway) == 0;
    }

    private boolean hasRemoteStore(List<NodeInfo> candidates) {
        return candidates.stream().anyMatch(this::isRemoteStore);
    }
}
