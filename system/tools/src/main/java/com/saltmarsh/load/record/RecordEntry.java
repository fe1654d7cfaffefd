package com.saltmarsh.load.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.NativeAd;
import com.saltmarsh.campaign.NoticeUrls;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.List;
import java.util.zip.CRC32C;

/** A record file is {@link #VERSION_LINE} followed by entries. Each column is a Zstandard frame with a checksum. */
record RecordEntry(EntryType type, List<byte[]> compressedColumns) {
    static final String VERSION_LINE = "saltmarsh-load-record 2\n";
    /** Version 1 has only a sample of the bid ids, and no poll of an unresponsive replica. */
    static final List<String> READABLE_VERSION_LINES = List.of("saltmarsh-load-record 1\n", VERSION_LINE);

    private static final int COMPRESSION_LEVEL = 1;

    enum EntryType {
        /** Columns: {@link RunHeader} as JSON, and the workload's fingerprint. */
        HEADER,
        /** Columns: gateway URLs, bid id hashes, the latency histogram, and those of {@link AnswerCodec}. */
        SECOND,
        POLL,
        EDIT,
        END
    }

    static RecordEntry compressColumns(EntryType type, List<byte[]> columns) {
        try (ZstdCompressCtx context =
                new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setChecksum(true)) {
            return new RecordEntry(type, columns.stream().map(context::compress).toList());
        }
    }

    static RecordEntry readFrom(WireReader reader) {
        return new RecordEntry(reader.readEnum(EntryType.values()), reader.readList(WireReader::readBytes));
    }

    /** Detects a record whose writer derived other campaigns or requests from the same spec. */
    static byte[] computeFingerprint(Workload workload) {
        CRC32C checksum = new CRC32C();
        int campaignCount = workload.getCampaigns().size();
        long requestCount =
                (long) workload.getRequestsPerSecond(0) * workload.getSpec().durationSeconds();
        for (int percent = 0; percent <= 100; percent++) {
            Campaign campaign = workload.getCampaigns().get((campaignCount - 1) * percent / 100);
            checksum.update(
                    describeCampaign(campaign, workload.getSpec().revision()).getBytes(UTF_8));
            checksum.update(workload.createRequestJson(0, requestCount * percent / 100));
        }
        return Long.toHexString(checksum.getValue()).getBytes(UTF_8);
    }

    /** Revision 0 used {@code toString} of the records as release 0.1.0 declared them. */
    private static String describeCampaign(Campaign campaign, int revision) {
        if (revision > 0) {
            return CampaignJson.format(campaign);
        }
        String text = campaign.toString()
                .replaceFirst(", seat=.*]$", "]")
                .replace(", exclusions=" + Exclusions.NONE, "")
                .replace(", noticeUrls=%s, nativeAd=%s".formatted(NoticeUrls.NONE, NativeAd.NONE), "");
        for (Creative creative : campaign.creatives()) {
            text = text.replace(", metadata=%s, facts=%s".formatted(creative.metadata(), creative.facts()), "");
        }
        return text;
    }

    byte[] toByteArray() {
        WireWriter writer = new WireWriter();
        writer.writeEnum(type);
        writer.writeList(compressedColumns, (column, output) -> output.writeBytes(column));
        return writer.toByteArray();
    }

    byte[] decompressColumn(int index) {
        return Zstd.decompress(compressedColumns.get(index));
    }
}
