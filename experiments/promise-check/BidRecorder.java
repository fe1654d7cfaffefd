import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Sends bid requests, and writes one CSV row for each bid and for each impression without a bid. Each line of standard input sets the
 * total rate, and its end stops the load. Arguments: GROUPS_FILE OUTPUT_FILE SEED CLOCK_OFFSET_SECONDS CONNECTIONS_PER_GATEWAY HOST:PORT...
 */
public final class BidRecorder {
    private static final String[] COUNTRIES = {"USA", "FRA", "DEU", "GBR", "JPN", "BRA", "IND", "CAN"};
    private static final Pattern BID =
            Pattern.compile("\\{\"id\":\"([^\"]+)\",\"impid\":\"([^\"]+)\",\"price\":([0-9.]+),\"cid\":\"([^\"]+)\"");
    private static final int NO_RESPONSE = 0;
    private static final int WRONG_RESPONSE_ID = -1;
    private static final long MAX_BACKLOG_NANOS = 200_000_000;
    private static final String TOKEN = System.getenv("BID_TOKEN");
    private static final AtomicLong NEXT_REQUEST_ID = new AtomicLong();

    private static double[] cumulativeWeights;
    private static long[] pricesMicros;
    private static long clockOffsetMicros;
    private static Writer output;
    private static volatile long intervalNanos;
    private static volatile boolean isStopped;

    private record Response(int status, String reason, String body) {}

