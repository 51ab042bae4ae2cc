package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.get.GetQueue;
import dev.tarn.protocol.get.Line;
import dev.tarn.protocol.get.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One thread's queue on the estimates of {@link Turns}, in simulated time. A get takes 0.1 ms and a refusal half of that, and
 * clients hear of a cutoff 40 ms late.
 */
class GetQueueTest implements GetQueue.Worker<GetQueueTest.Get> {
    private static final long MS = 1_000_000;
    private static final long GET_NANOS = 100_000;
    private static final long MANY_PREFIXES = -1;

    private final GetQueue<Get> queue = new GetQueue<>(this);
    private final Turns turns = new Turns();
    private final Random random = new Random(1);
    private final List<Source> sources = new ArrayList<>();
    private long nowNanos;
    private boolean inTurn;

    final class Source {
        final TreeMap<Long, Integer> cutoffs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
        final long dataset;
        final long prefix;
        double load;
        boolean ranks = true;
        long costNanos = GET_NANOS;
        long nextNanos = nowNanos;
        long offered;
        long answered;
        long longestNanos;
        long refused;
        long pauseNanos;
        boolean toldOfDataset;
        boolean toldOfPrefix;

        Source(long dataset, long prefix, double load) {
            this.dataset = dataset;
            this.prefix = prefix;
            this.load = load;
            sources.add(this);
        }

        void hear(int cutoff, boolean ofPrefix) {
            cutoffs.put(nowNanos, cutoff);
            toldOfPrefix |= ofPrefix;
            toldOfDataset |= cutoff > 0 && !ofPrefix;
        }
    }

    static final class Get extends Line.Get {
        final Source source;
        final long sentNanos;
        final int priority;

        private Get(Source source, int priority) {
            super(10, priority, source.ranks ? 100 : 10_000);
            this.source = source;
            this.priority = priority;
            sentNanos = source.nextNanos;
        }
    }

    @Override
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public void answer(Get get, long waitedNanos, int cutoff, boolean ofPrefix) {
        nowNanos += get.source.costNanos + get.source.pauseNanos;
        get.source.pauseNanos = 0;
        get.source.answered++;
        get.source.longestNanos = Math.max(get.source.longestNanos, nowNanos - get.sentNanos);
        get.source.hear(cutoff, ofPrefix);
    }

    @Override
    public void refuse(Get get, int cutoff, boolean ofPrefix) {
        nowNanos += GET_NANOS / 2;
        get.source.refused++;
        get.source.hear(cutoff, ofPrefix);
    }

    @Override
    public void flush() {}

    private Source next() {
        return sources.stream()
                .min(Comparator.comparingLong(one -> one.nextNanos))
                .orElseThrow();
    }

    private void run(long forMs) {
        for (long endNanos = nowNanos + forMs * MS; nowNanos < endNanos; endTurn()) {
            nowNanos = queue.isEmpty() ? Math.max(nowNanos, next().nextNanos) : nowNanos;
            long polledNanos = nowNanos;
            for (Source source = next(); source.nextNanos <= polledNanos; source = next()) {
                offer(source);
                source.nextNanos += (long) (random.nextExponential() * (double) source.costNanos / source.load);
            }
        }
    }

    private void endTurn() {
        if (inTurn || !queue.isEmpty()) {
            queue.work();
            turns.end(nowNanos);
        }
        inTurn = false;
    }

    private void beginTurn() {
        turns.onGet(task -> {}, nowNanos);
        inTurn = true;
    }

    private void offer(Source source) {
        source.offered++;
        Get get = new Get(source, source.ranks ? Priority.draw(random.nextInt()) : Priority.NONE);
        if (source.ranks
                && get.priority
                        < source.cutoffs.floorEntry(get.sentNanos - 40 * MS).getValue()) {
            return;
        }
        beginTurn();
        if (queue.takes(turns.waitedNanos(nowNanos), nowNanos)) {
            queue.add(
                    get, source.dataset, source.prefix == MANY_PREFIXES ? random.nextLong() : source.prefix, nowNanos);
        } else {
            answer(get, 0, 0, false);
        }
    }

    /** The estimate sees a hiccup within a turn, and takes one between two turns for a rest. */
    private void runWithHiccups(long hiccupMs, int times, boolean withinTurns) {
        for (int i = 0; i < times; i++) {
            if (withinTurns) {
                beginTurn();
            }
            nowNanos += hiccupMs * MS;
            if (withinTurns) {
                endTurn();
            }
            run(200 + random.nextInt(100));
        }
    }

    private void countAnew() {
        for (Source source : sources) {
            source.offered = 0;
            source.answered = 0;
            source.longestNanos = 0;
        }
    }

