import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes the default workload of {@code saltmarsh load} to campaigns.ndjson and requests.ndjson in a directory. */
public final class WriteWorkload {
    private static final int REQUEST_COUNT = 100_000;

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        var workload = new Workload(new WorkloadSpec(
                1, "w", 40_000, WorkloadSpec.Traffic.MIXED, 1.0, false, 200_000, 600, 0, 1, List.of(), 0.5, 0.5, 0,
                WorkloadSpec.CURRENT_REVISION));
        Files.write(
                directory.resolve("campaigns.ndjson"),
                workload.getCampaigns().stream().map(CampaignJson::format).toList());
        try (var output = new BufferedOutputStream(Files.newOutputStream(directory.resolve("requests.ndjson")))) {
            for (int index = 0; index < REQUEST_COUNT; index++) {
                output.write(workload.createRequestJson(0, index));
                output.write('\n');
            }
        }
    }
}
