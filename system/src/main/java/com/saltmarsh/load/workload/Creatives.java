package com.saltmarsh.load.workload;

import com.saltmarsh.campaign.Creative;
import com.saltmarsh.load.workload.AdPlacement.Size;
import java.util.List;

/** Builds creatives whose markup differs for every campaign and format, so that a mix-up is detectable. */
final class Creatives {
    private Creatives() {}

    static Creative createBanner(String campaignId, String advertiserId, Size size, List<String> categories) {
        String id = "b" + size.width() + "x" + size.height();
        String domain = Market.formatAdvertiserDomain(advertiserId);
        String markup = "<a href=\"https://" + domain + "/click?c=" + campaignId + "\"><img src=\"https://cdn." + domain
                + "/" + campaignId + "/" + id + ".png?p=${AUCTION_PRICE}\" alt=\"\"></a>";
        return new Creative(id, Creative.Format.BANNER, size.width(), size.height(), 0, "", markup, domain, categories);
    }

    static Creative createVideo(
            String campaignId, String advertiserId, int durationSeconds, String mimeType, List<String> categories) {
        String id = "v" + durationSeconds;
        String domain = Market.formatAdvertiserDomain(advertiserId);
        String markup = "<VAST version=\"4.2\"><Ad><Wrapper><AdSystem>" + advertiserId
                + "</AdSystem><VASTAdTagURI><![CDATA[https://cdn." + domain + "/" + campaignId + "/" + id
                + ".xml]]></VASTAdTagURI></Wrapper></Ad></VAST>";
        return new Creative(id, Creative.Format.VIDEO, 0, 0, durationSeconds, mimeType, markup, domain, categories);
    }
}
