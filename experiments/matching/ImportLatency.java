import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.bidder.Ranker;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Prints the latency of one reader, alone and while the writer replaces 40,000 campaigns without a pause. */
public final class ImportLatency {
    public static void main(String[] arguments) {
        var workload = new Workload(WorkloadSpec.createZipf(2, 40_000, 60_000, 10).withDefaultRestrictions());
        List<CatalogEntry> entries = IntStream.range(0, 40_000)
                .mapToObj(index -> new CatalogEntry(index, 1, CampaignDefinition.of(workload.getCampaigns().get(index))))
                .toList();
        byte[][] bodies = new byte[50_000][];
        Arrays.setAll(bodies, index -> workload.createRequestJson(0, index));
        var matcher = new IndexMatcher(1);
        entries.forEach(matcher::putCampaign);
        var ranker = new Ranker(matcher.createReader(2), (_, message) -> System.err.println(message));
        for (int round = 0; round < 24; round++) {
            boolean isWriting = round % 2 == 1;
            int candidateLimit = round % 4 < 2 ? 1 : 16;
            CompletableFuture<long[]> latencies = CompletableFuture.supplyAsync(() -> Arrays.stream(bodies)
                    .mapToLong(body -> {
                        long startNanos = System.nanoTime();
                        ranker.rankRequest(ByteRange.wrap(body), List.of(), (_, _) -> true, candidateLimit, 0, _ -> {});
                        return System.nanoTime() - startNanos;
                    })
                    .sorted()
                    .toArray());
            long startNanos = System.nanoTime();
            int putCount = 0;
            while (isWriting && !latencies.isDone()) {
                matcher.putCampaign(entries.get(putCount++ % entries.size()));
            }
            double putMicros = putCount == 0 ? 0 : (System.nanoTime() - startNanos) / 1e3 / putCount;
            long[] nanos = latencies.join();
            System.out.printf(
                    "candidates=%d put_us=%.1f p50_us=%.1f p99_us=%.1f p99.9_us=%.1f%n",
                    candidateLimit, putMicros, nanos[25_000] / 1e3, nanos[49_500] / 1e3, nanos[49_950] / 1e3);
        }
    }
}
