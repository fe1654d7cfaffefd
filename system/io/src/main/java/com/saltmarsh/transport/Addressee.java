package com.saltmarsh.transport;

/**
 * The address to dial, and the node that must answer there. An address alone identifies no node: a name can resolve to
 * an outdated IP address, and a node can start on the address of a dead one. Any other node refuses the connection.
 *
 * @param address {@code host:port}; an invalid one fails like any other connection
 * @param name empty unless {@code match} is {@link Match#NAME}
 */
public record Addressee(Match match, String name, String address) {
    /** What the server compares with its {@link ServerIdentity}. */
    public enum Match {
        NAME,
        ADVERTISED_ADDRESS,
        ANY_NODE
    }

    /** Addresses a registered node. */
    public static Addressee ofNode(String name, String address) {
        return new Addressee(Match.NAME, name, address);
    }

    /** Addresses the node that advertises {@code address}, for protocols that know their peers by address. */
    public static Addressee ofAdvertisedAddress(String address) {
        return new Addressee(Match.ADVERTISED_ADDRESS, "", address);
    }

    /** Addresses whichever node answers. Several seeds can reach one node, so never count replies by seed. */
    public static Addressee ofSeed(Address address) {
        return new Addressee(Match.ANY_NODE, "", address.toString());
    }

    public boolean matchesServer(ServerIdentity server) {
        return switch (match) {
            case NAME -> name.equals(server.name());
            case ADVERTISED_ADDRESS -> address.equalsIgnoreCase(server.advertisedAddress());
            case ANY_NODE -> true;
        };
    }

    @Override
    public String toString() {
        return match == Match.NAME ? "node=%s at address=%s".formatted(name, address) : "address=" + address;
    }
}
