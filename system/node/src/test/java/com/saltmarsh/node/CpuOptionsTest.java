package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.saltmarsh.os.CpuSet;
import com.saltmarsh.os.TimeSlices;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@EnabledOnOs(OS.LINUX)
class CpuOptionsTest {
    private static final CpuSet ALL_CPUS = readOwnAffinity();

    /** Runs in another process, so that the other tests keep their CPUs. */
    @Test
    @Timeout(60)
    void separatesTheEventLoopFromOtherThreadsAndFromThoseThatItStarts() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CpuOptionsTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();

        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    void refusesACpuThatTheMachineLacks() {
        assertThatIllegalArgumentException()
                .isThrownBy(parseOptions("--cpus=" + ALL_CPUS + ",8191")::validate)
                .withMessageEndingWith("cannot use: 8191");
        assertThat(readOwnAffinity()).isEqualTo(ALL_CPUS);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"4-7 | 4 5 6", "0-7 | 0,1 2,3 4,5,6", "1,5,9 | 1 5 9", "2,3 | 2,3 2,3 2,3"})
    void dividesTheCpusAmongThreeWorkers(String cpus, String expectedShares) {
        assertThat(IntStream.range(0, 3)
                        .mapToObj(index -> CpuOptions.selectWorkerCpus(CpuSet.parse(cpus), index, 3)
                                .toString()))
                .containsExactly(expectedShares.split(" "));
    }

    public static void main(String[] arguments) throws Exception {
        CpuSet loopCpus = ALL_CPUS.slice(0, 1);
        CpuSet otherCpus = ALL_CPUS.size() == 1 ? ALL_CPUS : ALL_CPUS.subtract(loopCpus);
        EventLoop loop = EventLoops.createLoop("gateway");
        EventLoop laterLoop = EventLoops.createLoop("later");
        Callable<CpuSet> readAffinity = CpuOptionsTest::readOwnAffinity;
        List<EventLoop> workers = WorkerLoops.createLoops(loop, 3);
        for (EventLoop worker : workers) {
            assertThat(worker.submit(readAffinity).get()).isEqualTo(ALL_CPUS);
        }
        assertThat(loop.submit(readAffinity).get()).isEqualTo(ALL_CPUS);

        parseOptions("--event-loop-cpus=" + loopCpus).startPlacingThreads(workers);

        waitForAffinity(workers.getFirst(), otherCpus);
        var isBusy = new AtomicBoolean(true);
        workers.forEach(worker -> repeatSleep(worker, isBusy));
        waitForAffinity(workers.getFirst(), CpuOptions.selectWorkerCpus(otherCpus, 0, 2));
        waitForAffinity(workers.getLast(), CpuOptions.selectWorkerCpus(otherCpus, 1, 2));
        isBusy.set(false);
        // Like a gateway's workers, these wake up regularly, which updates their busy share.
        workers.forEach(worker -> {
            var _ = worker.scheduleWithFixedDelay(() -> {}, 0, 100, TimeUnit.MILLISECONDS);
        });
        waitForAffinity(workers.getFirst(), otherCpus);
        waitForAffinity(workers.getLast(), otherCpus);

        assertThat(loop.submit(readAffinity).get()).isEqualTo(loopCpus);
        assertThat(readOwnAffinity()).isEqualTo(otherCpus);
        loop.submit(() -> laterLoop.execute(() -> {})).get();
        waitForAffinity(laterLoop, otherCpus);
    }

    /** Keeps {@code loop} from waiting for events while {@code isBusy} holds. */
    private static void repeatSleep(EventLoop loop, AtomicBoolean isBusy) {
        loop.execute(() -> {
            LockSupport.parkNanos(1_000_000);
            if (isBusy.get()) {
                EventLoops.runAfterIteration(loop, () -> repeatSleep(loop, isBusy));
            }
        });
    }

    private static void waitForAffinity(EventLoop loop, CpuSet expectedCpus) throws Exception {
        Callable<CpuSet> readAffinity = CpuOptionsTest::readOwnAffinity;
        for (int count = 0; count < 1500 && !loop.submit(readAffinity).get().equals(expectedCpus); count++) {
            Thread.sleep(20);
        }
        assertThat(loop.submit(readAffinity).get()).isEqualTo(expectedCpus);
    }

    private static CpuSet readOwnAffinity() {
        return CpuSet.readAffinity(TimeSlices.CURRENT_THREAD);
    }

    private static CpuOptions parseOptions(String argument) {
        var options = new CpuOptions();
        new CommandLine(options).registerConverter(CpuSet.class, CpuSet::parse).parseArgs(argument);
        return options;
    }
}
