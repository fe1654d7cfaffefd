package com.saltmarsh.load.workload;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded random draws. {@link StrictMath} keeps them identical between generator and verifier machines. */
final class Sampling {
    /** Separates the random streams of one seed. */
    enum Purpose {
        PLACEMENT,
        CAMPAIGN,
        PHASE,
        REQUEST,
        ARRIVALS,
        RESTRICTIONS,
        MARKUP,
        METADATA,
        FEATURES,
        PACING
    }

    private Sampling() {}

    static SplittableRandom createRandom(long seed, Purpose purpose, int generatorIndex, long index) {
        long stream = HashCommon.murmurHash3(HashCommon.mix(seed) + ((purpose.ordinal() + 1L) << 32) + generatorIndex);
        return new SplittableRandom(HashCommon.murmurHash3(stream + index));
    }

    static boolean drawBoolean(SplittableRandom random, double probability) {
        return random.nextDouble() < probability;
    }

    static long drawLogUniform(SplittableRandom random, long minimum, long maximum) {
        return Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
    }

    static long drawLogNormal(SplittableRandom random, long median, double sigma) {
        double normal = StrictMath.sqrt(2 * drawExponential(random)) * StrictMath.cos(Math.TAU * random.nextDouble());
        return Math.round(median * StrictMath.exp(sigma * normal));
    }

    static double drawExponential(SplittableRandom random) {
        return -StrictMath.log(1 - random.nextDouble());
    }

    static <T> T drawElement(SplittableRandom random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Calls {@code supplier} {@code drawCount} times, and drops duplicates. */
    static <T> List<T> drawDistinct(int drawCount, Supplier<T> supplier) {
        return Stream.generate(supplier).limit(drawCount).distinct().toList();
    }
}
