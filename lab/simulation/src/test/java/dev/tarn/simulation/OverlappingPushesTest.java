package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlappingPushesTest {
    private static final long KEY = 100;
    private static final long PUSHED_KEY = 1;

    @Test
    void aPushHasTheDeletesOfTheOneThatWasActivatedBeforeItsSeal() {
        playLatePut(false);
    }

    @Test
    void aPushHasTheDeletesOfOneThatIsActivatedAfterItsSeal() {
        playLatePut(true);
    }

    @Test
    void aPushLacksADeleteThatOneActivatedAfterItsSealHasEnded() {
        Quiet.play(ordered(), quiet -> {
            delete(quiet, PUSHED_KEY, 100);
            PushJob first = hold(quiet, 10);
            PushJob second = holdEmpty(quiet);
            activate(quiet, first);
            quiet.put(PUSHED_KEY, 50);
            activate(quiet, second);
            assertThat(quiet.read(PUSHED_KEY, ReadOptions.DEFAULT)).isEqualTo(50);
        });
    }

    /** Some servers are away while the push is sealed anew, and come back with the base and deltas of its first seal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPushHasTheDeletesOfTheVersionThatARollbackBringsBack(boolean serversAway) {
        Quiet.play(ordered(), quiet -> {
            activate(quiet, hold(quiet, 1));
            delete(quiet, PUSHED_KEY, 100);
            activate(quiet, hold(quiet, 10));
            delete(quiet, KEY, 100);
            PushJob last = holdEmpty(quiet);
            quiet.put(PUSHED_KEY, 50);
            quiet.runFor(5_000);
            List<SimServer> away = serversAway ? quiet.world.servers("west") : List.of();
            away.forEach(SimServer::crash);

            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            activate(quiet, last);
            away.forEach(SimServer::start);
            quiet.put(KEY, 50);
            quiet.runFor(20_000);
            for (long key : List.of(PUSHED_KEY, KEY)) {
                assertThat(quiet.world.servers.stream()
                                .map(server -> quiet.ask(server, key).stamp()))
                        .containsOnly(Quiet.ABSENT);
            }
        });
    }

    /** H152. A version from when the clock was ahead gives later pushes its as-of time, so only their cuts order them. */
    @Test
    void aPushWithALaterCutIsNotOvertaken() {
        Quiet.play(quiet -> {
            quiet.put(KEY, 1);
            quiet.world.log.setClockSkewMs(100_000);
            quiet.push(quiet.cut(), 1);
            quiet.world.log.setClockSkewMs(0);
            Cut earlier = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET));
            quiet.put(KEY, 2);
            PushJob later = hold(quiet, 3);

            quiet.push(AsOf.cut(earlier), 2);
            activate(quiet, later);
            assertThat(quiet.read(PUSHED_KEY, ReadOptions.DEFAULT)).isEqualTo(3);
        });
    }

    /** H152. The earlier cut has the later time. */
    @Test
    void norIsItIfTheClockWasAheadForTheOtherPush() {
        Quiet.play(quiet -> {
            quiet.put(KEY, 1);
            quiet.world.log.setClockSkewMs(100_000);
            PushJob earlier = hold(quiet, 2);
            quiet.world.log.setClockSkewMs(0);
            quiet.put(KEY, 2);
            Quiet.Written later = quiet.write(AsOf.cut(quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET))), 3);

            activate(quiet, earlier);
            long asOfMs = States.currentVersion(quiet.dataset()).getAsOfMs();
            quiet.await(later.job().commit(later.tasks()));
            assertThat(quiet.read(PUSHED_KEY, ReadOptions.DEFAULT)).isEqualTo(3);
            assertThat(States.currentVersion(quiet.dataset()).getAsOfMs()).isEqualTo(asOfMs);
        });
    }

    /** W2090. Between equal cuts the time decides, and then the order of the starts. */
    @Test
    void aCutKeepsItsTimeWhenTheClockStepsBackBetweenTwoOfItsPushes() {
        Quiet.play(quiet -> {
            quiet.put(KEY, 1);
            AsOf cut = quiet.cut();
            quiet.runFor(1_000);
            quiet.begin(cut);
            long asOfMs = quiet.dataset().getPushesList().getLast().getAsOfMs();
            quiet.world.log.setClockSkewMs(-20_000);
            quiet.begin(cut);

            assertThat(quiet.dataset().getPushesList().getLast().getAsOfMs()).isEqualTo(asOfMs);
        });
    }

    private static DatasetSpec.Builder ordered() {
        return DatasetSpec.newBuilder().setOrderBy("whole");
    }

    private static void delete(Quiet quiet, long key, long order) {
        quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(RecordWrite.delete(key, order))))
                .requireSaved();
    }

    private static PushJob holdEmpty(Quiet quiet) {
        PushJob job = quiet.begin(quiet.cut());
        quiet.await(job.commit(List.of(), PushJob.Option.HOLD, PushJob.Option.UNCHECKED));
        return job;
    }

    /** The delete is late for the served version, and counts in the first push. */
    private static void playLatePut(boolean overlapping) {
        Quiet.play(ordered(), quiet -> {
            quiet.put(KEY, 100);
            PushJob first = hold(quiet, 1_000);
            delete(quiet, KEY, 50);
            PushJob second = overlapping ? hold(quiet, 1_000) : null;
            activate(quiet, first);
            quiet.put(KEY, 20);
            quiet.runFor(5_000);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);

            activate(quiet, second == null ? hold(quiet, 1_000) : second);
            quiet.put(KEY, 20);
            quiet.runFor(5_000);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT))
                    .as("the key after the second push")
                    .isEqualTo(Quiet.ABSENT);
        });
    }

    private static PushJob hold(Quiet quiet, long stamp) {
        Quiet.Written push = quiet.write(quiet.cut(), stamp);
        quiet.await(push.job().seal(push.tasks(), PushJob.Option.HOLD));
        quiet.await(push.job().awaitDone());
        return push.job();
    }

    private static void activate(Quiet quiet, PushJob push) {
        quiet.await(quiet.admin().releasePush(Rows.DATASET, push.target().pushId()));
        quiet.await(push.awaitDone());
    }
}
