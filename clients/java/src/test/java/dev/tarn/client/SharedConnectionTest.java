package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.known.KnownBug;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain writes and sequences that meet at keys. A save takes about 250 ms, and each write's value is its number. */
class SharedConnectionTest {
    /** The sequence is null for a plain write. */
    private record Call(@Nullable WriteSequence sequence, int key, CompletableFuture<Outcome> outcome) {}

    private final FakeCluster cluster = new FakeCluster();
    private final Random random = new Random(1);
    private final List<Call> calls = new ArrayList<>();
    /** The writes that count, in the log's order. */
    private final List<Integer> logged = new ArrayList<>();

    private boolean stalls;
    /** How long a connection takes to open, from its first write. */
    private long openingMs;

    private final List<Connection> connections = new ArrayList<>();
    private final RawDataset data = cluster.connect(new Connection(false)).raw("d");

    @ParameterizedTest
    @CsvSource({"1, 1, 50", "30, 5, 50", "1000, 1, 2"})
    void waysThatKeepMeetingAreRefusedNothing(int keys, int batch, int everyMs) {
        List<WriteSequence> sequences = List.of(data.sequence(), data.sequence());
        for (int ms = 0; ms < 20_000; ms += everyMs) {
            write(null, random.ints(batch, 0, keys).toArray());
            sequences.forEach(
                    sequence -> write(sequence, random.ints(batch, 0, keys).toArray()));
            cluster.loop.runFor(everyMs);
        }
        cluster.loop.runFor(1_000);
        assertThat(logged.size()).as("saved writes").isEqualTo(calls.size());
        assertOrderKept();
    }

    /** H550: sequences come and go as in the run that showed it, and the link stalls for 3 s in every 8. */
    @ParameterizedTest
    @CsvSource({"3, 2", "12, 4", "40, 8", "300, 8"})
    void stallsLeaveNoConvoy(int keys, int atOnce) {
        stalls = true;
        WriteSequence[] sequences =
                Stream.generate(data::sequence).limit(atOnce).toArray(WriteSequence[]::new);
        LongSummaryStatistics waits = new LongSummaryStatistics();
        for (int i = 0; i < 6_000; i++) {
            int way = random.nextInt(2 * atOnce);
            WriteSequence sequence = way < atOnce ? sequences[way] : null;
            long sentMs = cluster.loop.nowMs();
            var ended = write(
                            sequence,
                            random.ints(1 + random.nextInt(4), 0, keys).toArray())
                    .thenRun(() -> waits.accept(cluster.loop.nowMs() - sentMs));
            if (sequence != null && random.nextInt(60) == 0) {
                var unused = ended.thenRun(sequence::close);
                sequences[way] = data.sequence();
            }
            cluster.loop.runFor(random.nextInt(200 / atOnce));
        }
        cluster.loop.runFor(30_000);
        assertThat(waits.getMax()).as("the longest wait").isLessThan(8_000);
        assertThat(logged.size()).as("saved writes").isEqualTo(calls.size());
        assertOrderKept();
    }

    /** H550: each sequence's connection takes some round trips to open, and some sequences are closed with a write under way. */
    @ParameterizedTest
    @CsvSource({"40, 8", "100, 8", "100, 16", "300, 24"})
    void norDoShortSequences(int keys, int atOnce) {
        openingMs = 1_500;
        stalls = true;
        LongSummaryStatistics waits = new LongSummaryStatistics();
        long untilMs = cluster.loop.nowMs() + 120_000;
        for (int i = 0; i < atOnce; i++) {
            cluster.loop.schedule(random.nextInt(3_000), () -> runShortSequences(keys, untilMs));
        }
        while (cluster.loop.nowMs() < untilMs) {
            long sentMs = cluster.loop.nowMs();
            var unused = write(null, random.ints(1 + random.nextInt(8), 0, keys).toArray())
                    .thenRun(() -> waits.accept(cluster.loop.nowMs() - sentMs));
            cluster.loop.runFor(random.nextInt(40));
        }
        cluster.loop.runFor(30_000);
        assertThat(calls.stream()
                        .filter(call -> call.sequence == null)
                        .map(call -> call.outcome.join())
                        .distinct())
                .as("the outcomes of plain writes")
                .containsOnly(Outcome.SAVED);
        assertThat(waits.getMax()).as("the longest wait").isLessThan(8_000);
        assertOrderKept();
    }

