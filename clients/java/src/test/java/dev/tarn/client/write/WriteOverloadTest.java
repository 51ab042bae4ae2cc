package dev.tarn.client.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.FakeCluster;
import dev.tarn.client.Lifetime;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes of 50 KB to a log whose partitions each save 400 of them a second. */
class WriteOverloadTest {
    private static final int VALUE_BYTES = 50_000;
    private static final int CAPACITY = 400;
    private static final byte[] HOT = keyIn(0);
    private static final byte[] COLD = keyIn(1);

    /** The writer would pack a value of zeros. */
    private static final byte[] NOISE = new byte[1 << 20];

    static {
        new Random(1).nextBytes(NOISE);
    }

    private final FakeCluster cluster = new FakeCluster();
    private final VirtualLoop loop = cluster.loop;
    private final FarLog log = new FarLog();
    private final TarnClient client = cluster.connect(log);
    private final List<Call> calls = new ArrayList<>();
    private int valueBytes = VALUE_BYTES;

    @Test
    void quickSingleWritesAreJoinedAndKeepTheirOrderAmongBatches() {
        valueBytes = 100;
        offer("d", 20_000, 2, HOT);
        offer("d", 300, 2, HOT, COLD);
        finishAfter(2);
        assertThat(calls).allMatch(Call::saved);
        assertOnlySavedCallsLandedAndInOrder();
        assertThat(log.batches).isLessThan(calls.size() / 5);
    }

    @Test
    void joinedWritesEachHaveTheirOwnOutcomeAndTime() {
        valueBytes = 100;
        log.refused = partitionOf(COLD);
        offer("d", 10_000, 1, HOT);
        offer("d", 10_000, 1, COLD);
        finishAfter(1);
        assertThat(calls).allMatch(call -> call.saved() == call.keys.contains(HOT));
        assertThat(calls(call -> !call.saved() && call.number > 10_000)).allMatch(call -> call.tookMs() <= 1);
        assertSavedInOrderOrNeverSent();
    }

    @Test
    void joinedWritesAreRefusedInAnOverloadAndAtAClose() {
        valueBytes = 1_800;
        log.stalledUntilMs = loop.nowMs() + 12_000;
        offer("d", 10_000, 16, HOT);
        loop.runFor(15_999);
        client.close();
        finishAfter(1);
        assertThat(calls(call -> !call.saved()))
                .anyMatch(call -> call.result.failure().code() == ErrorCode.OVERLOADED)
                .allMatch(call -> call.result.outcome() == Outcome.REFUSED);
        assertOnlySavedCallsLandedAndInOrder();
    }

    @Test
    void theLogHearsOfAWriterThatAwaitsRoom() {
        offer("d", 10, 1, HOT);
        finishAfter(1);
        assertThat(log.patient).isEmpty();
        assertThat(client.raw("d").room()).isCompleted();
        assertThat(log.patient).singleElement().extracting(Topic::kind).isEqualTo(Topic.Kind.STREAM);
    }

    @Test
    void theExcessIsRefusedAtOnceAndGoodputStaysAtItsPeak() {
        offer("d", 3 * CAPACITY, 40, HOT);
        finishAfter(40);
        assertSavedInOrderOrNeverSent();
        for (int second = 0; second < 40; second++) {
            long fromMs = calls.get(0).startMs + 1000L * second;
            assertThat(calls(call -> call.saved() && call.endMs > fromMs && call.endMs <= fromMs + 1000))
                    .hasSizeGreaterThan(CAPACITY * 3 / 4);
        }
        assertThat(calls.subList(calls.size() / 2, calls.size()))
                .allMatch(call -> call.tookMs() <= (call.saved() ? 1200 : 0));
    }

    @Test
    void aSlightExcessIsRefusedOnceItHasWaitedTooLong() {
        log.batchBytes /= 4;
        offer("d", CAPACITY / 4 + 30, 90, HOT);
        finishAfter(90);
        assertSavedInOrderOrNeverSent();
        assertThat(calls(call -> !call.saved()).get(0).tookMs())
                .isBetween(WriteQueue.PATIENCE_MS, WriteQueue.PATIENCE_MS + 10);
    }

    @Test
    void aStallOfEightSecondsFailsNothingEvenAfterAnOverload() {
        offer("d", 3 * CAPACITY, 10, HOT);
        finishAfter(10);
        assertThat(calls).anyMatch(call -> !call.saved());
        calls.clear();
        log.landed.clear();

        offer("d", CAPACITY / 3, 30, HOT);
        loop.runFor(2_000);
        log.stalledUntilMs = loop.nowMs() + 8_000;
        finishAfter(28);
        assertThat(calls).allMatch(Call::saved).anyMatch(call -> call.tookMs() >= 8_000);
        assertSavedInOrderOrNeverSent();
    }

