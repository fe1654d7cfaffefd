package com.saltmarsh.auction;

import com.saltmarsh.openrtb.BidRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * Applies the rules of one request's pods after its match, for a caller that reorders or drops candidates first. It
 * refers neither to the request nor to the index, so it outlives changes to both.
 */
public final class PodSelection {
    private record CandidateKey(String impressionId, int campaignIndex) {}

    private record PodVideo(int impressionIndex, int podSeconds, long[] keys) {}

    private final Pods pods;
    private final Map<CandidateKey, PodVideo> videos = new HashMap<>();

    PodSelection(Terms terms, BidRequest request) {
        pods = new Pods(terms, new WorkCounter());
        pods.loadRequest(request);
    }

    /** Reserves a bid that an earlier dispatch of the request has made. */
    void reserveCreative(int impressionIndex, IndexedCampaign campaign, int creativeIndex) {
        pods.reserveCreative(impressionIndex, campaign, creativeIndex);
    }

    void addCandidate(int impressionIndex, String impressionId, IndexedCampaign campaign, int creativeIndex) {
        if (pods.isInPod(impressionIndex) && campaign.getMarkup(creativeIndex) instanceof VideoClass video) {
            long[] keys = new long[campaign.getPodKeyCount(creativeIndex)];
            for (int index = 0; index < keys.length; index++) {
                keys[index] = campaign.getPodKey(creativeIndex, index);
            }
            videos.put(
                    new CandidateKey(impressionId, campaign.getCampaignIndex()),
                    new PodVideo(impressionIndex, video.getPodSeconds(), keys));
        }
    }

    /** Reserves a candidate of the match, unless it conflicts with the reservations of the pod's other slots. */
    public boolean tryReserve(String impressionId, int campaignIndex) {
        PodVideo video = videos.get(new CandidateKey(impressionId, campaignIndex));
        return video == null || pods.tryReserveVideo(video.impressionIndex(), video.podSeconds(), video.keys());
    }
}
