package com.saltmarsh.campaign;

import java.util.List;
import java.util.Locale;

/** The names of the AdCOM device types. */
final class DeviceTypes {
    static final String NAMES = "mobile, desktop, connected TV, phone, tablet, connected device, set-top box, OOH";

    private DeviceTypes() {}

    /** Ignores letter case, spaces and punctuation. Returns no code for an unknown name. */
    static List<Integer> findCodes(String name) {
        return switch (name.replaceAll("[-_/ ]", "").toLowerCase(Locale.ROOT)) {
            // Exchanges send a phone as either code.
            case "mobile" -> List.of(1, 4);
            case "mobiletablet", "mobiletabletgeneral" -> List.of(1);
            case "desktop", "personalcomputer", "computer", "pc" -> List.of(2);
            case "connectedtv", "ctv" -> List.of(3);
            case "phone", "smartphone" -> List.of(4);
            case "tablet" -> List.of(5);
            case "connecteddevice" -> List.of(6);
            case "settopbox" -> List.of(7);
            case "ooh", "oohdevice", "dooh" -> List.of(8);
            default -> List.of();
        };
    }
}
