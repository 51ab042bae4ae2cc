package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.ChangedRow;
import dev.tarn.client.Changes;
import dev.tarn.client.Session;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.traffic.FreshCut;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer must lose the rows of an erased prefix, also once the layers that had their keys have left them out. */
class ErasedChangesTest {
    private static final String NAME = "edges";
    private static final String SCHEMA = """
            {"type": "record", "name": "Edge", "fields": [
              {"name": "member", "type": "int"}, {"name": "id", "type": "int"}, {"name": "n", "type": "int"}]}""";

    /** The consumer's rows, each as its member. */
    private final Map<String, Integer> members = new HashMap<>();

    private Quiet quiet;
    private String token;
    private int resets;

    /** W1840. */
    @Test
    void compactionHasLeftOnlyARepeatOfTheErasure() {
        play(DatasetSpec.newBuilder().setRetireMs(1_000), () -> {
            load(PushOptions.DEFAULT, 2, 3);
            catchUp();
            erase(0, 1);
            quiet.await(quiet.admin().grow(NAME, 2, Duration.ofMinutes(1)));
            runUntil(() -> Partitions.count(dataset()) == 2 && hasPush(push -> push.getStoredAs() != 0));
            for (int repeat = 0; repeat < 100; repeat++) {
                erase(0, 1);
            }
            quiet.runFor(20_000);

            assertThat(catchUp().values()).containsExactly(1, 1, 1);
        });
    }

    /** W1841. The patch is served again here, which hides its past from the client as an old control state does. */
    @Test
    void aPatchIsRewrittenBeforeAllItsKeysAreTold() {
        play(DatasetSpec.newBuilder().setPurgeMs(60_000), () -> {
            load(PushOptions.DEFAULT.asPatch(), 30, 30);
            catchUp();
            quiet.await(quiet.admin().rollBack(NAME, 0));
            erase(0, 29);
            runUntil(() -> hasPush(push -> push.getRewrites() != 0 && push.getCarriesErasures()));
            quiet.world.controllers.forEach(controller -> controller.process().pause());
            IntStream.range(0, 8).forEach(_ -> step());
            quiet.world.controllers.forEach(controller -> controller.process().resume());
            assertThat(resets).as("resets before the rewrite is served").isOne();
            runUntil(() -> hasPush(push -> push.getStoredAs() != 0));
            quiet.await(quiet.admin().rollBack(NAME, 1));

            assertThat(catchUp().values()).containsOnly(29).hasSize(30);
        });
    }

    /** W1842. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefixesAreErasedWhileTheirPushIsRewritten(boolean hasLedger) {
        play(DatasetSpec.newBuilder().setRetireMs(1_000), () -> {
            load(PushOptions.DEFAULT, 40, 50);
            if (hasLedger) {
                erase(38, 39);
            }
            catchUp();
            quiet.servers().forEach(server -> server.process().setSlowestJobMs(100));
            var growth = quiet.admin().grow(NAME, 2, Duration.ofMinutes(5));
            runUntil(() -> hasPush(push -> push.getRewrites() != 0 && push.getCarriesErasures()));
            // A replica that lags says no more either, so the lag must show that the consumer has passed the rewrite's
            // position.
            long carriedMs = quiet.world.scheduler.nowMs();
            runUntil(() -> step().lagMs() <= quiet.world.scheduler.nowMs() - carriedMs);
            assertThat(Rewrites.running(dataset())).isPresent();
            // Member 38 again, whose entry in the stream then lies past the rewrite's position.
            erase(0, 39);
            runUntil(() -> growth.isDone() && hasPush(push -> push.getStoredAs() != 0));

            assertThat(catchUp().values()).containsOnly(39).hasSize(50);
            assertThat(resets).isOne();
            assertThat(Rewrites.layers(dataset()))
                    .singleElement()
                    .extracting(push ->
                            States.keys(Rewrites.storage(dataset(), push).getManifest()))
                    .as("the rows that the rewrite has kept")
                    .isEqualTo(hasLedger ? 1_950L : 2_000L);
        });
    }

    @Test
    void aConsumerThatKeepsUpIsNotResetByErasuresOrRewrites() {
        play(DatasetSpec.newBuilder().setPurgeMs(60_000), () -> {
            load(PushOptions.DEFAULT, 3, 3);
            load(PushOptions.DEFAULT.asPatch(), 3, 5);
            catchUp();
            erase(0, 1);
            runUntil(() -> !step().more() && hasPush(push -> push.getPatch() && push.getStoredAs() != 0));
            erase(1, 2);

            assertThat(catchUp().values()).containsOnly(2).hasSize(5);
            assertThat(resets).isOne();
            token = null;
            assertThat(catchUp()).as("a snapshot of the rewritten layers").hasSize(5);
        });
    }

    /** H1945. A rewrite copies the ledger into the stream, as a checkpoint does. */
    @Test
    void aCopyOfAnErasureThatWasToldResetsNobody() {
        play(DatasetSpec.newBuilder().setPurgeMs(60_000), () -> {
            load(PushOptions.DEFAULT, 3, 3);
            catchUp();
            erase(0, 1);
            catchUp();
            assertThat(hasPush(push -> push.getRewrites() != 0)).isFalse();

            runUntil(() -> hasPush(push -> push.getStoredAs() != 0));

            assertThat(catchUp().values()).containsOnly(1, 2).hasSize(6);
            assertThat(resets).isOne();
        });
    }

