package dev.tarn.broker.kafka;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.ShareNotes;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;

/**
 * Puts a leader's appends through its {@link SaveWindow}, and has a slow save answered before its writer hangs up, since a new
 * connection would cost a busy node a handshake. That answer is Kafka's timeout, which leaves the outcome unknown: the writer
 * sends the batch again, and Kafka knows it for a repeat. Thread-safe.
 */
final class Admission {
    private static final long LEAST_WAIT_MS = 500;

    /** A pusher of release 0.6.0 names this timeout, but gives a silent connection up much sooner. */
    private static final long OLD_PUSH_TIMEOUT_MS = 15_000;

    private static final long OLD_PUSH_SILENCE_MS = 3_000;

    interface Answer extends Consumer<Map<TopicIdPartition, PartitionResponse>> {}

    /** Kafka's own handling of a request. */
    interface Append {
        void run(long waitMs, Answer answer);
    }

    private final SaveWindow window;

    Admission(SaveWindow window) {
        this.window = window;
    }

    void handle(
            long timeoutMs, short acks, Map<TopicIdPartition, MemoryRecords> batches, Answer answer, Append append) {
        TopicIdPartition first = batches.keySet().iterator().next();
        boolean isPush = KafkaLayout.isBatch(first.topic());
        Optional<ShareNotes.Ask> ask = acks == ShareNotes.ASKING_ACKS && isPush && batches.size() == 1
                ? ShareNotes.Ask.in(batches.values().iterator().next())
                : Optional.empty();
        if (ask.isPresent()) {
            window.ask(
                    CurrentRequest.connection(),
                    ask.get(),
                    share -> answer.accept(Map.of(
                            first, new PartitionResponse(Errors.INVALID_REQUIRED_ACKS, ShareNotes.note(share)))));
            return;
        }
        long waitMs = waitMs(timeoutMs, isPush, batches);
        if (!isPush && !KafkaLayout.isStream(first.topic())) {
            append.run(waitMs, answer);
            return;
        }
        // The records themselves must not be kept while they wait.
        TopicIdPartition[] partitions = batches.keySet().toArray(TopicIdPartition[]::new);
        int[] sizes =
                batches.values().stream().mapToInt(MemoryRecords::sizeInBytes).toArray();
        long bytes = Arrays.stream(sizes).asLongStream().sum();
        SaveWindow.Save save =
                isPush ? window.beginPush(CurrentRequest.connection(), bytes) : window.beginStream(bytes);
        AtomicBoolean ended = new AtomicBoolean();
        try {
            append.run(waitMs, results -> {
                if (!ended.getAndSet(true)) {
                    tell(window.end(save, savedBytes(partitions, sizes, results)), results);
                }
                answer.accept(results);
            });
        } catch (RuntimeException | Error failure) {
            if (!ended.getAndSet(true)) {
                var _ = window.end(save, 0);
            }
            throw failure;
        }
    }

    /** A producer without an id would append its batch twice, so it gets all the time that it has asked for. */
    private static long waitMs(long timeoutMs, boolean isPush, Map<TopicIdPartition, MemoryRecords> batches) {
        boolean repeatable = batches.entrySet().stream()
                .allMatch(batch -> KafkaLayout.isGuarded(batch.getKey().topic())
                        && batch.getValue().firstBatch().hasProducerId());
        if (!repeatable) {
            return timeoutMs;
        }
        long patienceMs = isPush && timeoutMs == OLD_PUSH_TIMEOUT_MS ? OLD_PUSH_SILENCE_MS : timeoutMs;
        // The last quarter is for the trip there and back.
        return Math.max(Math.min(timeoutMs, LEAST_WAIT_MS), patienceMs * 3 / 4 - CurrentRequest.ageMs());
    }

    private static long savedBytes(
            TopicIdPartition[] partitions, int[] sizes, Map<TopicIdPartition, PartitionResponse> results) {
        long saved = 0;
        for (int i = 0; i < partitions.length; i++) {
            PartitionResponse result = results.get(partitions[i]);
            saved += result != null && result.error == Errors.NONE ? sizes[i] : 0;
        }
        return saved;
    }

    private static void tell(long shareBytes, Map<TopicIdPartition, PartitionResponse> results) {
        results.values().stream()
                .filter(result -> result.error == Errors.NONE || result.error == Errors.REQUEST_TIMED_OUT)
                .findAny()
                .ifPresent(result -> result.errorMessage = ShareNotes.note(shareBytes));
    }
}
