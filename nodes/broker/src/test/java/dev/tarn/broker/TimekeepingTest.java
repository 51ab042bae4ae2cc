package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tarn.broker.Timekeeping.Heard;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.ClockDoubt;
import dev.tarn.proto.ClockReport;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three regions in virtual time. The true time is the monotonic time plus EPOCH_MS. */
class TimekeepingTest {
    private static final long EPOCH_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;
    private static final long ROUND_MS = 250;
    private static final int ERROR_MS = 40;

    private final Random random = new Random(1);
    private final Node east = new Node("east");
    private final Node central = new Node("central");
    private final Node west = new Node("west");
    private final List<Node> nodes = List.of(east, central, west);
    private List<ClockReading> keptByServers = List.of();
    private long nowMs;

    private final class Node {
        final String region;
        long wallErrorMs;
        /** Time that its monotonic clock has missed. */
        long frozenMs;

        boolean up;
        boolean released;
        long startedMs;
        long lastMs;
        Timekeeping keeping = new Timekeeping(() -> 2, () -> 0, ClockReport.getDefaultInstance());

        Node(String region) {
            this.region = region;
        }

        /** After its machine has started anew. */
        void start() {
            start(keeping.report());
        }

        void restartProcess() {
            start(report());
        }

        ClockReport report() {
            ClockReport.Builder report = keeping.report().toBuilder().setWallMs(EPOCH_MS + nowMs + wallErrorMs);
            keeping.keptOffsetMs().ifPresent(offsetMs -> report.setKeptMs(nowMs - frozenMs + offsetMs));
            return report.build();
        }

        private void start(ClockReport last) {
            ClockReport saved = last.toBuilder().setLogMs(lastMs).build();
            keeping = new Timekeeping(() -> 2, () -> nowMs - frozenMs, saved);
            up = true;
            startedMs = nowMs;
            lastMs = 0;
        }

        long errorMs() {
            return keeping.time().orElseThrow().milliseconds() - (EPOCH_MS + nowMs);
        }

        /** As the partition's new leader. */
        long append(StampedStream stream) {
            return stream.append(keeping.time().orElseThrow().milliseconds(), keeping.steps());
        }

        List<ClockDoubt> doubts() {
            return keeping.report().getDoubtsList();
        }

        void round() {
            List<Heard> heard = new ArrayList<>();
            nodes.stream().filter(node -> node.up || node.released).forEach(node -> heard.add(hear(node)));
            if (keeping.time().isPresent()) {
                keeping.steer(heard);
            } else {
                keeping.tryToStart(heard, () -> keptByServers, nowMs - startedMs);
            }
            keeping.time().ifPresent(time -> {
                assertThat(time.milliseconds()).isGreaterThan(lastMs);
                lastMs = time.milliseconds();
            });
        }

        private Heard hear(Node node) {
            if (node.released) {
                return new Heard(node.region, null, null, ClockReport.getDefaultInstance());
            }
            int errorMs = node.equals(this) ? 0 : ERROR_MS;
            long baseMs = EPOCH_MS + frozenMs + random.nextInt(-errorMs, errorMs + 1);
            boolean runs = !node.equals(this) && node.keeping.time().isPresent();
            return new Heard(
                    node.region,
                    new ClockReading(baseMs + node.wallErrorMs, errorMs),
                    runs ? new ClockReading(baseMs + node.errorMs(), errorMs) : null,
                    node.report());
        }
    }

    private void run(long ms) {
        for (long end = nowMs + ms; nowMs < end; ) {
            nowMs += ROUND_MS;
            nodes.stream().filter(node -> node.up).forEach(Node::round);
        }
    }

    private void startAll() {
        nodes.forEach(Node::start);
        run(1_000);
    }

    private void assertRight(Node... running) {
        for (Node node : running) {
            assertThat(Math.abs(node.errorMs())).as(node.region).isLessThanOrEqualTo(2 * ERROR_MS);
            assertThat(node.keeping.report().getConfirmed()).as(node.region).isTrue();
        }
    }

