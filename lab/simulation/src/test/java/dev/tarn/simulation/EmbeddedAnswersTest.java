package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.Row;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What an embedded reader tells its application, beside the answers to its gets. */
class EmbeddedAnswersTest {
    private static final List<Long> KEYS =
            LongStream.range(0, Rows.KEYS).boxed().toList();

    /** W811. */
    @Test
    void itHoldsItsKeysThroughoutAGrowth() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            SimApplication application = ready(quiet);
            var _ = quiet.admin().grow(Rows.DATASET, 4, Duration.ofMinutes(1));
            for (int step = 0; step < 1_000; step++) {
                quiet.runFor(10);
                assertThat(KEYS).allMatch(key -> application.reader().holds(Keys.bytes(key)));
            }
        });
    }

    /** W814. */
    @Test
    void aListenerThatBlocksThroughAGrowthIsToldOnlyWholeRows() {
        Quiet.play(Shape.of(3, 2), DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            Queue<Runnable> calls = new ArrayDeque<>();
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0, 1));
            application.listenerThread = calls::add;
            application.start();
            List<Long> told = new ArrayList<>();
            application.reader().listen(new ChangeListener() {
                @Override
                public void onSwap(long version) {}

                @Override
                public void onChanges(List<Row> rows) {
                    if (told.isEmpty()) {
                        quiet.await(quiet.admin().grow(Rows.DATASET, 16, Duration.ofMinutes(1)));
                        quiet.runFor(30_000);
                    }
                    rows.forEach(
                            row -> told.add(Rows.decode(0, row.valueBytes()).whole()));
                }
            });
            runListeners(quiet, calls);
            quiet.await(quiet.client
                            .tarn()
                            .records(Rows.DATASET)
                            .writeAsync(
                                    KEYS.stream()
                                            .map(key -> Rows.write(key, Change.SET_X, 2))
                                            .toList(),
                                    null))
                    .requireSaved();
            quiet.runFor(2_000);
            runListeners(quiet, calls);
            assertThat(told).containsOnly(1L);
        });
    }

    @Test
    void aNewListenerIsToldWhenACheckpointsValuesExpire() {
        Quiet.play(DatasetSpec.newBuilder().setTtlMs(60_000).setCheckpointMs(4_000), quiet -> {
            KEYS.forEach(key -> quiet.put(key, 1));
            // The checkpoint goes by that clock, but nothing expires by it.
            quiet.world.log.setClockSkewMs(70_000);
            quiet.runFor(15_000);
            quiet.world.log.setClockSkewMs(0);
            SimApplication application = ready(quiet);
            assertThat(quiet.dataset().getPushesList()).anyMatch(Push::hasCheckpointOf);
            assertThat(quiet.read(0, ReadOptions.DEFAULT)).isOne();

            quiet.runFor(60_000);
            assertThat(quiet.read(0, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
            assertThat(application.behind()).isEmpty();
        });
    }

    private static void runListeners(Quiet quiet, Queue<Runnable> calls) {
        for (int step = 0; step < 50; step++) {
            quiet.runFor(100);
            for (int due = calls.size(); due > 0; due--) {
                calls.remove().run();
            }
        }
    }

    private static SimApplication ready(Quiet quiet) {
        SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
        application.start();
        quiet.world.scheduler.await(5_000, application::behind);
        return application;
    }
}
