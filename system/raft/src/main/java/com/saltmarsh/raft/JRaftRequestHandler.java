package com.saltmarsh.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes inbound Raft requests through the vote filter to the node. JRaft's own request processors are not used: they
 * add a thread per peer to order responses, which the leader's replicator reorders anyway.
 */
final class JRaftRequestHandler {
    private final NodeImpl node;
    private final VoteFilter voteFilter;
    private final LongSupplier storedTerm;
    private final BooleanSupplier isDiskStalled;
    private final Executor blockingExecutor;

    JRaftRequestHandler(
            NodeImpl node,
            VoteFilter voteFilter,
            LongSupplier storedTerm,
            BooleanSupplier isDiskStalled,
            Executor blockingExecutor) {
        this.storedTerm = storedTerm;
        this.isDiskStalled = isDiskStalled;
        this.node = node;
        this.voteFilter = voteFilter;
        this.blockingExecutor = blockingExecutor;
    }

    static boolean passesFilter(VoteFilter voteFilter, Message request) {
        return switch (request) {
            case AppendEntriesRequest append -> voteFilter.allowsLeader(append.getTerm());
            case InstallSnapshotRequest install -> voteFilter.allowsLeader(install.getTerm());
            case TimeoutNowRequest timeoutNow -> voteFilter.allowsLeader(timeoutNow.getTerm());
            case RequestVoteRequest vote -> {
                var logId = new LogId(vote.getLastLogTerm(), vote.getLastLogIndex());
                yield vote.getPreVote()
                        ? voteFilter.allowsPreVote(logId)
                        : voteFilter.allowsVote(vote.getTerm(), logId);
            }
            default -> voteFilter.isOpen();
        };
    }

    CompletableFuture<byte[]> handleRequest(RequestType type, byte[] body) {
        Message request = JRaftRpcClient.parseMessage(findParser(type), body);
        // JRaft refuses an outdated leader with this replica's term. Without that, the leader would stay and never be
        // followed.
        boolean isOutdated =
                request instanceof AppendEntriesRequest append && append.getTerm() < storedTerm.getAsLong();
        if (isOutdated ? !voteFilter.isOpen() : !passesFilter(voteFilter, request)) {
            throw new RaftRequestException(RaftError.EPERM, "the receiver's vote filter refused the request");
        }
        // Storing a term on a stalled disk would block the node and the transport's event loop.
        if (findResultingTerm(request) > storedTerm.getAsLong() && isDiskStalled.getAsBoolean()) {
            throw new RaftRequestException(RaftError.EBUSY, "the receiver's disk has stalled");
        }
        // JRaft's leader dates its own lease by its slowest live follower, so it could grant that follower's pre-vote.
        if (request instanceof RequestVoteRequest vote && vote.getPreVote() && node.isLeader(false)) {
            throw new RaftRequestException(RaftError.EPERM, "the leader grants no pre-vote");
        }
        var responder = new Responder();
        if (type == RequestType.APPEND_ENTRIES) {
            // These must stay in order, and only enqueue their entries for the disk thread.
            dispatchRequest(request, responder);
        } else {
            blockingExecutor.execute(() -> dispatchRequest(request, responder));
        }
        return responder.response;
    }

    /** Returns the term that {@code request} makes its receiver store, or 0. */
    private static long findResultingTerm(Message request) {
        return switch (request) {
            case AppendEntriesRequest append -> append.getTerm();
            case InstallSnapshotRequest install -> install.getTerm();
            case RequestVoteRequest vote -> vote.getTerm();
            case TimeoutNowRequest timeoutNow -> timeoutNow.getTerm() + 1;
            default -> 0;
        };
    }

    private void dispatchRequest(Message request, Responder responder) {
        try {
            Message immediateResponse = callNode(request, responder);
            if (immediateResponse != null) {
                responder.sendResponse(immediateResponse);
            }
        } catch (RuntimeException exception) {
            responder.response.completeExceptionally(exception);
        }
    }

    private @Nullable Message callNode(Message request, Responder responder) {
        return switch (request) {
            case AppendEntriesRequest append -> node.handleAppendEntriesRequest(append, responder);
            case RequestVoteRequest vote ->
                vote.getPreVote() ? node.handlePreVoteRequest(vote) : node.handleRequestVoteRequest(vote);
            case InstallSnapshotRequest install ->
                node.handleInstallSnapshot(
                        install.toBuilder()
                                .setUri(RaftAddresses.escapeSnapshotUri(install.getUri()))
                                .build(),
                        responder);
            case GetFileRequest getFile -> FileService.getInstance().handleGetFile(getFile, responder);
            case TimeoutNowRequest timeoutNow -> node.handleTimeoutNowRequest(timeoutNow, responder);
            default -> {
                node.handleReadIndexRequest(
                        (ReadIndexRequest) request, new RpcResponseClosureAdapter<ReadIndexResponse>() {
                            @Override
                            public void run(Status status) {
                                if (status.isOk()) {
                                    responder.sendResponse(getResponse());
                                } else {
                                    responder.run(status);
                                }
                            }
                        });
                yield null;
            }
        };
    }

    private static Parser<? extends Message> findParser(RequestType type) {
        return switch (type) {
            case APPEND_ENTRIES -> AppendEntriesRequest.parser();
            case REQUEST_VOTE -> RequestVoteRequest.parser();
            case INSTALL_SNAPSHOT -> InstallSnapshotRequest.parser();
            case GET_FILE -> GetFileRequest.parser();
            case TIMEOUT_NOW -> TimeoutNowRequest.parser();
            case READ_INDEX -> ReadIndexRequest.parser();
            default -> throw new IllegalArgumentException("type=%s is not a JRaft request".formatted(type));
        };
    }

    private static final class Responder extends RpcRequestClosure {
        private final CompletableFuture<byte[]> response = new CompletableFuture<>();

        Responder() {
            super(null);
        }

        @Override
        public void sendResponse(Message message) {
            if (message instanceof ErrorResponse error) {
                response.completeExceptionally(
                        new RaftRequestException(RaftError.forNumber(error.getErrorCode()), error.getErrorMsg()));
            } else {
                response.complete(message.toByteArray());
            }
        }
    }
}