    public static void main(String[] arguments) throws Exception {
        List<String[]> groups = Files.readAllLines(Path.of(arguments[0])).stream().map(line -> line.split(",")).toList();
        cumulativeWeights = groups.stream().mapToDouble(group -> Double.parseDouble(group[0])).toArray();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        pricesMicros = groups.stream().mapToLong(group -> Long.parseLong(group[1])).toArray();
        output = Files.newBufferedWriter(Path.of(arguments[1]));
        output.write("request_id,gateway,group_index,variant,floor_micros,tmax,send_time,receive_time,status,reason,imp_id,bid_id,campaign_id,price_micros\n");
        var random = new SplittableRandom(Long.parseLong(arguments[2]));
        clockOffsetMicros = Long.parseLong(arguments[3]) * 1_000_000;
        List<String> addresses = List.of(arguments).subList(5, arguments.length);
        var input = new Scanner(System.in);
        intervalNanos = 1_000_000_000L * addresses.size() / input.nextLong();
        var futures = new ArrayList<Future<?>>();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String address : addresses) {
                var nextSendNanos = new AtomicLong(System.nanoTime());
                for (int index = 0; index < Integer.parseInt(arguments[4]); index++) {
                    SplittableRandom connectionRandom = random.split();
                    futures.add(executor.submit(() -> runConnections(addresses.indexOf(address), address, nextSendNanos, connectionRandom)));
                }
            }
            while (input.hasNextLong()) intervalNanos = 1_000_000_000L * addresses.size() / input.nextLong();
            isStopped = true;
        }
        output.close();
        for (var future : futures) future.get();
    }

    private static void runConnections(int gatewayIndex, String address, AtomicLong nextSendNanos, SplittableRandom random) {
        while (!isStopped) {
            try (var socket = new Socket()) {
                socket.connect(new InetSocketAddress(address.split(":")[0], Integer.parseInt(address.split(":")[1])), 2000);
                socket.setTcpNoDelay(true);
                socket.setSoTimeout(60_000);
                var input = new BufferedInputStream(socket.getInputStream());
                while (!isStopped) {
                    long oldestNanos = System.nanoTime() - MAX_BACKLOG_NANOS;
                    LockSupport.parkNanos(nextSendNanos.updateAndGet(nanos -> Math.max(nanos, oldestNanos) + intervalNanos) - System.nanoTime());
                    recordRequest(gatewayIndex, socket, input, random);
                }
            } catch (IOException exception) {
                LockSupport.parkNanos(200_000_000);
            }
        }
    }

    private static void recordRequest(int gatewayIndex, Socket socket, InputStream input, SplittableRandom random) throws IOException {
        int searchResult = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        int groupIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
        int variant = random.nextInt(COUNTRIES.length);
        // A campaign's maximum price is 100 micros above its bid price.
        long floorMicros = random.nextInt(100) < 85 ? 0 : pricesMicros[groupIndex] + new int[] {37, 100, 101}[random.nextInt(3)];
        int tmax = random.nextInt(10) == 0 ? random.nextInt(1, 12) : 1000;
        int impressionCount = random.nextInt(10) == 0 ? 2 : 1;
        long requestId = NEXT_REQUEST_ID.getAndIncrement();
        var body = new StringBuilder("{\"id\":\"" + requestId + "\",\"tmax\":" + tmax + ",\"site\":{\"domain\":\"group-" + groupIndex
                + ".example\",\"page\":\"https://news.page-" + variant + ".example/a\"},\"device\":{\"geo\":{\"country\":\"" + COUNTRIES[variant]
                + "\"}},\"user\":{\"data\":[{\"segment\":[{\"id\":\"segment-" + variant + "\"}]}]},\"imp\":[");
        var unansweredIds = new ArrayList<String>();
        for (int index = 0; index < impressionCount; index++) {
            unansweredIds.add(Integer.toString(index));
            body.append((index == 0 ? "" : ",") + "{\"id\":\"" + index + "\",\"bidfloor\":" + BigDecimal.valueOf(floorMicros, 3)
                    + ",\"banner\":{\"w\":300,\"h\":250}}");
        }
        body.append("]}");
        byte[] request = ("POST /openrtb2/bid HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer " + TOKEN
                + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body).getBytes(StandardCharsets.UTF_8);
        var response = new Response(NO_RESPONSE, "", "");
        long sendMicros = getTimeMicros();
        try {
            socket.getOutputStream().write(request);
            response = readResponse(input);
        } finally {
            boolean hasWrongId = response.status == 200 && !response.body.startsWith("{\"id\":\"" + requestId + "\"");
            String prefix = requestId + ",gateway-" + gatewayIndex + "," + groupIndex + "," + variant + "," + floorMicros + "," + tmax + "," + sendMicros
                    + "," + getTimeMicros() + "," + (hasWrongId ? WRONG_RESPONSE_ID : response.status) + "," + response.reason + ",";
            var rows = new StringBuilder();
            for (var bid = BID.matcher(response.body); bid.find(); ) {
                unansweredIds.remove(bid.group(2));
                rows.append(prefix + bid.group(2) + "," + bid.group(1) + "," + bid.group(4) + ","
                        + new BigDecimal(bid.group(3)).movePointRight(3).longValueExact() + "\n");
            }
            for (String impressionId : unansweredIds) rows.append(prefix + impressionId + ",,,\n");
            output.write(rows.toString());
        }
    }

    private static Response readResponse(InputStream input) throws IOException {
        int status = Integer.parseInt(readLine(input).substring(9, 12));
        int contentLength = 0;
        String reason = "";
        for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
            if (line.regionMatches(true, 0, "content-length:", 0, 15)) contentLength = Integer.parseInt(line.substring(15).trim());
            if (line.regionMatches(true, 0, "x-no-bid-reason:", 0, 16)) reason = line.substring(16).trim();
        }
        byte[] body = input.readNBytes(contentLength);
        if (body.length < contentLength) throw new EOFException();
        return new Response(status, reason, new String(body, StandardCharsets.UTF_8));
    }

    private static String readLine(InputStream input) throws IOException {
        var line = new StringBuilder();
        for (int character = input.read(); character != '\n'; character = input.read()) {
            if (character < 0) throw new EOFException();
            if (character != '\r') line.append((char) character);
        }
        return line.toString();
    }

    private static long getTimeMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + clockOffsetMicros;
    }
}
