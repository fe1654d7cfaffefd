package com.saltmarsh.campaign;

/** The URLs of the advertiser's tracker that the exchange calls. An absent one is empty. None affects what a bid costs. */
public record NoticeUrls(String winUrl, String billingUrl, String lossUrl) {
    public static final NoticeUrls NONE = new NoticeUrls("", "", "");
}