    @Test
    void busyKeysLeaveAClosedSequencesConnectionInTheEnd() {
        WriteSequence sequence = data.sequence();
        cluster.await(write(null, 1));
        var unused = write(sequence, 1).thenRun(sequence::close);
        for (int ms = 0; ms < 12_000; ms += 10) {
            var ignored = write(null, 1);
            cluster.loop.runFor(10);
        }
        assertThat(connections.get(1).closed).isTrue();
    }

    private void runShortSequences(int keys, long untilMs) {
        if (cluster.loop.nowMs() >= untilMs) {
            return;
        }
        WriteSequence sequence = data.sequence();
        var unused = write(sequence, random.ints(8, 0, keys).toArray())
                .thenRun(() -> cluster.loop.schedule(random.nextInt(3_000), () -> {
                    var ignored = write(sequence, random.ints(8, 0, keys).toArray())
                            .thenRun(() -> cluster.loop.schedule(100, () -> runShortSequences(keys, untilMs)));
                    cluster.loop.schedule(random.nextInt(20), sequence::close);
                }));
    }

    @Test
    void failuresWindowsAndClosesLeaveNoKeyOutOfOrderNoHoleAndNoConnectionOpen() {
        WriteSequence[] sequences = {data.sequence(), data.sequence(), data.sequence()};
        for (int i = 0; i < 20_000; i++) {
            int way = random.nextInt(sequences.length + 1);
            long nowMs = cluster.loop.nowMs();
            boolean windowed = random.nextInt(10) == 0;
            write(
                    way < sequences.length ? sequences[way] : null,
                    windowed ? nowMs + random.nextInt(200) - 150 : 0,
                    windowed ? nowMs + 100 + random.nextInt(3_000) : 0,
                    random.ints(1 + random.nextInt(3), 0, 12).toArray());
            if (way < sequences.length && random.nextInt(15) == 0) {
                sequences[way].close();
                sequences[way] = data.sequence();
            }
            if (random.nextInt(150) == 0) {
                connections.get(Math.max(0, connections.size() - 1 - random.nextInt(4))).losesNext = true;
            }
            cluster.loop.runFor(random.nextInt(80));
        }
        List.of(sequences).forEach(WriteSequence::close);
        cluster.loop.runFor(30_000);
        assertOrderKept();
        assertThat(logged.size()).isBetween(calls.size() / 2, calls.size() * 19 / 20);
        assertThat(connections).allMatch(connection -> connection.closed == connection.halts);
    }

    @Test
    void aPlainWriteOutlivesTheSequenceThatCarriesIt() {
        WriteSequence sequence = data.sequence();
        cluster.await(write(null, 1));
        var unused = write(sequence, 1);
        var guest = write(null, 1);
        sequence.close();
        assertThat(cluster.await(write(sequence, 2))).isEqualTo(Outcome.REFUSED);
        assertThat(cluster.await(write(null, 1))).isEqualTo(Outcome.SAVED);
        assertThat(guest).isCompletedWithValue(Outcome.SAVED);
        assertThat(connections.get(1).closed).isTrue();
    }

    @Test
    void aMissedWindowStopsOnlyItsOwnSequence() {
        WriteSequence sequence = data.sequence();
        cluster.await(write(null, 1));
        var outcomes = List.of(
                write(sequence, 1),
                write(null, 1, 2, new int[] {1}),
                write(sequence, 1),
                write(sequence, 1, 2, new int[] {1}),
                write(null, 1),
                write(sequence, 1));
        assertThat(outcomes.stream().map(cluster::await))
                .containsExactly(
                        Outcome.SAVED, Outcome.REFUSED, Outcome.SAVED, Outcome.REFUSED, Outcome.SAVED, Outcome.REFUSED);
    }

    @Test
    @KnownBug(value = "H71", failsWith = "a plain write behind a sequence's failed one")
    void aSequencesFailureFailsNoOthersWrite() {
        WriteSequence sequence = data.sequence();
        cluster.await(write(null, 1));
        connections.get(1).losesNext = true;
        var unused = write(sequence, 1);
        assertThat(cluster.await(write(null, 1)))
                .as("a plain write behind a sequence's failed one")
                .isEqualTo(Outcome.SAVED);
    }

