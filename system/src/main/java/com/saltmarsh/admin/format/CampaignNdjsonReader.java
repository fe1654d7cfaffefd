package com.saltmarsh.admin.format;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.FieldError;
import com.saltmarsh.campaign.InvalidCampaignException;
import java.util.HashMap;
import java.util.Map;

/** Reads one JSON campaign per line. Blank lines are skipped. */
public final class CampaignNdjsonReader {
    private CampaignNdjsonReader() {}

    public static CampaignBatch readCampaigns(byte[] content) {
        var batch = new CampaignBatch();
        Map<String, Integer> linesById = new HashMap<>();
        int start = 0;
        for (int line = 1; start < content.length && !batch.isErrorLimitReached(); line++) {
            int end = start;
            boolean isBlank = true;
            for (; end < content.length && content[end] != '\n'; end++) {
                isBlank = isBlank && Character.isWhitespace(content[end]);
            }
            try {
                if (!isBlank) {
                    Campaign campaign = CampaignJson.parse(content, start, end - start);
                    Integer firstLine = linesById.putIfAbsent(campaign.id(), line);
                    if (firstLine != null) {
                        batch.addError(line, "id", "value=%s repeats line %d".formatted(campaign.id(), firstLine));
                    }
                    batch.addCampaign(line, campaign);
                }
            } catch (InvalidCampaignException exception) {
                for (FieldError error : exception.errors()) {
                    batch.addError(line, error.path(), error.message());
                }
            }
            start = end + 1;
        }
        return batch;
    }
}
