package com.saltmarsh.load.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.load.record.RecordEntry.EntryType;
import com.saltmarsh.load.workload.GatewayWeights;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Writes one generator's record, which {@link History} reads. Thread-safe. */
public final class RecordWriter {
    private final ObjectMapper json = new ObjectMapper();
    private final AnswerCodec answerCodec = new AnswerCodec();
    private final SpendPollCodec pollCodec;
    private final OutputStream output;
    private final Workload workload;
    private final RunHeader header;
    private long nextRequestIndex;

    /** The caller closes {@code output} after {@link #writeEnd}. */
    public RecordWriter(OutputStream output, Workload workload, RunHeader header) throws IOException {
        this.output = output;
        this.workload = workload;
        this.header = header;
        pollCodec = new SpendPollCodec(workload.getCampaigns().size());
        output.write(RecordEntry.VERSION_LINE.getBytes(UTF_8));
        writeEntry(EntryType.HEADER, List.of(json.writeValueAsBytes(header), RecordEntry.computeFingerprint(workload)));
    }

    /**
     * Writes the answers to the next second's requests.
     *
     * @param gatewayUrls the gateways over which these requests were spread
     * @param bidIdHashes the {@link BidIdHash} of each bid
     */
    public synchronized void writeSecond(
            Answer[] answers, List<String> gatewayUrls, Collection<Long> bidIdHashes, Histogram latenciesMicros)
            throws IOException {
        WireWriter urls = new WireWriter();
        urls.writeList(gatewayUrls, (url, writer) -> writer.writeString(url));
        WireWriter hashes = new WireWriter();
        hashes.writeList(bidIdHashes.stream().sorted().toList(), (hash, writer) -> writer.writeFixedLong(hash));
        ByteBuffer histogram = ByteBuffer.allocate(latenciesMicros.getNeededByteBufferCapacity());
        int histogramLength = latenciesMicros.encodeIntoByteBuffer(histogram);

        List<byte[]> columns = new ArrayList<>(
                List.of(urls.toByteArray(), hashes.toByteArray(), Arrays.copyOf(histogram.array(), histogramLength)));
        columns.addAll(answerCodec.encodeAnswers(
                answers,
                index -> workload.createRequest(header.generatorIndex(), nextRequestIndex + index),
                new GatewayWeights(gatewayUrls.size(), header.gatewaySkew())));
        nextRequestIndex += workload.getRequestsPerSecond(header.generatorIndex());
        writeEntry(EntryType.SECOND, columns);
    }

    public synchronized void writePoll(SpendPoll poll) throws IOException {
        writeEntry(EntryType.POLL, List.of(pollCodec.encodePoll(poll)));
    }

    public synchronized void writeEdit(EditResult result) throws IOException {
        writeEntry(EntryType.EDIT, List.of(json.writeValueAsBytes(result)));
    }

    /** Marks the record as complete. */
    public synchronized void writeEnd() throws IOException {
        writeEntry(EntryType.END, List.of());
    }

    private void writeEntry(EntryType type, List<byte[]> columns) throws IOException {
        output.write(RecordEntry.compressColumns(type, columns).toByteArray());
    }
}