    @Test
    void aConnectionThatHasFailedTakesNoMoreGuests() {
        WriteSequence sequence = data.sequence();
        cluster.await(write(null, 1));
        connections.get(1).losesNext = true;
        var lost = write(sequence, 1);
        cluster.loop.runFor(100);
        var unused = write(sequence, 1);
        assertThat(cluster.await(lost)).isEqualTo(Outcome.UNKNOWN);
        assertThat(cluster.await(write(null, 1))).isEqualTo(Outcome.SAVED);
    }

    private void assertOrderKept() {
        Map<Integer, Integer> lastOfKey = new HashMap<>();
        for (int number : logged) {
            Integer before = lastOfKey.put(calls.get(number).key, number);
            assertThat(number).isGreaterThan(before == null ? -1 : before);
        }
        Set<Integer> saved = new HashSet<>(logged);
        Set<List<Object>> holes = new HashSet<>();
        for (int number = 0; number < calls.size(); number++) {
            Call call = calls.get(number);
            assertThat(call.outcome).isCompleted();
            assertThat(call.outcome.join() == Outcome.SAVED).isEqualTo(saved.contains(number));
            if (call.sequence != null && saved.contains(number)) {
                assertThat(holes.contains(List.of(call.sequence, call.key)))
                        .as("a hole before %d", number)
                        .isFalse();
            } else if (call.sequence != null) {
                holes.add(List.of(call.sequence, call.key));
            }
        }
    }

    private CompletableFuture<Outcome> write(@Nullable WriteSequence sequence, int... keys) {
        return write(sequence, 0, 0, keys);
    }

    private CompletableFuture<Outcome> write(@Nullable WriteSequence sequence, long fromMs, long untilMs, int[] keys) {
        List<Write> writes = IntStream.range(0, keys.length)
                .mapToObj(i -> Write.put(Ints.toByteArray(keys[i]), Ints.toByteArray(calls.size() + i)))
                .map(write -> untilMs == 0 ? write : write.within(fromMs, untilMs))
                .toList();
        var result = sequence == null ? data.writeAsync(writes) : sequence.writeAsync(dataset -> writes);
        IntStream.range(0, keys.length)
                .forEach(i -> calls.add(new Call(
                        sequence,
                        keys[i],
                        result.thenApply(all -> all.outcomes().isEmpty()
                                ? all.outcome()
                                : all.outcomes().get(i)))));
        return result.thenApply(WriteResult::outcome);
    }

    /** Keeps its own order, but may overtake any other. */
    private final class Connection implements Log {
        private final boolean halts;
        private final Queue<Runnable> onTheirWay = new ArrayDeque<>();
        private final Queue<Runnable> answers = new ArrayDeque<>();
        private long openAtMs = -1;
        private boolean losesNext;
        private boolean halted;
        private boolean closed;

        Connection(boolean halts) {
            this.halts = halts;
            connections.add(this);
        }

        @Override
        public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
            return appendTimed(topic, partition, value).thenApply(Saved::offset);
        }

        @Override
        public CompletableFuture<Saved> appendTimed(Topic topic, int partition, byte[] value) {
            CompletableFuture<Saved> saved = new CompletableFuture<>();
            onTheirWay.add(() -> {
                answers.add(take(value, saved));
                cluster.loop.schedule(
                        random.nextInt(250), () -> answers.remove().run());
            });
            long stallMs = stalls ? Math.max(0, 3_000 - cluster.loop.nowMs() % 8_000) : 0;
            openAtMs = openAtMs < 0 ? cluster.loop.nowMs() + openingMs : openAtMs;
            cluster.loop.schedule(
                    Math.max(stallMs, openAtMs - cluster.loop.nowMs()) + random.nextInt(250),
                    () -> onTheirWay.remove().run());
            return saved;
        }

        private Runnable take(byte[] value, CompletableFuture<Saved> saved) {
            if (losesNext || halted || closed) {
                losesNext = false;
                halted = halts;
                return () -> saved.completeExceptionally(new TarnException(ErrorCode.OUTCOME_UNKNOWN, "Lost"));
            }
            try {
                StreamRecord record = StreamRecord.parseFrom(value);
                Saved place = new Saved(logged.size(), cluster.loop.nowMs());
                if (AppendWindows.admit(record, place.appendTimeMs())) {
                    logged.add(Ints.fromByteArray(record.getPut().toByteArray()));
                }
                return () -> saved.complete(place);
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public Log haltingOnFailure() {
            return new Connection(true);
        }

        @Override
        public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
            throw new AssertionError("A writer reads nothing");
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
