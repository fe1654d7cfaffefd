import com.github.luben.zstd.Zstd;
import java.lang.management.ManagementFactory;

/**
 * Compresses an uncompressed segment file in chunks of 256 KiB, at several Zstandard levels. The first is a warm-up. The
 * results are in journal/receipt-archive.md.
 *
 * <p>Usage: java -cp 'system/target/lib/*' CompressionLevels.java FILE
 */
void main(String[] arguments) throws IOException {
    byte[] file = Files.readAllBytes(Path.of(arguments[0]));
    var threads = ManagementFactory.getThreadMXBean();
    for (int level : new int[] {1, -1, 1, 3, 6, 9, 19}) {
        long compressedBytes = 0;
        long compressionNanos = 0;
        long decompressionNanos = 0;
        for (int offset = 0; offset < file.length; offset += 256 << 10) {
            byte[] chunk = Arrays.copyOfRange(file, offset, Math.min(file.length, offset + (256 << 10)));
            long startNanos = threads.getCurrentThreadCpuTime();
            byte[] frame = Zstd.compress(chunk, level);
            long middleNanos = threads.getCurrentThreadCpuTime();
            Zstd.decompress(frame, chunk.length);
            compressionNanos += middleNanos - startNanos;
            decompressionNanos += threads.getCurrentThreadCpuTime() - middleNanos;
            compressedBytes += frame.length;
        }
        System.out.printf(
                "level=%d ratio=%.2f compress_mb_per_s=%.0f decompress_mb_per_s=%.0f%n",
                level,
                (double) file.length / compressedBytes,
                file.length * 1e3 / compressionNanos,
                file.length * 1e3 / decompressionNanos);
    }
}
