package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.ChangedRow;
import dev.tarn.client.Changes;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ChangeSizes;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a consumer of changes is spared, and snapshots that are too long for {@link RankingSchedulesTest}'s few keys. */
class ChangesTest {
    private static final int KEYS = 120;

    @Test
    void aPatchAndItsRollbackGiveOnlyItsKeysAndARepeatNothing() {
        Quiet.play(DatasetSpec.newBuilder().setKeep(4), quiet -> {
            load(quiet, PushOptions.DEFAULT, 0, KEYS, 1);
            SimApplication application = new SimApplication(quiet.world, "application", "east", List.of(0));
            application.start();
            Copy copy = new Copy(quiet).catchUp();

            load(quiet, PushOptions.DEFAULT, 0, KEYS, 1);
            assertThat(copy.catchUp().told).isEmpty();
            load(quiet, PushOptions.DEFAULT.asPatch(), 3, 5, 2);
            assertThat(copy.catchUp().told).containsExactlyInAnyOrder(3L, 4L);
            assertThat(application.behind()).isEmpty();
            quiet.await(
                    quiet.admin().versions(Rows.DATASET, Duration.ofMinutes(1)).rollBack(null, false));
            assertThat(copy.catchUp().told).containsExactlyInAnyOrder(3L, 4L);

            assertThat(copy.resets).isOne();
            assertThat(application.behind()).isEmpty();
            assertThat(application.swaps).isOne();
        });
    }

    /** W1770. */
    @Test
    void anAnswerThatWasAppliedButNotSavedIsUndoneByARollback() {
        for (PushOptions bad : List.of(PushOptions.DEFAULT.asPatch(), PushOptions.DEFAULT)) {
            Quiet.play(quiet -> {
                load(quiet, PushOptions.DEFAULT, 0, 8, 1);
                Copy copy = new Copy(quiet).catchUp();
                String saved = copy.token;
                load(quiet, bad, 3, 11, 2);
                copy.catchUp();
                quiet.await(quiet.admin()
                        .versions(Rows.DATASET, Duration.ofMinutes(1))
                        .rollBack(null, false));

                copy.token = saved;
                copy.catchUp();
            });
        }
    }

    /** W1771. While a call blocks, it may read the patch's rows. */
    @Test
    void aListenerIsToldOfAPatchThatCameAndWentDuringItsCall() {
        Quiet.play(quiet -> {
            load(quiet, PushOptions.DEFAULT, 0, 8, 1);
            Queue<Runnable> calls = new ArrayDeque<>();
            SimApplication application = new SimApplication(quiet.world, "application", "east", List.of(0));
            application.listenerThread = calls::add;
            application.start();
            quiet.runFor(3_000);
            load(quiet, PushOptions.DEFAULT.asPatch(), 3, 5, 2);
            quiet.runFor(2_000);
            application.whileInSwap = () -> {
                quiet.await(quiet.admin()
                        .versions(Rows.DATASET, Duration.ofMinutes(1))
                        .rollBack(null, false));
                quiet.runFor(2_000);
            };
            calls.remove().run();
            application.whileInSwap = () -> {};
            for (int turn = 0; turn < 30; turn++) {
                Optional.ofNullable(calls.poll()).ifPresent(Runnable::run);
                quiet.runFor(100);
            }

            assertThat(application.behind()).isEmpty();
        });
    }

    @Test
    void manyPatchesBetweenTwoCallsCostNoSnapshot() {
        Quiet.play(quiet -> {
            load(quiet, PushOptions.DEFAULT, 0, KEYS, 1);
            Copy copy = new Copy(quiet).catchUp();
            LongStream.range(0, 12).forEach(key -> load(quiet, PushOptions.DEFAULT.asPatch(), key, key + 1, 2));

            assertThat(copy.catchUp().told).hasSize(12);
        });
    }

    @Test
    void aSnapshotGoesOnThroughAGrowthCheckpointsAndARewrite() {
        List<Consumer<Quiet>> events = List.of(
                quiet -> {
                    quiet.await(quiet.admin().grow(Rows.DATASET, 4, Duration.ofMinutes(1)));
                    awaitUntil(quiet, () -> Partitions.count(quiet.dataset()) == 4);
                },
                quiet -> {
                    long before = States.currentVersion(quiet.dataset()).getPushId();
                    awaitUntil(
                            quiet, () -> States.currentVersion(quiet.dataset()).getPushId() != before);
                },
                quiet -> {
                    ErasuresTest.erase(quiet, 1);
                    awaitUntil(
                            quiet,
                            () -> quiet.dataset().getPushesList().stream().anyMatch(push -> push.getStoredAs() != 0));
                });
        for (Consumer<Quiet> event : events) {
            // In the checkpoint, and in the base.
            for (int answers : List.of(4, 25)) {
                Quiet.play(
                        DatasetSpec.newBuilder()
                                .setCheckpointMs(20_000)
                                .setPurgeMs(120_000)
                                .setRetireMs(10_000),
                        quiet -> {
                            load(quiet, PushOptions.DEFAULT, 0, KEYS, 1);
                            LongStream.range(KEYS - 10, KEYS + 30).forEach(key -> quiet.put(key, 2));
                            quiet.runFor(50_000);
                            Copy copy = new Copy(quiet);
                            LongStream.range(0, answers)
                                    .forEach(_ -> assertThat(copy.step().more()).isTrue());
                            boolean grows = event.equals(events.getFirst());
                            event.accept(quiet);
                            // The other two take so long that a trim may overtake the consumer.
                            assertThat(copy.catchUp().resets).isBetween(1, grows ? 1 : 2);
                        });
            }
        }
    }

