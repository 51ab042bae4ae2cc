package dev.tarn.controller;

import dev.tarn.log.LogAdmin;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.Partitions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** In an existing Kafka a gap between records ages no write id, so a cut must keep more of a partition that has had one. */
final class StreamGaps {
    /** Records in two slots that are side by side have no gap between them. */
    private static final long SLOT_MS = Limits.STEADY_GAP_MS / 2;

    private static final long NEEDED_MS = Limits.ID_WINDOW_MS + Limits.STEADY_FOR_MS + Limits.STEADY_GAP_MS;

    private StreamGaps() {}

    /** These offsets where the records between the two times have outlasted all earlier ids, and otherwise the trim marks. */
    static CompletableFuture<List<Long>> keepFrom(
            LogAdmin admin, Dataset dataset, List<Long> offsets, long fromMs, long untilMs) {
        return StreamMarks.all(IntStream.range(0, (int) ((untilMs - fromMs) / SLOT_MS))
                        .mapToObj(slot -> filled(admin, dataset, offsets.size(), fromMs + slot * SLOT_MS))
                        .toList())
                .thenApply(slots -> IntStream.range(0, offsets.size())
                        .mapToObj(partition -> steadyMs(slots, partition) >= NEEDED_MS
                                ? offsets.get(partition)
                                : Partitions.at(dataset.getTrimList(), partition))
                        .toList());
    }

    /** Whether each partition has a record in the slot. */
    private static CompletableFuture<List<Boolean>> filled(
            LogAdmin admin, Dataset dataset, int partitions, long slotMs) {
        return admin.timesFrom(Topic.stream(dataset.getId()), partitions, slotMs)
                .thenApply(times -> times.stream()
                        .map(timeMs -> timeMs >= 0 && timeMs < slotMs + SLOT_MS)
                        .toList());
    }

    /** A slot counts if both of its neighbours have records too, since only then does no gap reach into it. */
    private static long steadyMs(List<List<Boolean>> slots, int partition) {
        return SLOT_MS
                * IntStream.range(1, slots.size() - 1)
                        .filter(slot ->
                                slots.subList(slot - 1, slot + 2).stream().allMatch(filled -> filled.get(partition)))
                        .count();
    }
}
