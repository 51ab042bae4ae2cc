package dev.tarn.client;

import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyPlacement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** For the rare read that may lack no saved write at all. */
public final class StreamEnds {
    private StreamEnds() {}

    /**
     * From then on the session's reads of these keys show every write that was saved before this call. It appends a heartbeat
     * to each of their partitions, so it takes as long as a write, and needs that right.
     */
    public static CompletableFuture<Dataset> reach(
            TarnClient client, String dataset, Function<Dataset, List<byte[]>> keys, Session session) {
        return client.admin().describe(dataset).thenCompose(found -> {
            session.bind(found);
            byte[] heartbeat = StreamMarks.heartbeat(found);
            List<CompletableFuture<Void>> marks = keys.apply(found).stream()
                    .map(KeyPlacement.of(found.getSpec())::partition)
                    .distinct()
                    .map(partition -> client.log()
                            .append(Topic.stream(found), partition, heartbeat)
                            .thenAccept(offset -> session.demand(partition, offset + 1)))
                    .toList();
            return StreamMarks.all(marks).handle((done, failure) -> {
                if (failure != null) {
                    throw Cut.unanswered(failure);
                }
                return found;
            });
        });
    }
}
