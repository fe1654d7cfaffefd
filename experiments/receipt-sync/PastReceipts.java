import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.receipt.storage.LogAppender;
import com.saltmarsh.receipt.storage.LogRecord;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.wire.WireWriter;

/**
 * Adds a log with one bid per campaign and past day to a stopped gateway. A wallet restore then charges the bids, which
 * gives a real cluster a year of daily spend. The results are in journal/daily-spend.md.
 *
 * <p>Usage: java -cp 'system/target/saltmarsh.jar:system/target/lib/*' PastReceipts.java DATA_DIR CAMPAIGNS DAYS
 */
static final long LEASE_ID = 1000;
static final long STREAM_ID = 1001;

void main(String[] arguments) throws IOException {
    int campaignCount = Integer.parseInt(arguments[1]);
    var store = ReceiptStore.open(Path.of(arguments[0], "receipts"));
    var random = new Random(1);
    long sequence = 0;
    long totalMicros = 0;
    try (var background = Executors.newSingleThreadExecutor();
            var appender = new LogAppender(store, LEASE_ID, background)) {
        var records = new WireWriter();
        LogRecord.writeOpening(records);
        for (int age = Integer.parseInt(arguments[2]); age > 0; age--) {
            long timeMillis = Instant.now().minus(Duration.ofDays(age)).toEpochMilli();
            for (int index = 0; index < campaignCount; index++) {
                long priceMicros = random.nextLong(1, 10_000);
                String requestId = new UUID(random.nextLong(), random.nextLong()).toString();
                LogRecord.writeReceipt(
                        new Receipt(STREAM_ID, sequence, index, priceMicros, timeMillis, requestId, "1"), records);
                LogRecord.writeOutcome(STREAM_ID, sequence++, true, records);
                totalMicros += priceMicros;
                if (sequence % 1000 == 0 || index == campaignCount - 1) {
                    appender.appendRecords(records, 1 + 2 * sequence);
                    records = new WireWriter();
                }
            }
        }
    }
    IO.println("bid_count=" + sequence + " total_micros=" + totalMicros);
}
