package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.verify.traffic.FreshCut;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GrowthTest {
    private static final List<Long> KEYS =
            LongStream.range(0, Rows.KEYS).boxed().toList();

    private static DatasetSpec.Builder spec(long overlapMs) {
        return DatasetSpec.newBuilder().setRetireMs(overlapMs);
    }

    @Test
    void sessionsCutsAndRollbacksOutlastIt() {
        Quiet.play(spec(0), quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.push(quiet.cut(), 2);
            Cut cut = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET));
            Session session = new Session();
            quiet.tryPut(3, 30, session).requireSaved();
            assertThatThrownBy(() -> grow(quiet, 3)).hasStackTraceContaining("can only double");
            grow(quiet, 4);

            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(read(quiet, session)).containsExactly(1L, 1L, 1L, 30L, 1L, 1L, 1L, 1L);
            quiet.push(AsOf.cut(cut), 5);
            assertThat(read(quiet, session)).containsExactly(5L, 5L, 5L, 30L, 5L, 5L, 5L, 5L);
        });
    }

    @Test
    void eachRowEndsUpInOnePartitionAlsoInAnEmbeddedReader() {
        Quiet.play(spec(5_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
            application.start();
            quiet.world.scheduler.await(5_000, application::behind);
            grow(quiet, 4);
            int failedScans = 0;
            for (int step = 0; step < 40; step++) {
                quiet.put(step % Rows.KEYS, 10 + step);
                List<Long> scanned;
                try {
                    scanned = scan(quiet, application);
                } catch (TarnException e) {
                    // The manual lets a scan fail if its base is replaced under it. The next one must be whole.
                    assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
                    assertThat(e).hasMessageEndingWith("is closed");
                    assertThat(++failedScans)
                            .as("the scans that one rewrite has ended")
                            .isOne();
                    scanned = scan(quiet, application);
                }
                assertThat(scanned).containsExactlyInAnyOrderElementsOf(KEYS);
                quiet.runFor(500);
            }
            quiet.world.scheduler.await(5_000, application::behind);
            assertThat(application.status().forwardedReads()).isZero();
            assertThat(quiet.dataset().getSpec().getDoublings()).isEqualTo(2);
            assertThat(Rewrites.unsplit(quiet.dataset())).isEmpty();
            assertThat(States.storedPushes(quiet.dataset()))
                    .map(push -> States.keys(push.getManifest()))
                    .containsExactly((long) Rows.KEYS);
        });
    }

    private static List<Long> scan(Quiet quiet, SimApplication application) {
        List<Long> keys = new ArrayList<>();
        application.reader().scan(row -> keys.add(row.key().asLong()), quiet::await);
        return keys;
    }

    @Test
    void aScanOfAPartitionFromBeforeItGivesNoPartOfItsRows() {
        Quiet.play(spec(1_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            Dataset before = quiet.dataset();
            grow(quiet, 4);
            quiet.runFor(10_000);

            assertThatThrownBy(() -> quiet.await(quiet.admin().scan(before, 0).carryDeletesTo(1, "east", 0)))
                    .hasStackTraceContaining("has grown");
        });
    }

    @Test
    void itEndsThoughACheckpointCoversAPatch() {
        Quiet.play(spec(0).setCheckpointMs(2_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            PushJob patch =
                    quiet.await(FreshCut.begin(quiet.client.tarn(), Rows.DATASET, PushOptions.DEFAULT.asPatch()));
            quiet.await(patch.commit(quiet.write(patch, 2).tasks()));
            quiet.put(0, 3);
            quiet.runFor(10_000);

            grow(quiet, 2);
            assertThat(read(quiet, new Session())).containsExactly(3L, 2L, 2L, 2L, 2L, 2L, 2L, 2L);
        });
    }

    @Test
    void aPushIsSplitBeneathACheckpoint() {
        Quiet.play(spec(1_000).setCheckpointMs(2_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.put(0, 2);
            quiet.runFor(10_000);
            grow(quiet, 2);
            quiet.runFor(20_000);
            assertThat(Rewrites.unsplit(quiet.dataset())).isEmpty();
        });
    }

    @Test
    void anotherCanFollowOnceThePushIsSplit() {
        Quiet.play(spec(1_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            grow(quiet, 2);
            quiet.runFor(30_000);
            assertThat(Rewrites.unsplit(quiet.dataset())).isEmpty();

            grow(quiet, 4);
            assertThat(read(quiet, new Session())).containsOnly(1L);
        });
    }

    @Test
    void replicasStillMoveOnceThePushIsSplit() {
        Quiet.play(Shape.of(4, 1), spec(1_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            grow(quiet, 2);
            quiet.runFor(30_000);
            SimServer leaving = quiet.world.line("east", 0).getFirst();

            quiet.await(quiet.admin().setServerDrained(leaving.config.name(), true));
            quiet.runFor(60_000);
            assertThat(quiet.world.line("east", 0)).hasSize(3).doesNotContain(leaving);
        });
    }

    @Test
    void aServerThatHasNotHeardOfItTakesNoFeedThatLacksItsKeys() {
        Quiet.play(spec(1_000), quiet -> {
            quiet.put(0, 1);
            SimServer deaf = quiet.world.line("east", 0).getLast();
            quiet.runFor(2_000);
            quiet.world.network.deafToControlState.add(deaf.machine().name());
            grow(quiet, 4);
            quiet.runFor(5_000);
            assertThat(quiet.dataset().hasGrowth()).isFalse();
            KEYS.forEach(key -> quiet.put(key, 7));
            quiet.runFor(5_000);
            assertThat(KEYS).map(key -> quiet.ask(deaf, key).stamp()).containsOnly(7L);
        });
    }

    @Test
    void aSmallerOneCanFollowOneThatWasCalledOff() {
        Quiet.play(spec(1_000), quiet -> {
            List<SimServer> away = beginInEastAlone(quiet, 8);
            grow(quiet, 1);
            away.forEach(SimNode::start);
            grow(quiet, 2);
            quiet.runFor(5_000);
            assertThat(KEYS)
                    .map(key -> quiet.ask(quiet.world.line("east", 1).getFirst(), key)
                            .stamp())
                    .doesNotContain(Quiet.REFUSED);
        });
    }

    @Test
    void anEmbeddedReaderServesOnUntilItHasLoadedARewrite() {
        Quiet.play(spec(5_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
            application.start();
            grow(quiet, 2);
            quiet.runFor(3_000);
            quiet.world.network.deafToBases.add(application.machine().name());
            quiet.runFor(20_000);
            assertThat(Rewrites.unsplit(quiet.dataset())).isEmpty();
            assertThat(application.behind()).isEmpty();
        });
    }

    /** S825. */
    @Test
    void oneThatIsCalledOffLeavesNoFiles() {
        Quiet.play(spec(1_000), quiet -> {
            beginInEastAlone(quiet, 2);
            Path dir = quiet.world.line("east", 1).getFirst().disk.dir();
            assertThat(dir).isDirectoryRecursivelyContaining("glob:**/replicas/*-1");
            grow(quiet, 1);
            quiet.runFor(5_000);
            assertThat(dir.resolve("replicas")).isDirectoryNotContaining("glob:**-1");
        });
    }

    /** H827. */
    @Test
    void aServerMayMissTheChangeToASmallerOne() {
        Quiet.play(spec(1_000), quiet -> {
            List<SimServer> away = beginInEastAlone(quiet, 8);
            quiet.world.servers("east").forEach(SimNode::crash);
            grow(quiet, 1);
            away.forEach(SimNode::start);
            grow(quiet, 2);
            quiet.runFor(20_000);
            assertThat(quiet.dataset().hasGrowth()).isFalse();

            quiet.world.servers("east").forEach(SimNode::start);
            quiet.runFor(10_000);
            assertThat(KEYS)
                    .map(key -> quiet.ask(quiet.world.servers("east").getFirst(), key)
                            .stamp())
                    .doesNotContain(Quiet.REFUSED);
        });
    }

    /** Returns the other regions' servers, which are down so that the growth can't end. */
    private static List<SimServer> beginInEastAlone(Quiet quiet, int partitions) {
        quiet.put(0, 1);
        List<SimServer> away = quiet.world.servers.stream()
                .filter(server -> !server.config.region().equals("east"))
                .toList();
        away.forEach(SimNode::crash);
        var _ = quiet.admin().grow(Rows.DATASET, partitions, Duration.ofMinutes(1));
        quiet.runFor(3_000);
        return away;
    }

    /** A partition's store keeps the keys that it has given up until a trim. A push's check needs only that the count is never too low. */
    @Test
    void eachDoublingCountsHalfOfTheStreamedKeysOnceMore() {
        Quiet.play(spec(1_000), quiet -> {
            LongStream.range(0, 200).forEach(key -> quiet.put(key, 1));
            for (int doublings = 0; doublings <= 2; doublings++) {
                if (doublings > 0) {
                    grow(quiet, 1 << doublings);
                }
                quiet.runFor(60_000);
                long counted = quiet.await(quiet.admin().streamedKeys(List.of(quiet.dataset())))
                        .of(quiet.dataset());
                assertThat(counted).isBetween(200L, 200L + 120L * doublings);
            }
        });
    }

    private static void grow(Quiet quiet, int partitions) {
        quiet.await(quiet.admin().grow(Rows.DATASET, partitions, Duration.ofMinutes(1)));
    }

    private static List<Long> read(Quiet quiet, Session session) {
        return KEYS.stream()
                .map(key -> quiet.read(key, ReadOptions.in(Session.fromToken(session.token()))))
                .toList();
    }
}