    @Test
    void aBatchIsRefusedWhole() {
        offer("d", 2 * CAPACITY, 20, COLD, HOT);
        offer("d", CAPACITY, 20, HOT);
        finishAfter(20);
        assertThat(calls).anyMatch(call -> call.keys.size() == 2 && !call.saved());
        assertSavedInOrderOrNeverSent();
    }

    @Test
    void aHotPartitionCostsOtherPartitionsNoWrite() {
        offer("d", 3 * CAPACITY, 20, HOT);
        loop.runFor(10_000);
        offer("d", 50, 10, COLD);
        finishAfter(10);
        assertThat(calls(call -> call.keys.contains(COLD)))
                .hasSize(500)
                .allMatch(call -> call.saved() && call.tookMs() <= FarLog.SAVE_MS);
    }

    @Test
    void aDatasetThatFillsTheClientDoesNotHoldUpAnother() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("quiet"));
        cluster.changeDataset("quiet", dataset -> dataset.setStreamed(true));
        log.batchBytes /= 4;
        IntStream.range(2, FakeCluster.PARTITIONS).forEach(partition -> offer("d", CAPACITY, 10, keyIn(partition)));
        loop.runFor(10);
        offer("quiet", 20, 10, COLD);
        finishAfter(10);
        assertThat(log.mostBytes)
                .isBetween(WriteQueue.MOST_SENT_BYTES * 9 / 10, WriteQueue.MOST_SENT_BYTES + (1 << 20));
        assertThat(calls(call -> call.keys.contains(COLD)))
                .hasSize(200)
                .allMatch(call -> call.saved() && call.tookMs() <= FarLog.SAVE_MS);
    }

    /** {@code tarn write} relies on this. */
    @Test
    void aWriterWithinAPartitionsLimitIsNeverHeldBack() {
        cluster.changeDataset("d", dataset -> dataset.setStreamed(true));
        loop.runFor(10);
        int within = Limits.UNSAVED_PARTITION_BYTES / (VALUE_BYTES + 256);
        IntStream.rangeClosed(0, within).forEach(i -> new Call("d", List.of(HOT)));
        assertThat(log.bytes).isGreaterThan((within + 1L) * VALUE_BYTES);
    }

    @Test
    void writesThatWaitForTheStreamToOpenAreBounded() {
        cluster.nodes("controller").forEach(node -> node.silent = true);
        offer("d", 3 * CAPACITY, 10, HOT);
        loop.runFor(10_000);
        assertThat((long) calls(call -> call.result == null).size() * VALUE_BYTES)
                .isLessThan(Runtime.getRuntime().maxMemory() / 10);
        assertThat(calls.get(calls.size() - 1).result.failure().code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void aWriterThatAwaitsRoomIsNeverRefused() {
        log.stalledUntilMs = loop.nowMs() + 12_000;
        writeWhenThereIsRoom(3000, left -> HOT);
        finishAfter(20);

        assertThat(calls).hasSize(3000).allMatch(Call::saved);
        assertThat(log.mostBytes).isLessThan(Limits.UNSAVED_PARTITION_BYTES + VALUE_BYTES);
    }

    @Test
    void aWriterThatAwaitsRoomKeepsAFastLogBusy() {
        log.batchBytes = Limits.UNSAVED_PARTITION_BYTES * 3 / 4;
        writeWhenThereIsRoom(6000, left -> left % 2 == 0 ? HOT : COLD);
        finishAfter(10);

        assertThat(calls).hasSize(6000).allMatch(Call::saved);
        assertThat(log.mostBytes).isBetween(2 * log.batchBytes, 2L * (Limits.UNSAVED_PARTITION_BYTES + VALUE_BYTES));
    }

    private void writeWhenThereIsRoom(int left, IntFunction<byte[]> keys) {
        if (left > 0) {
            var unused = client.raw("d")
                    .room()
                    .thenRunAsync(
                            () -> {
                                new Call("d", List.of(keys.apply(left)));
                                writeWhenThereIsRoom(left - 1, keys);
                            },
                            loop);
        }
    }

    @Test
    void aDatasetThatFillsTheQueueLeavesAnotherRoomToWait() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("quiet"));
        cluster.changeDataset("d", dataset -> dataset.setStreamed(true));
        loop.runFor(10);
        while (calls.isEmpty() || calls.get(calls.size() - 1).result == null) {
            new Call("d", List.of(HOT));
        }
        // It must wait for its stream to open.
        Call quiet = new Call("quiet", List.of(COLD));
        finishAfter(1);

        assertThat(quiet.saved()).isTrue();
    }

    @Test
    void badBatchesDoNotHoldUpAGoodOne() {
        cluster.changeDataset("d", dataset -> dataset.setStreamed(true));
        loop.runFor(10);
        List<Write> bad = List.of(Write.delete(new byte[Limits.KEY_BYTES + 1]));
        List<CompletableFuture<WriteResult>> refused = IntStream.range(0, 1000)
                .mapToObj(i -> client.raw("d").writeAsync(bad))
                .toList();
        Call good = new Call("d", List.of(HOT));
        finishAfter(1);

        assertThat(refused).allMatch(result -> result.join().failure().code() == ErrorCode.TOO_LARGE);
        assertThat(good.saved()).isTrue();
        assertThat(good.tookMs()).isLessThanOrEqualTo(2 * FarLog.SAVE_MS);
    }

    @Test
    void callersOnManyThreadsCannotPassTheLimitTogether() {
        cluster.changeDataset("d", dataset -> dataset.setStreamed(true));
        loop.runFor(10);
        AtomicLong sent = new AtomicLong();
        EncodedWrites writes = new EncodedWrites(
                client.admin().state().getDatasetsOrThrow("d"),
                List.of(Write.put(HOT, new byte[4 << 20])),
                record -> record);
        WriteQueue.Batch neverSaved = neverSaved(writes, sent);
        for (int round = 1; round <= 2000; round++) {
            WriteQueue queue = new WriteQueue(new VirtualLoop(), new Lifetime(), () -> 0, 0);
            IntStream.range(0, 16).parallel().forEach(i -> queue.submit("d", neverSaved));
            assertThat(sent).hasValue(4L * round);
        }
    }

    private WriteQueue.Batch neverSaved(EncodedWrites writes, AtomicLong sent) {
        Way plain = Way.plain(cluster.log);
        return new WriteQueue.Batch() {
            @Override
            public Way way() {
                return plain;
            }

            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public EncodedWrites encoded() {
                return writes;
            }

            @Override
            public CompletableFuture<EncodedWrites> prepare() {
                return new CompletableFuture<>();
            }

            @Override
            public CompletableFuture<WriteResult> send(EncodedWrites unused, Way via, IntConsumer ended) {
                sent.incrementAndGet();
                return new CompletableFuture<>();
            }
        };
    }

    /** H1917. Neither the caller's values nor more than its share of a small heap stay in a client while the log stalls. */
    @Test
    void aStallKeepsNoMoreThanTheQueueCounts() {
        cluster.changeDataset("d", dataset -> dataset.setStreamed(true));
        loop.runFor(10);
        List<WeakReference<Write>> given = new ArrayList<>();
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            results.add(writeAndForget(given));
        }
        await().until(() -> {
            System.gc();
            return given.stream().allMatch(write -> write.get() == null);
        });
        assertThat(results).noneMatch(CompletableFuture::isDone);

        long heapBytes = 256 << 20;
        for (int valueBytes : List.of(15_000, 200)) {
            EncodedWrites writes = new EncodedWrites(
                    client.admin().state().getDatasetsOrThrow("d"),
                    List.of(Write.put(HOT, new byte[valueBytes])),
                    record -> record);
            WriteQueue queue = new WriteQueue(new VirtualLoop(), new Lifetime(), () -> 0, heapBytes);
            long taken = 0;
            while (!queue.submit("d", neverSaved(writes, new AtomicLong())).isDone()) {
                taken++;
            }
            assertThat(taken * (valueBytes + 1_000)).isBetween(heapBytes / 12, heapBytes / 6);
        }
    }

    private CompletableFuture<WriteResult> writeAndForget(List<WeakReference<Write>> given) {
        Write write = Write.put(HOT, new byte[4 << 20]);
        given.add(new WeakReference<>(write));
        return client.raw("d").writeAsync(List.of(write));
    }

    @Test
    void closingRefusesTheWritesThatWait() {
        offer("d", 3 * CAPACITY, 1, HOT);
        loop.runFor(1_000);
        client.close();
        assertThat(calls(call -> call.result != null && !call.saved()))
                .isNotEmpty()
                .allMatch(call -> call.result.outcome() == Outcome.REFUSED);
        finishAfter(0);
        assertOnlySavedCallsLandedAndInOrder();
    }

    private void offer(String dataset, int perSecond, int seconds, byte[]... keys) {
        for (long i = 0; i < (long) perSecond * seconds; i++) {
            loop.schedule(i * 1000 / perSecond, () -> new Call(dataset, List.of(keys)));
        }
    }

    private void finishAfter(int seconds) {
        loop.runFor(1000L * seconds + FarLog.TIMEOUT_MS);
        assertThat(calls).isNotEmpty().allMatch(call -> call.result != null);
    }

    private List<Call> calls(Predicate<Call> filter) {
        return calls.stream().filter(filter).toList();
    }

    private void assertSavedInOrderOrNeverSent() {
        assertThat(calls(call -> !call.saved()))
                .allMatch(call -> call.result.outcome() == Outcome.REFUSED
                        && call.result.failure().code() == ErrorCode.OVERLOADED);
        assertOnlySavedCallsLandedAndInOrder();
    }

    private void assertOnlySavedCallsLandedAndInOrder() {
        for (byte[] key : List.of(HOT, COLD)) {
            assertThat(log.landed.getOrDefault(partitionOf(key), List.of()))
                    .isEqualTo(calls(call -> call.saved() && call.keys.contains(key)).stream()
                            .map(call -> call.number)
                            .toList());
        }
    }

    private static int partitionOf(byte[] key) {
        return KeyHash.partition(KeyHash.of(key), FakeCluster.PARTITIONS);
    }

    private static byte[] keyIn(int partition) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> ("" + i).getBytes(UTF_8))
                .filter(key -> partitionOf(key) == partition)
                .findFirst()
                .orElseThrow();
    }

    private final class Call {
        final int number = calls.size();
        final long startMs = loop.nowMs();
        final List<byte[]> keys;
        WriteResult result;
        long endMs;

        Call(String dataset, List<byte[]> keys) {
            this.keys = keys;
            calls.add(this);
            byte[] value = Arrays.copyOf(NOISE, valueBytes);
            ByteBuffer.wrap(value).putInt(number);
            var unused = client.raw(dataset)
                    .writeAsync(keys.stream().map(key -> Write.put(key, value)).toList())
                    .thenAccept(ended -> {
                        result = ended;
                        endMs = loop.nowMs();
                    });
        }

        boolean saved() {
            return result != null && result.saved();
        }

        long tookMs() {
            return endMs - startMs;
        }
    }

    /** As Kafka's producer: a partition moves one batch for each save, and a record that has waited too long expires. */
    private final class FarLog implements Log {
        static final long SAVE_MS = 200;
        static final long TIMEOUT_MS = 15_000;

        private record Append(byte[] value, long sinceMs, CompletableFuture<Long> result) {}

        /** The calls' numbers, by partition. */
        final Map<Integer, List<Integer>> landed = new LinkedHashMap<>();

        private final Map<Integer, Queue<Append>> queues = new LinkedHashMap<>();
        long batchBytes = CAPACITY * SAVE_MS / 1000 * VALUE_BYTES;
        long stalledUntilMs;
        long bytes;
        long mostBytes;
        int batches;
        int refused = -1;
        final List<Topic> patient = new ArrayList<>();

        FarLog() {
            loop.repeat(SAVE_MS, () -> List.copyOf(queues.keySet()).forEach(this::save));
        }

        @Override
        public void bePatientWith(Topic stream) {
            patient.add(stream);
        }

        @Override
        public void appendAll(Topic topic, int[] partitions, IntFunction<byte[]> values, Ends ends) {
            batches++;
            Log.super.appendAll(topic, partitions, values, ends);
        }

        @Override
        public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
            if (partition == refused) {
                return CompletableFuture.failedFuture(TarnException.remote(ErrorCode.OVERLOADED, "Refused"));
            }
            Append append = new Append(value, loop.nowMs(), new CompletableFuture<>());
            queues.computeIfAbsent(partition, unused -> new ArrayDeque<>()).add(append);
            bytes += value.length;
            mostBytes = Math.max(mostBytes, bytes);
            return append.result;
        }

        private void save(int partition) {
            Queue<Append> queue = queues.get(partition);
            long left = loop.nowMs() < stalledUntilMs ? 0 : batchBytes;
            while (left > 0 && !queue.isEmpty()) {
                Append append = queue.remove();
                left -= append.value.length;
                bytes -= append.value.length;
                landed.computeIfAbsent(partition, unused -> new ArrayList<>()).add(numberIn(append.value));
                if (loop.nowMs() - append.sinceMs > TIMEOUT_MS) {
                    append.result.completeExceptionally(new TarnException(ErrorCode.OUTCOME_UNKNOWN, "Expired"));
                } else {
                    append.result.complete(0L);
                }
            }
        }

        private static int numberIn(byte[] record) {
            try {
                return StreamRecord.parseFrom(record)
                        .getPut()
                        .asReadOnlyByteBuffer()
                        .getInt();
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