    private static void assertUndisturbed(Source quiet) {
        // A few may still be queued.
        assertThat(quiet.answered).isGreaterThan(quiet.offered - 10);
        assertThat(quiet.cutoffs.values()).containsOnly(0);
        assertThat(quiet.longestNanos).isLessThan(5 * MS);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "20, true", "40, true", "20, false", "40, false"})
    void hiccupsLeaveAnOverloadedServerBusy(long hiccupMs, boolean withinTurns) {
        Source loud = new Source(1, GetQueue.NO_PREFIX, 3);
        run(3000);
        countAnew();
        long startNanos = nowNanos;
        runWithHiccups(hiccupMs, 40, withinTurns);
        double busy = (double) loud.answered * GET_NANOS / (double) (nowNanos - startNanos - 40 * hiccupMs * MS);
        assertThat(busy).isGreaterThan(0.85);
    }

    @Test
    void aStandingQueueIsCutForClientsThatSendNoPriority() {
        Source loud = new Source(1, GetQueue.NO_PREFIX, 1.5);
        loud.ranks = false;
        run(10_000);
        countAnew();
        run(10_000);
        assertThat(loud.longestNanos / MS).as("the longest wait in ms").isLessThan(250);
        // Refusals leave time for 50,000.
        assertThat(loud.answered).isGreaterThan(40_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void hiccupsAtHalfTheCapacityCostNoRead(boolean withinTurns) {
        Source steady = new Source(1, GetQueue.NO_PREFIX, 0.55);
        runWithHiccups(40, 40, withinTurns);
        while (!queue.isEmpty()) {
            queue.work();
        }
        assertThat(steady.answered).isEqualTo(steady.offered);
    }

    @Test
    void whatPilesUpInOnePauseAfterAnotherIsNotTakenForASteepOverload() {
        Source steady = new Source(1, GetQueue.NO_PREFIX, 0.8);
        run(2000);
        nowNanos += 60 * MS;
        run(3);
        nowNanos += 30 * MS;
        run(1000);
        assertThat(steady.cutoffs.values()).allMatch(cutoff -> cutoff < Priority.HALVING / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void aQuietDatasetWaitsForNoOverloadFromItsFirstMoment(int times) {
        Source quiet = new Source(1, GetQueue.NO_PREFIX, 0.05);
        Source loud = new Source(2, GetQueue.NO_PREFIX, 0.5);
        run(1000);
        loud.load = times;
        countAnew();
        run(500);
        assertThat(loud.answered).as("gets answered in the first half second").isGreaterThan(3000);
        run(5000);
        assertUndisturbed(quiet);
    }

    @Test
    void theCutoffOfAColdStartEndsSoonAfterTheCold() {
        Source steady = new Source(1, GetQueue.NO_PREFIX, 15);
        steady.costNanos = 30 * GET_NANOS;
        run(150);
        assertThat(steady.cutoffs.lastEntry().getValue()).isGreaterThan(3 * Priority.HALVING);
        steady.costNanos = GET_NANOS;
        steady.load = 0.5;
        run(600);
        assertThat(steady.cutoffs.lastEntry().getValue()).isZero();
    }

    @Test
    void aPauseInAQuietDatasetsTurnIsNotChargedToIt() {
        Source quiet = new Source(1, GetQueue.NO_PREFIX, 0.05);
        var unused = new Source(2, GetQueue.NO_PREFIX, 3);
        run(3000);
        quiet.pauseNanos = 40 * MS;
        run(20);
        assertThat(quiet.pauseNanos).isZero();
        run(10);
        countAnew();
        run(200);
        assertUndisturbed(quiet);
    }

    @Test
    void aStarvedThreadWithFewGetsRefusesNone() {
        Source few = new Source(1, GetQueue.NO_PREFIX, 0.6);
        few.costNanos = 100 * MS;
        few.ranks = false;
        run(20_000);
        assertThat(few.cutoffs.values()).containsOnly(0);
        assertThat(few.refused).isZero();
    }

    /** The thread never rests: each time that it has answered all, so many more are waiting. */
    @ParameterizedTest
    @ValueSource(ints = {5, 15})
    void norDoesOneThatIsAlwaysFull(int gets) {
        Source few = new Source(1, GetQueue.NO_PREFIX, 1);
        few.costNanos = 100 * MS;
        few.ranks = false;
        for (int round = 0; round < 40; round++) {
            for (int i = 0; i < gets; i++) {
                offer(few);
            }
            do {
                endTurn();
            } while (!queue.isEmpty());
        }
        assertThat(few.cutoffs.values()).containsOnly(0);
        assertThat(few.answered).isEqualTo(40L * gets);
    }

    @Test
    void aPrefixThatIsAloneGetsTheWholeThreadAndItsBurstIsAnswered() {
        Source alone = new Source(1, 7, 3);
        alone.ranks = false;
        run(300);
        assertThat(alone.answered).isGreaterThan(2950);
        alone.load = 0.01;
        run(1000);
        assertThat(alone.refused).isZero();
        assertThat(alone.answered).isEqualTo(alone.offered);
    }

    @Test
    void aGeneralOverloadIsNotToldAsAPrefixs() {
        Source all = new Source(1, MANY_PREFIXES, 3);
        run(3000);
        assertThat(all.toldOfDataset).isTrue();
        assertThat(all.toldOfPrefix).isFalse();
    }

    @Test
    void loudDatasetsGetEqualTimeWhateverTheirGetsCost() {
        Source cheap = new Source(1, GetQueue.NO_PREFIX, 8);
        Source costly = new Source(2, GetQueue.NO_PREFIX, 2);
        costly.costNanos *= 5;
        run(5000);
        countAnew();
        run(5000);
        assertThat(cheap.answered).isBetween(22_500L, 27_500L);
        assertThat(costly.answered).isBetween(4500L, 5500L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void popularPrefixesGetWhatTheOthersLeaveAndHoldNoneUp(int count) {
        Source others = new Source(1, MANY_PREFIXES, 0.2);
        run(1000);
        List<Source> hot = new ArrayList<>();
        while (hot.size() < count) {
            hot.add(new Source(1, 7 + hot.size(), 3.0 / count));
        }
        run(3000);
        assertUndisturbed(others);
        countAnew();
        run(10_000);
        assertUndisturbed(others);
        assertThat(hot.stream().mapToLong(one -> one.answered).sum()).isGreaterThan(70_000);
        assertThat(hot).noneMatch(one -> one.toldOfDataset);

        hot.forEach(one -> one.load = 0.1);
        run(2000);
        assertThat(hot).allMatch(one -> one.cutoffs.lastEntry().getValue() == 0);
    }
}
