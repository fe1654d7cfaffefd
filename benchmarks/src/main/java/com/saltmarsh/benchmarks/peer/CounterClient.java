package com.saltmarsh.benchmarks.peer;

import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Debits the central counter in batches, with one script call for all waiting impressions. A connection carries one
 * batch at a time, because {@code WAITAOF} blocks it and pipelined batches would each wait for their own sync.
 */
final class CounterClient {
    private static final int MAX_BATCH_SIZE = 1024;
    private static final List<String> WAIT_FOR_REPLICA = List.of("WAIT", "1", "0");
    private static final List<String> WAIT_FOR_BOTH_DISKS = List.of("WAITAOF", "1", "1", "0");

    record Candidate(int campaignIndex, int creativeIndex, long priceMicros, String dealId) {}

    /** The request to fund the first possible candidate of one impression. */
    interface Debit {
        List<Candidate> getCandidates();

        /** The candidates before {@code fundedPosition} were refused. It equals their count if all were refused. */
        void onResult(int fundedPosition, long remainingMicros);
    }

    private final EventLoop loop;
    private final String scriptSha;
    private final boolean waitsForReplica;
    private final Deque<Debit> waitingDebits = new ArrayDeque<>();
    private final Deque<BatchSender> idleSenders = new ArrayDeque<>();
    private boolean isSendScheduled;

    CounterClient(EventLoop loop, int port, int connectionCount, String scriptSha, boolean waitsForReplica) {
        this.loop = loop;
        this.scriptSha = scriptSha;
        this.waitsForReplica = waitsForReplica;
        for (int index = 0; index < connectionCount; index++) {
            idleSenders.add(new BatchSender(port));
        }
    }

    void submitDebit(Debit debit) {
        waitingDebits.add(debit);
        scheduleSend();
    }

    private void scheduleSend() {
        if (!isSendScheduled && !waitingDebits.isEmpty() && !idleSenders.isEmpty()) {
            isSendScheduled = true;
            EventLoops.runAfterIteration(loop, () -> {
                isSendScheduled = false;
                idleSenders.remove().sendBatch();
            });
        }
    }

    private final class BatchSender {
        private final ValkeyConnection connection;
        private final List<Debit> batch = new ArrayList<>();
        private final LongArrayList replyValues = new LongArrayList();

        BatchSender(int port) {
            connection = new ValkeyConnection(loop, port, this::onReply);
        }

        void sendBatch() {
            List<String> command = new ArrayList<>(List.of("EVALSHA", scriptSha, "1", PeerServer.REMAINING_KEY));
            while (!waitingDebits.isEmpty() && batch.size() < MAX_BATCH_SIZE) {
                Debit debit = waitingDebits.remove();
                batch.add(debit);
                command.add(Integer.toString(debit.getCandidates().size()));
                for (Candidate candidate : debit.getCandidates()) {
                    command.add(Integer.toString(candidate.campaignIndex()));
                    command.add(Long.toString(-candidate.priceMicros()));
                }
            }
            connection.writeCommand(command);
            if (waitsForReplica) {
                // The replica answers the first acknowledgement request before its sync. Without the second request
                // that these two commands cause, WAITAOF waits for other traffic or for a 1 s timer.
                connection.writeCommand(WAIT_FOR_REPLICA);
                connection.writeCommand(WAIT_FOR_BOTH_DISKS);
            }
            connection.flushCommands();
        }

        /** The script returns two integers for each debit, and {@code WAITAOF} returns two more. */
        private void onReply(List<RedisMessage> reply) {
            reply.forEach(value -> replyValues.add(((IntegerRedisMessage) value).value()));
            if (waitsForReplica && replyValues.size() == 2 * batch.size()) {
                return;
            }
            for (int index = 0; index < batch.size(); index++) {
                batch.get(index).onResult((int) replyValues.getLong(2 * index), replyValues.getLong(2 * index + 1));
            }
            batch.clear();
            replyValues.clear();
            idleSenders.add(this);
            scheduleSend();
        }
    }
}
