package com.saltmarsh.protocol.model;

/**
 * How many other bidders copy each stream's offers. See journal/witnesses.md.
 *
 * @param witnessCount {@code W}, the witnesses of a stream
 * @param ackCount {@code A}, the witnesses that must hold an offer before its bid is sent. Money is recovered after the loss of a gateway and any {@code A} other hosts
 */
public record WitnessPolicy(int witnessCount, int ackCount) {

    public static final WitnessPolicy NONE = new WitnessPolicy(0, 0);
    public static final WitnessPolicy DEFAULT = new WitnessPolicy(2, 1);

    /** Returns the policy of a stream for which only {@code availableCount} witnesses exist. */
    public WitnessPolicy shrinkTo(int availableCount) {
        return new WitnessPolicy(availableCount, Math.min(ackCount, availableCount));
    }

    /** Returns the policy with one more witness and one more acknowledgement. */
    public WitnessPolicy addWitness() {
        return new WitnessPolicy(witnessCount + 1, ackCount + 1);
    }

    /** Returns {@code W - A + 1}. Any this many witnesses include one that has acknowledged each sent bid. */
    public int getCloseCount() {
        return witnessCount - ackCount + 1;
    }
}
