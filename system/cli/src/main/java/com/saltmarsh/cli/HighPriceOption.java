package com.saltmarsh.cli;

import picocli.CommandLine.Option;

/** The confirmation of a price that is more likely a mistake. */
final class HighPriceOption {
    @Option(names = "--confirm-high-price", description = "Allow a CPM above 1,000 USD.")
    private boolean isConfirmed;

    String formatParameter() {
        return "confirm_high_price=" + isConfirmed;
    }
}