    @Test
    void restoredValuesAreToldAsTheyExpire() {
        Quiet.play(DatasetSpec.newBuilder().setTtlMs(60_000), quiet -> {
            for (long key = 0; key < 12; key++) {
                quiet.put(key * 7 % 12, 1);
                quiet.runFor(2_000);
            }
            quiet.restore(quiet.backUp());
            quiet.put(20, 1);
            Copy copy = new Copy(quiet).catchUp();
            assertThat(copy.rows).hasSize(13);

            for (int left = 12; left > 0; left -= 3) {
                int most = left;
                awaitUntil(quiet, () -> served(quiet).size() <= most);
                quiet.runFor(2_000);
                copy.drain();
                assertThat(copy.rows).hasSizeBetween(served(quiet).size(), most);
            }
            quiet.runFor(60_000);
            assertThat(copy.catchUp().rows).isEmpty();
            assertThat(copy.resets).isOne();
        });
    }

    @Test
    void onlyAConsumerThatATrimHasOvertakenIsReset() {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(20_000), quiet -> {
            LongStream.range(0, 10).forEach(key -> quiet.put(key, 1));
            Copy steady = new Copy(quiet).catchUp();
            Copy away = new Copy(quiet).catchUp();
            quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(Rows.write(3, Change.DELETE, 2))));
            for (int turn = 0; turn < 40; turn++) {
                steady.catchUp();
            }
            assertThat(steady.resets).isOne();
            assertThat(away.catchUp().resets).isEqualTo(2);
        });
    }

    @Test
    void theReadQuotaSlowsAConsumerAndRefusesNoGetForIt() {
        Quiet.play(quiet -> {
            load(quiet, PushOptions.DEFAULT, 0, KEYS, 1);
            quiet.await(quiet.admin()
                    .setQuota(
                            Rows.DATASET, Quota.newBuilder().setKeysPerSecond(1).build()));
            quiet.runFor(2_000);
            long startMs = quiet.world.scheduler.nowMs();
            Copy copy = new Copy(quiet);
            copy.drain();

            assertThat(copy.rows).hasSize(KEYS);
            // Each of the nine servers allows a key a second, and a first page on credit.
            assertThat(quiet.world.scheduler.nowMs() - startMs).isGreaterThan(5_000);
            assertThat(quiet.servers()).allMatch(server -> quiet.ask(server, 0).stamp() == 1);
        });
    }

    /** H1860. */
    @Test
    void aRegionThatHasJustBeenCutOffAnswersWithItsLag() {
        Quiet.play(quiet -> {
            quiet.put(1, 1);
            Copy copy = new Copy(quiet).catchUp();
            new Faults(quiet.world).cutOffRegion("east", 60_000);
            quiet.runFor(7_000);

            for (int call = 0; call < 4; call++) {
                assertThat(copy.step().lagMs()).isGreaterThan(7_000);
            }
        });
    }

    /** H1930. */
    @ParameterizedTest
    @ValueSource(ints = {10_000, 1_500})
    void aCallGoesAbroadWhenItsRegionsServersFallSilent(int timeoutMs) {
        Quiet.play(quiet -> {
            quiet.put(1, 1);
            Copy copy = new Copy(quiet).catchUp();
            quiet.world.servers("east").forEach(server -> server.process().pause());
            long pausedMs = quiet.world.scheduler.nowMs();

            for (int call = 0; call < 4; call++) {
                ChangeOptions options = ChangeOptions.after(copy.token).withTimeout(Duration.ofMillis(timeoutMs));
                assertThat(quiet.await(quiet.client.tarn().changesAsync(Rows.DATASET, options))
                                .more())
                        .isFalse();
            }

            assertThat(quiet.world.scheduler.nowMs() - pausedMs).isLessThan(3_000);
        });
    }

    /** H1916. */
    @Test
    void aCrowdAsksForNoMorePagesThanItsClientHasRoomFor() {
        int mostPages = (int) (Runtime.getRuntime().maxMemory() / 8 / ChangeSizes.PAGE_BYTES);
        Quiet.play(quiet -> {
            load(quiet, PushOptions.DEFAULT, 0, 2, 1);
            SimProcess process = quiet.client.process();
            Transport network = quiet.world.network.transport(process);
            AtomicInteger asked = new AtomicInteger();
            AtomicInteger mostAsked = new AtomicInteger();
            Transport counting = new Transport() {
                @Override
                public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
                    int pages = call.hasReadChanges() ? 1 : 0;
                    mostAsked.accumulateAndGet(asked.addAndGet(pages), Math::max);
                    return network.call(address, call, timeoutMs).whenComplete((_, _) -> asked.addAndGet(-pages));
                }

                @Override
                public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
                    return network.get(address, request, timeoutMs);
                }
            };
            TarnClient known = quiet.client.tarn();
            try (TarnClient client =
                    TarnClient.start(known.cluster(), "east", process, counting, known.log(), quiet.world.random)) {
                List<CompletableFuture<Changes>> crowd = Stream.generate(() -> client.changesAsync(
                                Rows.DATASET, ChangeOptions.SNAPSHOT.withTimeout(Duration.ofSeconds(100))))
                        .limit(mostPages + 10)
                        .toList();
                // A caller that leaves must give its room back.
                quiet.runFor(5);
                crowd.subList(0, mostPages / 2).forEach(call -> call.cancel(false));

                assertThat(crowd.subList(mostPages / 2, crowd.size()))
                        .allMatch(call -> quiet.await(call).rows().size() == 2);
                assertThat(mostAsked.get()).isBetween(2, mostPages);
            }
        });
    }

    @Test
    void aTokenMustFitItsCall() {
        Quiet.play(quiet -> {
            String token = quiet.await(
                            quiet.client.tarn().changesAsync(Rows.DATASET, ChangeOptions.SNAPSHOT.withPart(1, 3)))
                    .next();
            Map.of(
                            "is for part 1 of 3",
                            quiet.client
                                    .tarn()
                                    .changesAsync(
                                            Rows.DATASET,
                                            ChangeOptions.after(token).withPart(2, 3)),
                            "from another dataset",
                            quiet.client.tarn().changesAsync("other", ChangeOptions.after(token)),
                            "malformed",
                            quiet.client.tarn().changesAsync(Rows.DATASET, ChangeOptions.after(token.substring(4))))
                    .forEach((message, call) -> assertThatThrownBy(call::join).hasMessageContaining(message));
        });
    }

    private static void awaitUntil(Quiet quiet, BooleanSupplier holds) {
        for (int second = 0; !holds.getAsBoolean(); second++) {
            assertThat(second).isLessThan(300);
            quiet.runFor(1_000);
        }
    }

    private static void load(Quiet quiet, PushOptions options, long from, long to, long stamp) {
        PushJob job = quiet.await(PushJob.begin(quiet.client.tarn(), Rows.DATASET, quiet.cut(), 0, options));
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(stamp));
        TaskWriter writer = job.newTask(1 << 20);
        LongStream.range(from, to).forEach(key -> quiet.await(writer.putAsync(Keys.bytes(key), value)));
        quiet.await(job.seal(List.of(quiet.await(writer.finish()))));
        quiet.await(job.awaitDone());
    }

    private static Map<Long, Long> served(Quiet quiet) {
        List<byte[]> keys = LongStream.range(0, 2 * KEYS).mapToObj(Keys::bytes).toList();
        List<byte[]> values = quiet.await(quiet.client.tarn().raw(Rows.DATASET).getAllAsync(keys, ReadOptions.DEFAULT))
                .values();
        Map<Long, Long> rows = new TreeMap<>();
        for (int key = 0; key < keys.size(); key++) {
            if (values.get(key) != null) {
                rows.put((long) key, Rows.decode(key, values.get(key)).whole());
            }
        }
        return rows;
    }

    private static final class Copy {
        final Quiet quiet;
        final Map<String, Map.Entry<Long, Long>> rows = new HashMap<>();

        /** By the last catching up. */
        final List<Long> told = new ArrayList<>();

        int resets;
        String token;

        Copy(Quiet quiet) {
            this.quiet = quiet;
        }

        Changes step() {
            Changes changes = quiet.await(quiet.client.tarn().changesAsync(Rows.DATASET, ChangeOptions.after(token)));
            if (changes.reset()) {
                resets++;
                rows.clear();
            }
            for (ChangedRow row : changes.rows()) {
                long key = row.key() == null ? -1 : row.key().asLong();
                told.add(key);
                rows.compute(
                        row.id(),
                        (_, _) -> row.isGone()
                                ? null
                                : Map.entry(
                                        key, Rows.decode(key, row.valueBytes()).whole()));
            }
            token = changes.next();
            return changes;
        }

        void drain() {
            for (int answers = 0; step().more(); answers++) {
                assertThat(answers).isLessThan(1_000);
            }
        }

        Copy catchUp() {
            told.clear();
            quiet.runFor(2_000);
            drain();
            assertThat(rows.values())
                    .containsExactlyInAnyOrderElementsOf(served(quiet).entrySet());
            return this;
        }
    }
}
