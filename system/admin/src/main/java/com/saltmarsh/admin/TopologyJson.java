package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.Topology;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The registered hosts and the floors that follow from them, as parts of {@code GET /v1/cluster}. */
final class TopologyJson {
    private TopologyJson() {}

    static void writeTopology(LedgerView ledger, ObjectNode body) {
        Topology topology = ledger.getTopology();
        ObjectNode floors = body.putObject("floor");
        writeFloor(topology.getBidFloor(), floors.putObject("bids"));
        writeFloor(topology.getStoreFloor(), floors.putObject("receipts"));
        List<Topology.Member> members = topology.listMembers();
        body.put(
                "topology_version",
                members.stream().mapToLong(Topology.Member::version).max().orElse(0));
        Set<NodeInfo> cellNodes = new HashSet<>();
        ledger.getLeaseTable().getLeases().stream().filter(CellLease::isOpen).forEach(lease -> {
            cellNodes.add(lease.getTerms().gateway());
            lease.getStreams().forEach(stream -> cellNodes.add(stream.getBidder()));
        });
        ArrayNode hosts = body.putArray("hosts");
        members.stream()
                .map(Topology.Member::node)
                .collect(Collectors.groupingBy(NodeInfo::hostId, TreeMap::new, Collectors.toList()))
                .forEach((hostId, nodes) -> {
                    ObjectNode host = hosts.addObject()
                            .put("host_id", hostId)
                            .put("zone", nodes.getFirst().zone());
                    ArrayNode names = host.putArray("nodes");
                    ArrayNode absentNames = host.putArray("absent_nodes");
                    for (NodeInfo node : nodes) {
                        names.add(node.name());
                        if (node.role() != NodeInfo.Role.WALLET && !cellNodes.contains(node)) {
                            absentNames.add(node.name());
                        }
                    }
                });
    }

    private static void writeFloor(CopyFloor floor, ObjectNode json) {
        json.put("host_count", floor.getHostCount()).put("zone_count", floor.getZoneCount());
    }
}