    private void play(DatasetSpec.Builder spec, Runnable script) {
        Quiet.play(world -> {
            quiet = world;
            spec.mergeFrom(UserKeys.PLACED.spec().setName(NAME).setPartitions(1).build());
            quiet.await(quiet.admin().createDataset(spec.build(), SCHEMA));
            script.run();
        });
    }

    private Dataset dataset() {
        return States.requireDataset(quiet.admin().state(), NAME, 0);
    }

    private boolean hasPush(Predicate<Push> kind) {
        return dataset().getPushesList().stream().anyMatch(kind);
    }

    private void runUntil(BooleanSupplier holds) {
        for (long endMs = quiet.world.scheduler.nowMs() + 300_000; !holds.getAsBoolean(); quiet.runFor(5)) {
            assertThat(quiet.world.scheduler.nowMs()).isLessThan(endMs);
        }
    }

    private void erase(int fromMember, int toMember) {
        List<Integer> prefixes = IntStream.range(fromMember, toMember).boxed().toList();
        quiet.await(quiet.admin().erasures(NAME).erasePrefixes(prefixes, new Session()));
    }

    private void load(PushOptions options, int memberCount, int rowsEach) {
        var cut = quiet.await(FreshCut.take(quiet.client.tarn(), NAME));
        PushJob job = quiet.await(PushJob.begin(quiet.client.tarn(), NAME, cut, 0, options));
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(Map.of("n", 1));
        List<TaskResult> tasks = new ArrayList<>();
        // A block each, so that a rewrite takes many steps.
        for (int member = 0; member < memberCount; member++) {
            TaskWriter writer = job.newTask(1 << 20);
            for (int id = 0; id < rowsEach; id++) {
                quiet.await(writer.putAsync((member + "," + id).getBytes(StandardCharsets.UTF_8), value));
            }
            tasks.add(quiet.await(writer.finish()));
        }
        quiet.await(job.seal(tasks));
        quiet.await(job.awaitDone());
    }

    private Changes step() {
        Changes changes = quiet.await(quiet.client.tarn().changesAsync(NAME, ChangeOptions.after(token)));
        if (changes.reset()) {
            resets++;
            members.clear();
        }
        for (ChangedRow row : changes.rows()) {
            members.compute(
                    row.id(), (_, _) -> row.isGone() ? null : row.key().get(0).asInt());
        }
        token = changes.next();
        return changes;
    }

    private Map<String, Integer> catchUp() {
        quiet.runFor(2_000);
        runUntil(() -> !step().more());
        return members;
    }
}