    private void assertRightAllAlong(Node... running) {
        assertRight(running);
        Stream.of(running).forEach(node -> assertThat(node.doubts()).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(longs = {-5 * HOUR_MS, -40_000, -4_000, -700, 700, 40_000, 5 * HOUR_MS})
    void oneRegionsClockNeverMatters(long errorMs) {
        east.wallErrorMs = errorMs;
        startAll();
        assertRightAllAlong(east, central, west);
        east.wallErrorMs = -errorMs;
        run(HOUR_MS);
        assertRightAllAlong(east, central, west);

        west.up = false;
        run(HOUR_MS);
        east.start();
        run(1_000);
        assertRightAllAlong(east, central);
        central.start();
        run(1_000);
        assertRightAllAlong(east, central);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void allClocksMayBeWrongForAWhile(long errorMs) {
        startAll();
        nodes.forEach(node -> node.wallErrorMs = errorMs);
        run(30_000);
        assertThat(Math.abs(east.errorMs())).isLessThanOrEqualTo(2 * ERROR_MS);
        assertThat(east.doubts()).singleElement().matches(doubt -> !doubt.hasUntilMs());
        nodes.forEach(node -> node.wallErrorMs = 0);
        run(1_000);
        assertRightAllAlong(east, central, west);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void followsClocksThatWereAllPutRightAndKeepsTheDoubt(long errorMs) {
        nodes.forEach(node -> node.wallErrorMs = errorMs);
        startAll();
        nodes.forEach(node -> node.wallErrorMs = 0);
        run(Timekeeping.PATIENCE_MS + 2 * HOUR_MS + 10_000);
        assertRight(east, central, west);
        assertThat(east.doubts()).singleElement().matches(ClockDoubt::hasUntilMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {-40_000, HOUR_MS})
    void oneMachineThatStaysUpKeepsTheTimeThroughARestartWithWrongClocks(long errorMs) {
        startAll();
        nodes.forEach(node -> node.up = false);
        run(60_000);
        nodes.forEach(node -> node.wallErrorMs = errorMs);
        east.start();
        central.start();
        west.restartProcess();
        run(60_000);
        central.start();
        run(60_000);
        for (Node node : nodes) {
            assertThat(Math.abs(node.errorMs())).isLessThanOrEqualTo(3 * ERROR_MS);
            assertThat(node.keeping.report().getConfirmed()).isFalse();
        }
        nodes.forEach(node -> node.wallErrorMs = 0);
        run(2_000);
        assertRight(east, central, west);
    }

    @ParameterizedTest
    @ValueSource(longs = {-40_000, 40_000})
    void aCorrectionPutsAllTimesInDoubtSinceTheLogTookItsTimeFromTheClocks(long errorMs) {
        startAll();
        long stoppedMs = EPOCH_MS + nowMs;
        nodes.forEach(node -> node.up = false);
        run(60_000);
        nodes.forEach(node -> node.wallErrorMs = errorMs);
        startAll();
        run(HOUR_MS);
        nodes.forEach(Node::restartProcess);
        run(1_000);
        nodes.forEach(node -> node.wallErrorMs = 0);
        run(2 * Timekeeping.PATIENCE_MS);
        assertRight(east, central, west);
        assertThat(east.doubts())
                .singleElement()
                .satisfies(doubt -> assertThat(doubt.getFromMs()).isBetween(stoppedMs - 1_000, stoppedMs + 1_000));
    }

    @Test
    void aMachineThatWasFrozenDoesNotTakeTheTimeBack() {
        startAll();
        west.up = false;
        west.frozenMs = HOUR_MS;
        ClockReport frozen = west.report();
        run(HOUR_MS);
        nodes.forEach(node -> node.up = false);
        east.start();
        central.start();
        west.start(frozen.toBuilder().setKeptMs(EPOCH_MS + nowMs - HOUR_MS).build());
        run(1_000);
        assertThat(nodes).allSatisfy(node -> assertThat(node.errorMs()).isGreaterThan(-2_000));
    }

    @Test
    void aServerThatStaysUpKeepsTheTimeThroughARestartOfAllTheLogsMachines() {
        startAll();
        keptByServers = List.of(new ClockReading(EPOCH_MS, ERROR_MS));
        nodes.forEach(node -> node.up = false);
        run(HOUR_MS);
        startAll();
        assertRightAllAlong(east, central, west);

        nodes.forEach(node -> node.wallErrorMs = HOUR_MS);
        startAll();
        for (Node node : nodes) {
            assertThat(Math.abs(node.errorMs())).isLessThanOrEqualTo(3 * ERROR_MS);
            assertThat(node.keeping.report().getConfirmed()).isFalse();
        }
    }

    @Test
    void anOutageThatNothingMeasuredIsReportedByEveryNodeFromItsFirstAnswer() {
        startAll();
        nodes.forEach(Node::restartProcess);
        run(1_000);
        assertThat(nodes).allMatch(node -> node.report().getUnmeasuredUntilMs() == 0);

        nodes.forEach(node -> node.wallErrorMs = HOUR_MS);
        long wrongMs = EPOCH_MS + nowMs + HOUR_MS;
        west.up = false;
        east.start();
        central.start();
        run(60_000);
        nodes.stream().filter(node -> node.up).forEach(Node::restartProcess);
        run(1_000);
        west.start();
        run(ROUND_MS);
        for (Node node : nodes) {
            assertThat(node.keeping.time()).isPresent();
            assertThat(node.report().getUnmeasuredUntilMs()).isBetween(wrongMs, wrongMs + 1_000);
        }
    }

    @Test
    void anOutageThatAServerMeasuredIsNotReported() {
        startAll();
        keptByServers = List.of(new ClockReading(EPOCH_MS, ERROR_MS));
        nodes.forEach(node -> node.up = false);
        run(HOUR_MS);
        startAll();
        assertThat(nodes).allMatch(node -> node.report().getUnmeasuredUntilMs() == 0);
    }

    @ParameterizedTest
    @CsvSource({"20000, true", "20000, false", "3600000, true", "3600000, false"})
    void clocksThatArePutForwardEndNoIdsWindowEarly(long errorMs, boolean busy, @TempDir Path dir) throws IOException {
        try (StampedStream stream = new StampedStream(dir)) {
            startAll();
            west.up = false;
            nodes.forEach(node -> node.wallErrorMs = errorMs);
            run(Timekeeping.PATIENCE_MS - 8_000);
            long first = east.append(stream);
            run(16_000);
            assertThat(east.errorMs()).isGreaterThan(errorMs - 1_000);
            if (busy) {
                east.append(stream);
            }

            run(Limits.ID_WINDOW_MS - 22_000);
            east.restartProcess();
            west.start();
            run(1_000);
            for (Node node : List.of(west, central, east)) {
                node.append(stream);
                assertThat(stream.ageMs(first)).isLessThan(Limits.ID_WINDOW_MS);
            }
            run(20_000);
            west.append(stream);
            assertThat(stream.ageMs(first)).isGreaterThan(Limits.ID_WINDOW_MS);
        }
    }

    @ParameterizedTest
    @CsvSource({"3600000, 60000", "300000, 60000", "0, 3600000"})
    void norDoesAnOutageThatNothingMeasured(long errorMs, long outageMs, @TempDir Path dir) throws IOException {
        try (StampedStream stream = new StampedStream(dir)) {
            startAll();
            long first = east.append(stream);
            run(60_000);
            nodes.forEach(node -> node.up = false);
            run(outageMs);
            nodes.forEach(node -> node.wallErrorMs = errorMs);
            east.start();
            central.start();
            run(60_000);
            west.start();
            run(ROUND_MS);
            for (Node node : List.of(west, central, east)) {
                node.append(stream);
                assertThat(stream.ageMs(first)).isCloseTo(120_000, within(1_000L));
            }
            run(Limits.ID_WINDOW_MS - 110_000);
            west.append(stream);
            assertThat(stream.ageMs(first)).isGreaterThan(Limits.ID_WINDOW_MS);
        }
    }

    @Test
    void norDoesASecondStep(@TempDir Path dir) throws IOException {
        try (StampedStream stream = new StampedStream(dir)) {
            startAll();
            nodes.forEach(node -> node.wallErrorMs = HOUR_MS);
            run(Timekeeping.PATIENCE_MS - 8_000);
            long first = east.append(stream);
            run(16_000);
            nodes.forEach(node -> node.wallErrorMs = 2 * HOUR_MS);
            run(Timekeeping.PATIENCE_MS + 8_000);
            assertThat(east.errorMs()).isGreaterThan(2 * HOUR_MS - 1_000);
            east.append(stream);
            assertThat(stream.ageMs(first)).isCloseTo(Timekeeping.PATIENCE_MS + 24_000, within(1_000L));
        }
    }

    @Test
    void norDoesAMachineThatLeadsAsItWakes(@TempDir Path dir) throws IOException {
        try (StampedStream stream = new StampedStream(dir)) {
            startAll();
            long old = east.append(stream);
            run(60_000);
            east.up = false;
            run(HOUR_MS);
            west.append(stream);
            // An age never falls again, as LogClockTest shows.
            assertThat(stream.ageMs(old)).isGreaterThan(Limits.ID_WINDOW_MS);
            east.frozenMs = HOUR_MS;
            east.up = true;
            long first = east.append(stream);
            run(ROUND_MS + 1_000);
            west.append(stream);
            assertThat(stream.ageMs(first)).isLessThan(2_000);
        }
    }

    @Test
    void anOutageThatAMachineMeasuredAgesIds(@TempDir Path dir) throws IOException {
        try (StampedStream stream = new StampedStream(dir)) {
            startAll();
            long first = east.append(stream);
            nodes.forEach(node -> node.up = false);
            run(HOUR_MS);
            east.start();
            central.start();
            west.restartProcess();
            run(1_000);
            east.append(stream);
            assertThat(stream.ageMs(first)).isGreaterThan(HOUR_MS);
        }
    }

    @Test
    void waitsForASecondRegion() {
        east.start();
        run(HOUR_MS);
        assertThat(east.keeping.time()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void twoRegionsThatDisagreeGoOnInDoubtUntilTheThirdReturns(long errorMs) {
        east.wallErrorMs = errorMs;
        startAll();
        nodes.forEach(node -> node.up = false);
        run(60_000);
        east.start();
        central.start();
        run(Timekeeping.START_PATIENCE_MS + 1_000);
        assertThat(Math.abs(east.errorMs())).isLessThanOrEqualTo(2 * ERROR_MS);
        assertThat(east.doubts()).singleElement().matches(doubt -> !doubt.hasUntilMs());
        west.start();
        run(1_000);
        assertRightAllAlong(east, central, west);
    }

    @Test
    void aWrongGuessStaysInDoubtOnEveryNodeAndThroughRestarts() {
        east.wallErrorMs = -40_000;
        startAll();
        nodes.forEach(node -> node.up = false);
        run(60_000);
        east.start();
        central.start();
        run(Timekeeping.START_PATIENCE_MS + 60_000);
        long wrongUntilMs = EPOCH_MS + nowMs;
        west.start();
        run(2_000);
        startAll();
        assertRight(east, central, west);
        for (Node node : nodes) {
            assertThat(node.doubts()).singleElement().satisfies(doubt -> {
                assertThat(doubt.getFromMs()).isLessThan(EPOCH_MS + 2_000);
                assertThat(doubt.getUntilMs()).isBetween(wrongUntilMs, wrongUntilMs + 2_000);
            });
        }
    }

    @Test
    void aMachineThatWasSuspendedCatchesUpAtOnce() {
        startAll();
        east.up = false;
        run(60_000);
        east.frozenMs = 60_000;
        east.up = true;
        run(1_000);
        assertRight(east, central, west);
    }

    @Test
    void aRollingUpgradeLeavesNoDoubt() {
        central.released = true;
        west.released = true;
        east.start();
        run(60_000);
        assertThat(east.errorMs()).isZero();
        central.released = false;
        central.start();
        run(1_000);
        assertRightAllAlong(east, central);
    }
}
