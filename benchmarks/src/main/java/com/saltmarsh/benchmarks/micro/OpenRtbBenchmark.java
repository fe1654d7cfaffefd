package com.saltmarsh.benchmarks.micro;

import com.alibaba.fastjson2.JSONReader;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.BidRequestParser;
import com.saltmarsh.openrtb.BidResponseWriter;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.openrtb.InvalidRequestException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Measures the request parser and response writer. Skipping a whole request is each JSON library's lower bound. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
public class OpenRtbBenchmark {
    private static final int REQUEST_COUNT = 1 << 12;

    private final Workload workload = CatalogShape.DEALS.createWorkload(40_000);
    private final byte[][] bodies = IntStream.range(0, REQUEST_COUNT)
            .mapToObj(index -> workload.createRequestJson(0, index))
            .toArray(byte[][]::new);
    private final CreativeTemplate template =
            CreativeTemplate.of(workload.getCampaigns().getLast(), 0);
    private final BidRequestParser parser = new BidRequestParser();
    private final BidResponseWriter writer = new BidResponseWriter();
    private final JsonFactory jackson = new JsonFactory();
    private int position;

    @Benchmark
    public BidRequest parseRequest() throws InvalidRequestException {
        byte[] body = getNextBody();
        return parser.parse(body, 0, body.length);
    }

    @Benchmark
    public int skipWithJackson() throws IOException {
        try (JsonParser reader = jackson.createParser(getNextBody())) {
            reader.nextToken();
            return reader.skipChildren().currentTokenId();
        }
    }

    @Benchmark
    public boolean skipWithFastjson() {
        try (JSONReader reader = JSONReader.of(getNextBody())) {
            reader.skipValue();
            return reader.isEnd();
        }
    }

    @Benchmark
    public int writeResponse() {
        writer.begin("80ce30c53c16e6ede735f123ef6e3236");
        writer.addBid("1f3a9c-7b21-4c0ffee", "1", 2537, "deal-1234", template);
        writer.end();
        return writer.size();
    }

    private byte[] getNextBody() {
        return bodies[position++ & (REQUEST_COUNT - 1)];
    }
}
