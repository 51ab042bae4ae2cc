package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.client.WriteSequence;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteSequenceTest {
    private static final byte[] KEY = {1};

    private final FakeCluster cluster = new FakeCluster();
    /** The connection of each record that the log has taken. */
    private final List<String> taken = new ArrayList<>();

    private final Connection plain = new Connection("plain", 1);
    private final RawDataset data = cluster.connect(plain).raw("d");
    private final WriteSequence sequence = data.sequence();

    @Test
    void aPlainWriteDoesNotOvertakeASequencesEarlierOne() {
        cluster.await(data.writeAsync(List.of(put())));
        var first = sequence.writeAsync(dataset -> List.of(put()));
        var second = data.writeAsync(List.of(put()));
        cluster.await(second).requireSaved();
        assertThat(first).isCompletedWithValueMatching(WriteResult::saved);
        assertThat(taken).containsExactly("plain", "sequence", "sequence");
    }

    @Test
    void aBatchThatAwaitsAControllerIsPassedByOtherSequencesButNotByItsOwn() {
        cluster.change(state -> state.setLogId(1));
        RawDataset upgraded = cluster.connect(plain).raw("d");
        cluster.await(upgraded.writeAsync(List.of(put()))).requireSaved();
        cluster.nodes("controller").forEach(node -> node.silent = true);
        WriteSequence held = upgraded.sequence();
        var withId = held.writeAsync(dataset -> List.of(put().withId("first")));
        var next = held.writeAsync(dataset -> List.of(Write.delete(new byte[] {2})));
        var other = upgraded.sequence().writeAsync(dataset -> List.of(Write.delete(new byte[] {3})));

        cluster.loop.runFor(3000);

        assertThat(other).isCompletedWithValueMatching(WriteResult::saved);
        assertThat(List.of(withId, next)).noneMatch(write -> write.isDone());
    }

    @Test
    void anInterruptedCallerStillGetsTheOutcome() throws Exception {
        var write = sequence.writeAsync(dataset -> List.of(put()));
        FutureTask<WriteResult> call = new FutureTask<>(() -> TarnClient.await(write));
        Thread caller = new Thread(call);
        caller.start();
        caller.interrupt();
        caller.join(200);

        cluster.await(write);
        assertThat(call.get().saved()).isTrue();
    }

    @Test
    void writesOfOtherKeysDoNotTakeTurns() {
        cluster.await(data.writeAsync(List.of(put())));
        long startMs = cluster.loop.nowMs();
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        for (byte i = 0; i < 100; i++) {
            Write ordered = Write.put(new byte[] {1, i}, KEY);
            results.add(sequence.writeAsync(dataset -> List.of(ordered)));
            results.add(data.writeAsync(List.of(Write.put(new byte[] {2, i}, KEY))));
        }
        results.forEach(result -> cluster.await(result).requireSaved());
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(100);
    }

    @Test
    void aWriteWhoseTurnComesTooLateIsRefusedAndHoldsUpNoOtherKey() {
        cluster.await(data.writeAsync(List.of(put())));
        plain.delayMs = WriteQueue.PATIENCE_MS + 1;
        var slow = data.writeAsync(List.of(put()));
        plain.delayMs = 1;
        var late = sequence.writeAsync(dataset -> List.of(put()));
        long startMs = cluster.loop.nowMs();
        cluster.await(data.writeAsync(List.of(Write.put(new byte[] {2}, KEY)))).requireSaved();
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(20);

        cluster.await(slow).requireSaved();
        assertThat(cluster.await(late).outcome()).isEqualTo(Outcome.REFUSED);
        cluster.await(data.writeAsync(List.of(put()))).requireSaved();
        assertThat(taken).containsExactly("plain", "plain", "plain", "plain");
    }

    @Test
    void aKeyTakesMoreTurnsThanThereAreRoundTrips() {
        List<CompletableFuture<WriteResult>> shared = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            shared.add(sequence.writeAsync(dataset -> List.of(put())));
            shared.add(data.writeAsync(List.of(put())));
        }
        assertThat(shared)
                .as("the writes of a key that both ways share")
                .allMatch(result -> cluster.await(result).saved());
    }

    @Test
    void aBatchThatWaitsAtOneKeyIsOvertakenAtNoneAndNotInItsSequence() {
        cluster.await(data.writeAsync(List.of(put())));
        Write other = Write.put(new byte[] {2}, KEY);
        List<Integer> ended = new ArrayList<>();
        List<CompletableFuture<WriteResult>> results = List.of(
                sequence.writeAsync(dataset -> List.of(put())),
                data.writeAsync(List.of(put(), other)),
                data.writeAsync(List.of(other)),
                sequence.writeAsync(dataset -> List.of(other)),
                sequence.writeAsync(dataset -> List.of(Write.put(new byte[] {3}, KEY))));
        IntStream.range(0, results.size()).forEach(i -> results.get(i).thenRun(() -> ended.add(i)));
        results.forEach(result -> cluster.await(result).requireSaved());
        assertThat(ended).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void nothingIsSavedAfterAWriteThatCameTooLate() {
        var late = sequence.writeAsync(dataset -> List.of(put().within(0, 1)));
        var next = sequence.writeAsync(dataset -> List.of(put()));
        assertThat(cluster.await(late).outcomes()).containsExactly(Outcome.REFUSED);
        assertThat(cluster.await(next).outcomes()).containsExactly(Outcome.REFUSED);
        assertThat(taken).hasSize(1);
    }

    @Test
    void nothingIsSavedAfterAWriteThatCameTooEarlyForTheSameWindow() {
        Write write = put().within(15, 100);
        assertThat(cluster.await(sequence.writeAsync(dataset -> List.of(write, write)))
                        .outcomes())
                .containsExactly(Outcome.REFUSED, Outcome.REFUSED);
    }

    @Test
    void writesOfAWindowThatHasBegunGoTogether() {
        Write write = put().within(0, 1_000);
        cluster.await(sequence.writeAsync(dataset -> List.of(write)));
        long startMs = cluster.loop.nowMs();
        cluster.await(sequence.writeAsync(dataset -> List.of(write, write, write)))
                .requireSaved();
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(100);
    }

    @Test
    void thereIsNoRoomWhileWritesWaitForEachOthersWindows() {
        cluster.await(sequence.writeAsync(dataset -> List.of(put())));
        for (int i = 0; i < 200; i++) {
            cluster.await(sequence.room());
            long nowMs = cluster.loop.nowMs() + i;
            var unused = sequence.writeAsync(dataset -> List.of(put().within(0, nowMs + 100_000)));
        }
        assertThat(taken).hasSizeGreaterThan(190);
    }

    private static Write put() {
        return Write.put(KEY, KEY);
    }

    /** The log's clock shows 10 ms for the first record, 20 for the second, and so on. */
    private final class Connection implements Log {
        private final String name;
        private long delayMs;

        Connection(String name, long delayMs) {
            this.name = name;
            this.delayMs = delayMs;
        }

        @Override
        public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
            return appendTimed(topic, partition, value).thenApply(Saved::offset);
        }

        @Override
        public CompletableFuture<Saved> appendTimed(Topic topic, int partition, byte[] value) {
            CompletableFuture<Saved> saved = new CompletableFuture<>();
            cluster.loop.schedule(delayMs, () -> {
                taken.add(name);
                saved.complete(new Saved(taken.size(), 10L * taken.size()));
            });
            return saved;
        }

        @Override
        public Log haltingOnFailure() {
            return new Connection("sequence", 50);
        }

        @Override
        public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
            throw new AssertionError("A writer reads nothing");
        }

        @Override
        public void close() {}
    }
}
