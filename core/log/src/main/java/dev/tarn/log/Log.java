package dev.tarn.log;

import dev.tarn.proto.Members;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Appends to and reads the replicated log. No method blocks; any thread may call, and futures complete on any. */
public interface Log extends AutoCloseable {
    /** How long an append to a stream is tried. Later appends may be saved once it has been given up. */
    int STREAM_PATIENCE_MS = 15_000;

    /**
     * Completes with the record's offset once two regions have it on disk. One caller's appends to a partition are
     * saved in the order of its calls. Fails with OUTCOME_UNKNOWN when the record may be saved; any other code
     * means that it never will be, as with OVERLOADED when too much is waiting.
     *
     * <p>Cancelling an append to a batch topic frees what it holds. The record may be saved all the same.
     */
    CompletableFuture<Long> append(Topic topic, int partition, byte[] value);

    /** As {@link #append} for a record in each of these partitions, but with no future for each. */
    default void appendAll(Topic topic, int[] partitions, IntFunction<byte[]> values, Ends ends) {
        for (int i = 0; i < partitions.length; i++) {
            ends.await(i, append(topic, partitions[i], values.apply(i)));
        }
    }

    /** Hears once of each append of a batch. */
    interface Ends {
        /** The offset counts only if there is no failure. */
        void ended(int index, long offset, @Nullable Throwable failure);

        /**
         * Asked before each attempt to send a record of the batch, and must not block. Once the batch is no longer wanted, it
         * gives a record that changes nothing, to be sent in its place. An offset may then be that of either.
         */
        default Optional<byte[]> standIn() {
            return Optional.empty();
        }

        /** Asked before {@link #standIn}: for so long, the batch may have been given up unnoticed. It must not block. */
        default long doubtMs() {
            return 0;
        }

        /** Whether {@link #standIn} can ever give one. */
        default boolean mayBeGivenUp() {
            return false;
        }

        default void await(int index, CompletableFuture<Long> append) {
            append.whenComplete((offset, failure) -> ended(index, failure == null ? offset : -1, failure));
        }
    }

    /** As {@link #append}, for a caller that needs the record's append time too. */
    default CompletableFuture<Saved> appendTimed(Topic topic, int partition, byte[] value) {
        return append(topic, partition, value).thenCompose(offset -> {
            Cursor cursor = open(topic, partition, offset, LogRecord.NO_EPOCH);
            return cursor.next()
                    .whenComplete((records, failure) -> cursor.close())
                    .thenApply(records -> new Saved(offset, records.get(0).appendTimeMs()));
        });
    }

    /**
     * A new connection that stops at its first failed append, so that no partition saves a record of it without all
     * its earlier ones. The caller closes it.
     */
    default Log haltingOnFailure() {
        throw new UnsupportedOperationException("This log can't call appends back");
    }

    /** Says that the caller slows down by itself, so an overload needn't refuse its appends to this stream early. */
    default void bePatientWith(Topic stream) {}

    /** Reaches the log through these members' log nodes from now on, since those of the cluster file may be retired. */
    default void useNodesOf(Members recorded) {}

    /**
     * Says that the log's clock showed this time at most so long ago. From the first call on, an append to a stream
     * carries a deadline, and fails with OUTCOME_UNKNOWN only once the log would refuse it. Closing waits for that too.
     */
    default void tellTime(long logMs, long withinMs) {}

    /** The same log, with streams going by offsets even if this one goes by positions. */
    default Log byOffsets() {
        return this;
    }

    record Saved(long offset, long appendTimeMs) {}

    /**
     * Starts to read saved records from the caller's region's copy.
     *
     * @param lastEpoch the epoch of the record before {@code from}, or {@link LogRecord#NO_EPOCH}
     */
    Cursor open(Topic topic, int partition, long from, int lastEpoch);

    @Override
    void close();

    /** As {@link #close}, for a caller that must not wait for it. */
    default void closeSoon() {
        close();
    }

    /** Reads one partition in order, a bounded amount ahead of its caller. */
    interface Cursor extends AutoCloseable {
        /**
         * Completes with the next records, at least one, however long that takes; one call at a time. Fails with
         * NOT_FOUND if the position has been trimmed away, and with CORRUPT if the log was truncated under it.
         */
        CompletableFuture<List<LogRecord>> next();

        /** Says that it lacked no record a moment ago. While it hears that each second, it needn't look for a better copy. */
        default void keepsUp() {}

        /** A pending {@link #next} may then never complete. */
        @Override
        void close();
    }
}
