package com.saltmarsh.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.saltmarsh.raft.RaftTransport.TrafficClass;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends JRaft's outbound requests through the vote filter and the transport. */
final class JRaftRpcClient implements RpcClient {
    /** JRaft constructs the client itself, so the client's dependencies arrive with the node's options. */
    static final class Options extends NodeOptions {
        private final RaftTransport transport;
        private final VoteFilter voteFilter;
        private final long clusterId;
        private final BooleanSupplier canLead;
        private final Runnable damagedSnapshotHandler;

        /** No entry or heartbeat is sent unless {@code canLead}. Neither callback may block. */
        Options(
                RaftTransport transport,
                VoteFilter voteFilter,
                long clusterId,
                BooleanSupplier canLead,
                Runnable damagedSnapshotHandler) {
            this.canLead = canLead;
            this.damagedSnapshotHandler = damagedSnapshotHandler;
            this.transport = transport;
            this.voteFilter = voteFilter;
            this.clusterId = clusterId;
        }

        /**
         * Returns the quorum's silence after which the leader steps down. JRaft allows at most one election timeout, so
         * a stall too short for any follower's election would end the term. No read depends on this lease.
         */
        @Override
        public int getLeaderLeaseTimeoutMs() {
            return 2 * getElectionTimeoutMs();
        }
    }

    private record Method(RequestType type, Parser<? extends Message> responseParser) {}

    private final Map<String, CatchUpPacer> pacersByAddress = new ConcurrentHashMap<>();
    private volatile @Nullable Options nodeOptions;

    @Override
    public boolean init(RpcOptions options) {
        nodeOptions = (Options) options;
        return true;
    }

    @Override
    public void invokeAsync(
            Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
        Options options = Objects.requireNonNull(nodeOptions);
        Message message = (Message) request;
        Method method = findMethod(message);
        CompletableFuture<byte[]> response = JRaftRequestHandler.passesFilter(options.voteFilter, message)
                ? sendRequest(options, RaftAddresses.fromEndpoint(endpoint), method.type(), message, timeoutMillis)
                : CompletableFuture.failedFuture(
                        new RaftRequestException(RaftError.EPERM, "the local vote filter refused the request"));
        var _ = response.<Message>thenApply(body -> parseMessage(method.responseParser(), body))
                .exceptionally(failure -> handleFailure(options, method.type(), RaftRequestException.from(failure)))
                .thenAcceptAsync(result -> callback.complete(result, null), callback.executor());
    }

    private CompletableFuture<byte[]> sendRequest(
            Options options, String address, RequestType type, Message message, long timeoutMillis) {
        if (type == RequestType.APPEND_ENTRIES && !options.canLead.getAsBoolean()) {
            return CompletableFuture.failedFuture(
                    new RaftRequestException(RaftError.EPERM, "the sender's term has ended, or its disk has stalled"));
        }
        byte[] body = message.toByteArray();
        // JRaft marks a probe, which must stay in order with the entries, with empty data. A heartbeat has none.
        boolean isReplication = message instanceof RpcRequests.AppendEntriesRequest append
                && (append.hasData() || append.getEntriesCount() > 0);
        TrafficClass trafficClass =
                isReplication || type == RequestType.GET_FILE ? TrafficClass.DATA : TrafficClass.CONTROL;
        Supplier<CompletableFuture<byte[]>> sender = () ->
                options.transport.sendRequest(address, trafficClass, type, options.clusterId, body, timeoutMillis);
        if (message instanceof RpcRequests.AppendEntriesRequest append) {
            CatchUpPacer pacer = pacersByAddress.computeIfAbsent(address, _ -> new CatchUpPacer(System::nanoTime));
            pacersByAddress.values().forEach(each -> each.recordCommittedIndex(append.getCommittedIndex()));
            if (isReplication) {
                return pacer.submitRequest(append, sender);
            }
        }
        return sender.get();
    }

    static <M extends Message> M parseMessage(Parser<M> parser, byte[] body) {
        try {
            return parser.parseFrom(body);
        } catch (InvalidProtocolBufferException exception) {
            throw new CompletionException(exception);
        }
    }

    private static Method findMethod(Message request) {
        return switch (request) {
            case RpcRequests.AppendEntriesRequest _ ->
                new Method(RequestType.APPEND_ENTRIES, RpcRequests.AppendEntriesResponse.parser());
            case RpcRequests.RequestVoteRequest _ ->
                new Method(RequestType.REQUEST_VOTE, RpcRequests.RequestVoteResponse.parser());
            case RpcRequests.InstallSnapshotRequest _ ->
                new Method(RequestType.INSTALL_SNAPSHOT, RpcRequests.InstallSnapshotResponse.parser());
            case RpcRequests.GetFileRequest _ -> new Method(RequestType.GET_FILE, RpcRequests.GetFileResponse.parser());
            case RpcRequests.TimeoutNowRequest _ ->
                new Method(RequestType.TIMEOUT_NOW, RpcRequests.TimeoutNowResponse.parser());
            case RpcRequests.ReadIndexRequest _ ->
                new Method(RequestType.READ_INDEX, RpcRequests.ReadIndexResponse.parser());
            default -> throw new IllegalArgumentException("unsupported request " + request.getClass());
        };
    }

    private static Message handleFailure(Options options, RequestType type, RaftRequestException exception) {
        if (type == RequestType.GET_FILE && exception.error() == RaftError.EIO) {
            // JRaft would take the leader's read error for its own. A truncated file is handled like any other damage.
            return RpcRequests.GetFileResponse.newBuilder()
                    .setEof(true)
                    .setData(ByteString.EMPTY)
                    .build();
        }
        if (type == RequestType.INSTALL_SNAPSHOT
                && exception.error() == VerifyingSnapshotStorage.DAMAGED_SNAPSHOT_ERROR) {
            options.damagedSnapshotHandler.run();
        }
        return RpcRequests.ErrorResponse.newBuilder()
                .setErrorCode(exception.error().getNumber())
                .setErrorMsg(exception.getMessage())
                .build();
    }

    /** Always true: the transport connects on demand, and on false JRaft sends a blocking ping under its lock. */
    @Override
    public boolean checkConnection(Endpoint endpoint) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
        return true;
    }

    @Override
    public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
        throw new UnsupportedOperationException("a node sends no synchronous request while checkConnection is true");
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public void shutdown() {}
}
