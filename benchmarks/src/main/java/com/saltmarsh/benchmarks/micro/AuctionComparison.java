package com.saltmarsh.benchmarks.micro;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Runs {@link AuctionCost} on several builds in alternating rounds of one process, so that a noisy machine affects them
 * alike. Prints each build's median and fastest round, and the median of its ratios to the first build.
 *
 * <p>Arguments: the traffic, the campaign count, a seed, and for each build a class path that precedes this process's.
 */
public final class AuctionComparison {
    private static final int ROUND_COUNT = Integer.getInteger("rounds", 21);
    private static final int WARM_UP_ROUND_COUNT = 20;
    private static final String CASE_NAMES = System.getProperty("cases", "warm,parse,socket,cold_32,cold_8,cascade");

    private AuctionComparison() {}

    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        List<ToDoubleFunction<String>> builds = new ArrayList<>();
        for (String classPath : Arrays.copyOfRange(arguments, 3, arguments.length)) {
            builds.add(loadBuild(classPath, arguments));
        }
        for (String caseName : CASE_NAMES.split(",", -1)) {
            compareBuilds(builds, caseName);
        }
        if (builds.stream()
                        .map(build -> build.applyAsDouble("checksum"))
                        .distinct()
                        .count()
                > 1) {
            throw new IllegalStateException("the builds found different prices");
        }
    }

    @SuppressWarnings("unchecked") // AuctionCost implements that interface.
    private static ToDoubleFunction<String> loadBuild(String classPath, String[] arguments)
            throws IOException, ReflectiveOperationException {
        List<URL> urls = new ArrayList<>();
        String wholePath = classPath + File.pathSeparator + System.getProperty("java.class.path");
        for (String entry : wholePath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return (ToDoubleFunction<String>)
                new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
                        .loadClass(AuctionCost.class.getName())
                        .getConstructor(String.class, int.class, long.class)
                        .newInstance(arguments[0], Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
    }

    private static void compareBuilds(List<ToDoubleFunction<String>> builds, String caseName) {
        double[][] micros = new double[builds.size()][ROUND_COUNT];
        double[][] ratios = new double[builds.size()][ROUND_COUNT];
        for (int round = -WARM_UP_ROUND_COUNT; round < ROUND_COUNT; round++) {
            int roundIndex = Math.max(round, 0);
            for (int index = 0; index < builds.size(); index++) {
                micros[index][roundIndex] = builds.get(index).applyAsDouble(caseName);
                ratios[index][roundIndex] = micros[index][roundIndex] / micros[0][roundIndex];
            }
        }
        System.out.printf("%-8s", caseName);
        for (int index = 0; index < builds.size(); index++) {
            Arrays.sort(micros[index]);
            Arrays.sort(ratios[index]);
            System.out.printf(
                    " | median_us=%.2f min_us=%.2f ratio=%.2f",
                    micros[index][ROUND_COUNT / 2], micros[index][0], ratios[index][ROUND_COUNT / 2]);
        }
        System.out.println();
    }
}
