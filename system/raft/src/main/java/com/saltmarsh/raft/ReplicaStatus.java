package com.saltmarsh.raft;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer to a status probe.
 *
 * @param address the Raft address
 * @param serviceAddress where the application on this replica accepts its clients
 * @param identity null until the replica has copied it from a peer
 * @param members the last configuration in the replica's log; during a change, the old and the new members
 * @param memberChangeCount the member changes that this process has started
 * @param awaitedPeers the peers whose status the vote filter still needs; empty once the replica participates
 */
public record ReplicaStatus(
        String address,
        String name,
        String serviceAddress,
        @Nullable ClusterIdentity identity,
        long term,
        LogId lastLogId,
        boolean isLeader,
        List<String> members,
        long memberChangeCount,
        List<String> awaitedPeers) {

    public boolean hasIdentityOf(ReplicaStatus other) {
        return Objects.equals(identity, other.identity);
    }

    byte[] encode() {
        var writer = new WireWriter();
        writer.writeString(address);
        writer.writeString(name);
        writer.writeString(serviceAddress);
        writer.writeBoolean(identity != null);
        if (identity != null) {
            identity.write(writer);
        }
        writer.writeLong(term);
        lastLogId.write(writer);
        writer.writeBoolean(isLeader);
        RaftAddresses.writeAll(members, writer);
        writer.writeLong(memberChangeCount);
        RaftAddresses.writeAll(awaitedPeers, writer);
        return writer.toByteArray();
    }

    static ReplicaStatus decode(byte[] bytes) {
        var reader = new WireReader(bytes);
        return new ReplicaStatus(
                reader.readString(),
                reader.readString(),
                reader.readString(),
                reader.readBoolean() ? ClusterIdentity.read(reader) : null,
                reader.readLong(),
                LogId.read(reader),
                reader.readBoolean(),
                reader.readList(WireReader::readString),
                reader.readLong(),
                reader.readList(WireReader::readString));
    }
}
