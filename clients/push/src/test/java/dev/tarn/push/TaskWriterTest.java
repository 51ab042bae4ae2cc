package dev.tarn.push;

import static dev.tarn.client.TarnClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.Manifest;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.control.States;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskWriterTest {
    private static final int MEMORY_BYTES = 1 << 20;

    private final SlowLog log = new SlowLog();

    @Test
    void theManifestCoversExactlyTheAttemptsThatCount() {
        PushTarget target = new PushTarget(1, 2, 7);
        TaskResult first = write(target, 11, 0, 20_000);
        write(target, 12, 20_000, 30_000);
        TaskResult retried = write(target, 13, 20_000, 30_000);
        TaskResult empty = write(target, 14, 0, 0);

        Manifest manifest = TaskResult.manifest(target, List.of(first, retried, empty));

        assertThat(manifest.getAttemptsList()).containsExactly(11L, 13L);
        List<Integer> keys = new ArrayList<>();
        log.saved.forEach((partition, records) -> {
            BlockTotals totals = BlockTotals.NONE;
            for (byte[] record :
                    records.subList(0, (int) manifest.getPartitions(partition).getEndOffset())) {
                Block block = Block.parse(record);
                if (manifest.getAttemptsList().contains(block.attempt())) {
                    totals = totals.plus(block.totals());
                    block.forEach((key, value) -> {
                        assertThat(KeyHash.partition(KeyHash.of(key), 7)).isEqualTo(partition);
                        keys.add(Ints.fromByteArray(key));
                    });
                }
            }
            assertThat(BlockTotals.of(manifest.getPartitions(partition))).isEqualTo(totals);
        });
        assertThat(keys.stream().distinct().count()).isEqualTo(keys.size()).isEqualTo(30_000);
    }

    @Test
    void stopsTakingEntriesWithinItsMemoryHoweverManyPartitions() {
        for (int partitions : new int[] {1, 100, Limits.PARTITIONS}) {
            TaskWriter task = new TaskWriter(log, new PushTarget(1, 2, partitions), 1, MEMORY_BYTES);
            int taken = 0;
            while (task.putAsync(Ints.toByteArray(taken), new byte[100]).isDone()) {
                assertThat(++taken * 100).isLessThan(MEMORY_BYTES);
            }
        }
    }

    @Test
    void threadsShareAWriterSoThatManyPartitionsGetFewBlocks() {
        assertThat(TaskWriter.writersFor(32, 12, 2L << 30)).isEqualTo(32);
        assertThat(TaskWriter.writersFor(32, 1024, 512 << 20)).isOne();

        PushTarget target = new PushTarget(1, 2, 1024);
        TaskWriter task = new TaskWriter(log, target, 1, 1L << 30);
        IntStream.range(0, 200_000).parallel().forEach(key -> task.put(Ints.toByteArray(key), new byte[50]));
        Manifest manifest = TaskResult.manifest(target, List.of(log.answerUntil(task.finish())));

        assertThat(States.keys(manifest)).isEqualTo(200_000);
        assertThat(log.saved)
                .hasSize(1024)
                .allSatisfy((partition, records) -> assertThat(records)
                        .singleElement()
                        .satisfies(record -> assertThat(Block.parse(record).totals())
                                .isEqualTo(BlockTotals.of(manifest.getPartitions(partition)))));
    }

    @Test
    void aLogThatIsBehindGetsEachPartitionsBlocksInLongRuns() {
        int partitions = 64;
        TaskWriter task = new TaskWriter(log, new PushTarget(1, 2, partitions), 1, 8 << 20);
        for (int key = 0; key < 400_000; key++) {
            log.answerUntil(task.putAsync(Ints.toByteArray(key), new byte[200]));
        }
        Manifest manifest =
                TaskResult.manifest(new PushTarget(1, 2, partitions), List.of(log.answerUntil(task.finish())));
        assertThat(States.keys(manifest)).isEqualTo(400_000);
        // The buffer is half of the memory, and an even share of it is 64 KiB.
        assertThat(States.bytes(manifest) / log.runs).isGreaterThan(48 << 10);
    }

    @Test
    void anAttemptWithAnUnknownAppendGivesNoResult() {
        TaskWriter task = new TaskWriter(log, new PushTarget(1, 2, 1), 1, MEMORY_BYTES);
        task.put(new byte[1], new byte[MEMORY_BYTES / 4]);
        log.answers.remove().result.completeExceptionally(new TarnException(ErrorCode.OUTCOME_UNKNOWN, "timeout"));

        assertThatThrownBy(() -> task.put(new byte[2], new byte[1])).hasMessageContaining("did not confirm");
        assertThatThrownBy(() -> await(task.finish())).hasMessageContaining("did not confirm");
        assertThat(log.saved.get(0)).hasSize(1);
    }

    @Test
    void anAbortEndsATaskThatWaitsForTheLogAndGivesUpItsBlocks() {
        PushTarget target = new PushTarget(1, 2, 1);
        BlockSender sender = new BlockSender(log, target.topic(), MEMORY_BYTES);
        TaskWriter task = new TaskWriter(sender, target, 1, MEMORY_BYTES);
        task.put(new byte[1], new byte[1]);
        CompletableFuture<TaskResult> finished = task.finish();

        sender.stop(new TarnException(ErrorCode.CONFLICT, "overtaken"));

        assertThatThrownBy(() -> finished.getNow(null)).hasMessageContaining("overtaken");
        assertThat(log.answers.remove().result).isCancelled();
    }

    @Test
    void theLargestValueFitsALogRecordAndALargerOneIsRefused() {
        TaskWriter task = new TaskWriter(log, new PushTarget(1, 2, 1), 1, 256 << 20);
        task.put(new byte[1], new byte[400_000]);
        task.put(new byte[Limits.KEY_BYTES], new byte[Limits.VALUE_BYTES]);

        assertThat(log.saved.get(0)).hasSize(2).allMatch(record -> record.length <= Limits.LOG_RECORD_BYTES);
        assertThatThrownBy(() -> task.put(new byte[2], new byte[Limits.VALUE_BYTES + 1]))
                .hasMessageContaining("limit");
    }

    @Test
    void anAsOfTimeNeedsItsZone() {
        assertThat(AsOf.parse("2030-01-31T03:00:00+01:00")
                        .request(null, null)
                        .join()
                        .getTimeMs())
                .isEqualTo(Instant.parse("2030-01-31T02:00:00Z").toEpochMilli());
        assertThatThrownBy(() -> AsOf.parse("2030-01-31T02:00:00")).hasMessageContaining("zone");
    }

    private TaskResult write(PushTarget target, long attempt, int from, int to) {
        TaskWriter task = new TaskWriter(log, target, attempt, MEMORY_BYTES);
        for (int key = from; key < to; key++) {
            log.answerUntil(task.putAsync(Ints.toByteArray(key), new byte[key % 300]));
        }
        return log.answerUntil(task.finish());
    }

    /** Saves each append at once, and answers when told to. */
    private static final class SlowLog implements Log {
        record Answer(CompletableFuture<Long> result, long offset) {}

        final Map<Integer, List<byte[]>> saved = new HashMap<>();
        final Queue<Answer> answers = new ArrayDeque<>();
        /** Of appends in a row to one partition. */
        int runs;

        private int lastPartition = -1;

        <T> T answerUntil(CompletableFuture<T> done) {
            while (!done.isDone()) {
                Answer answer = answers.remove();
                answer.result.complete(answer.offset);
            }
            return done.join();
        }

        @Override
        public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
            runs += partition == lastPartition ? 0 : 1;
            lastPartition = partition;
            List<byte[]> records = saved.computeIfAbsent(partition, unused -> new ArrayList<>());
            Answer answer = new Answer(new CompletableFuture<>(), records.size());
            records.add(value);
            answers.add(answer);
            return answer.result;
        }

        @Override
        public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
