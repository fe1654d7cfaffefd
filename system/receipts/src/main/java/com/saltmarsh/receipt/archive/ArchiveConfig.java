package com.saltmarsh.receipt.archive;

import java.time.Duration;

/** Where a node archives segments, and how long after their last receipt. */
public record ArchiveConfig(ObjectStore objects, Duration minimumAge) {}
