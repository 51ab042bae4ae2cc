package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Marks;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks the replicas whether a topic is still the only writer. The control state learns of a client of release 0.4.0 only seconds after its put. */
record OtherWriters(TarnClient client, Dataset dataset) {
    private static final int TRIES = 50;
    private static final Duration PAUSE = Duration.ofMillis(20);

    /** Throws UNAVAILABLE unless no other writer has saved a row in these writes' partitions before the call. Blocks. */
    void requireNone(List<Change> tombstones) {
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        List<Integer> partitions = tombstones.stream()
                .map(change -> placement.partition(change.key()))
                .distinct()
                .toList();
        // Only an append tells where a partition ends.
        List<Long> ends = await(StreamMarks.all(partitions.stream()
                .map(partition ->
                        client.log().append(Topic.stream(dataset), partition, MarkRecords.passing(dataset, List.of())))
                .toList()));
        Map<Integer, Long> open = new HashMap<>();
        Streams.forEachPair(partitions.stream(), ends.stream(), open::put);
        for (int tries = 0; tries < TRIES; tries++) {
            Map<Integer, CompletableFuture<List<Marks>>> asked =
                    Maps.toMap(open.keySet(), partition -> client.admin().marks(dataset, partition));
            asked.forEach((partition, answers) ->
                    open.computeIfPresent(partition, (_, end) -> isClear(await(answers), end) ? null : end));
            if (open.isEmpty()) {
                return;
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        throw new TarnException(
                ErrorCode.UNAVAILABLE, "Tombstones wait for replicas to show that the topic is the only writer");
    }

    private static boolean isClear(List<Marks> answers, long end) {
        return answers.stream().anyMatch(marks -> marks.getBelow() >= end)
                && answers.stream().allMatch(Marks::getOnlyWriter);
    }
}
