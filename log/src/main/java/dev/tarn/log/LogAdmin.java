package dev.tarn.log;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What controllers do to the log. No method blocks, and each may be repeated. Lists are per partition. */
public interface LogAdmin extends AutoCloseable {
    /** Gives each partition a copy in every region, those that are down included. */
    CompletableFuture<Void> create(Topic topic, int partitions);

    /** The same, and the named region's copies lead while they are in sync. An unknown name has no effect. */
    default CompletableFuture<Void> create(Topic topic, int partitions, String leadingRegion) {
        return create(topic, partitions);
    }

    CompletableFuture<Void> delete(Topic topic);

    CompletableFuture<Set<Topic>> topics();

    CompletableFuture<List<Long>> startOffsets(Topic topic, int partitions);

    /** Never past the last saved record. A deposed broker may answer too low. */
    CompletableFuture<List<Long>> endOffsets(Topic topic, int partitions);

    /**
     * The first record appended at or after a time, or the end as it was before the search. Fails with CONFLICT if the
     * records' times are seen to be out of order there.
     */
    CompletableFuture<List<Long>> offsetsAt(Topic topic, int partitions, long timeMs);

    /** Deletes the records below the offsets. */
    CompletableFuture<Void> trim(Topic topic, List<Long> offsets);

    @Override
    void close();
}
