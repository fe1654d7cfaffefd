package com.saltmarsh.auction;

import java.util.Locale;

/** A rule that can keep a campaign from bidding on an impression, in the order of the checks. */
public enum Rule {
    CUR("cur does not list USD"),
    DSA("regs.ext.dsa.dsarequired demands transparency data, which bids do not have"),
    S22580("regs.ext.s22580 forbids products for minors, and creatives do not declare their products"),
    PRODFEED("prodfeed demands a product of the seller's feed, which bids do not name"),
    QTY("qty.multiplier is not 1"),
    BILLING_ID("imp.ext.billing_id lists several accounts, and bids do not name one"),
    DOMAINS("the site or app is not in targeting.domains"),
    PRIVACY("a privacy signal forbids the use of targeting.segments"),
    SEGMENTS("the user has none of targeting.segments"),
    COUNTRIES("the country is not in targeting.countries"),
    DEVICE_TYPES("the device type is not in targeting.device_types"),
    EXCLUDED_LIST_IDS(
            "a list of targeting.excluded_list_ids has the request's value, the request has none, or the list is deleted"),
    EXCLUDED_DOMAINS("the site or app is in targeting.excluded_domains, or unknown"),
    EXCLUDED_COUNTRIES("the country is in targeting.excluded_countries, or unknown"),
    EXCLUDED_SEGMENTS("the user has one of targeting.excluded_segments, or no usable segment"),
    FORMAT("no creative has an offered format and size"),
    WSEAT("wseat does not list the campaign's seat"),
    BSEAT("bseat lists the campaign's seat"),
    BADV("badv lists the advertiser's domain"),
    BAPP("bapp lists the advertised app"),
    CATTAX("bcat or acat is in another taxonomy than the creative's categories"),
    BCAT("bcat lists a category of the creative"),
    ACAT("the creative has no category, or one that acat does not list"),
    WLANG("wlang or wlangb does not list the creative's language"),
    SECURE("secure is 1, and the markup loads a resource over http://"),
    BATTR("battr lists an attribute of the creative"),
    BTYPE("btype lists the type of the markup"),
    JS("device.js is 0, and the markup has a script"),
    DURATION("minduration, maxduration or rqddurs excludes the creative's duration"),
    PROTOCOLS("protocols does not list the VAST version of the markup"),
    LINEARITY("the markup has no ad of the required linearity"),
    SKIP("skip is 0, and the ad is skippable"),
    MIMES("mimes does not list the creative's MIME type"),
    API("api does not list a framework that the creative requires"),
    NATIVE_ASSETS("the native creative lacks a required asset, or its asset has the wrong size or length"),
    BITRATE("no media file is between minbitrate and maxbitrate"),
    DELIVERY("delivery does not list the method of any media file"),
    PODDUR("the creative is longer than what remains of poddur"),
    MAXSEQ("the pod already has maxseq bids"),
    PODDEDUPE("poddedupe excludes the creative as a duplicate of another bid in the pod"),
    EXCLUDED_CREATIVES("imp.ext.excluded_creatives lists the creative's id"),
    PRIVATE_AUCTION("the auction is private, and the campaign has no deal"),
    DEAL_IDS("the impression offers none of targeting.deal_ids"),
    UNUSABLE_FLOOR("the floor is not in USD or above every valid price, or a fixed-price deal has no price"),
    DEAL_WSEAT("the deal's wseat does not list the campaign's seat"),
    WADOMAIN("the deal's wadomain does not list the advertiser's domain"),
    FIXED_PRICE("the floor for the creative's duration is above the deal's fixed price"),
    FLOOR("the floor is above the campaign's maximum price");

    private final String description;

    Rule(String description) {
        this.description = description;
    }

    /** Returns the rule's name in the admin API. */
    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String getDescription() {
        return description;
    }

    /** Of two alternatives that both failed, returns the rule of the one that passed more checks. */
    static Rule selectLater(Rule first, Rule second) {
        return first.compareTo(second) >= 0 ? first : second;
    }
}
