import com.saltmarsh.admin.AuditArchive;
import com.saltmarsh.admin.WalletBackup;
import com.saltmarsh.protocol.ledger.*;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.*;
import com.saltmarsh.raft.ChecksummedFile;
import com.saltmarsh.wire.*;

// Adds a year to the backup of a drained cluster: 42,773 audit files (40,000 campaigns repriced hourly; all files have the
// same rows), and 364,544 closed streams of 11,392 leases, all pruned.
// java -cp system/target/saltmarsh.jar AgeBackup.java INPUT OUTPUT EMPTY_DIRECTORY

void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[2]);
    WalletBackup backup = WalletBackup.read(Path.of(arguments[0]), directory);
    LedgerSnapshot old = backup.snapshot();
    List<Path> files = new ArrayList<>(backup.historyFiles());
    var random = new Random(1);

    Path auditFile = writeRows(directory.resolve("rows"), AuditArchive.Row.class, IntStream.range(0, 8192)
            .mapToObj(index -> new AuditArchive.Row(100_000_000 + index, index, "admin", backup.timeMillis(),
                    "[{\"field\":\"price_micros\",\"old\":%d,\"new\":%d}]".formatted(random.nextInt(9000), random.nextInt(9000))))
            .toList());
    long version = old.campaigns().auditLog().getArchivedCount();
    for (int count = 0; count < 40_000 * 24 * 365 / 8192; count++, version += 8192) {
        files.add(Files.createSymbolicLink(directory.resolve("audit-" + (version + 1)), auditFile));
    }

    long id = old.leases().lastId();
    List<StreamBound> streams = new ArrayList<>();
    List<LogBound> logs = new ArrayList<>();
    int segmentCount = 365_000 / 2048;
    for (int segment = 1; segment <= segmentCount; segment++) {
        List<ClosedStream> closed = new ArrayList<>();
        for (int index = 0; index < 2048; index++) {
            if (index % 32 == 0) {
                logs.add(new LogBound(++id, 100_000_000));
            }
            streams.add(new StreamBound(++id, 1 + random.nextInt(3_000_000)));
            closed.add(new ClosedStream(id, logs.getLast().leaseId(), streams.getLast().sequence(),
                    ClosedStream.Closer.GATEWAY, 100_000_000, 100_000_000, true, 100_000_000));
        }
        files.add(writeRows(directory.resolve("streams-" + segment), ClosedStream.class, closed));
    }

    var campaigns = old.campaigns();
    var budgets = new LongColumn();
    for (int index = 0; index < campaigns.catalog().size(); index++) {
        budgets.set(index, campaigns.accounts().get(index, Accounts.Field.BUDGET));
    }
    var spend = old.dailySpend();
    var aged = replaceFields(old, Map.of(
            "campaigns", replaceFields(campaigns, Map.of("auditLog", new AuditLog(budgets, version, List.of()))),
            "leases", replaceFields(old.leases(), Map.of("lastId", id, "streamArchive", new ClosedStreamTable.Archive(segmentCount, logs))),
            "prunedReceipts", replaceFields(old.prunedReceipts(), Map.of("streams", streams, "logs", logs)),
            "dailySpend", replaceFields(spend, Map.of(
                    "streams", Stream.concat(spend.streams().stream(), streams.stream()).toList(),
                    "logs", Stream.concat(spend.logs().stream(), logs.stream()).toList()))));
    new WalletBackup(backup.timeMillis(), aged, files).write(Files.newOutputStream(Path.of(arguments[1])));
}

<R extends Record> Path writeRows(Path file, Class<R> type, List<R> rows) throws IOException {
    ChecksummedFile.write(file, 1, output -> output.writeList(rows, Codecs.deriveCodec(type).writer()));
    return file;
}

@SuppressWarnings("unchecked")
<R extends Record> R replaceFields(R record, Map<String, Object> values) throws Exception {
    List<Object> arguments = new ArrayList<>();
    List<Class<?>> types = new ArrayList<>();
    for (var component : record.getClass().getRecordComponents()) {
        arguments.add(values.getOrDefault(component.getName(), component.getAccessor().invoke(record)));
        types.add(component.getType());
    }
    return (R) record.getClass().getConstructor(types.toArray(Class[]::new)).newInstance(arguments.toArray());
}
