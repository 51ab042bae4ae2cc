package dev.tarn.push;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.tarn.client.Internal;
import dev.tarn.proto.Manifest;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.KeySketch;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * What one attempt at a task wrote, all of it saved. It counts only if it is handed to {@link PushJob#seal}.
 *
 * @param rowsChecksum the same for the same rows, in any order, compressed or not, and whichever are erased
 * @param formerChecksum what release 0.4.0 gave in its place, by which a repeat of that release's push is known
 * @param erasedRows how many it left out because their keys are erased
 * @param deletes how many keys of a patch it deleted
 * @param keySketch the bytes of a {@link KeySketch} of its rows
 * @param cells how many of its rows fill each column
 */
@SuppressWarnings("ArrayRecordComponent") // Any of Spark's serializers can carry an array.
public record TaskResult(
        long attempt,
        boolean compressed,
        long rowsChecksum,
        long formerChecksum,
        long erasedRows,
        long deletes,
        byte[] keySketch,
        CellCounter.Counts cells,
        List<Written> partitions)
        implements Serializable {
    /** The attempt's blocks in a partition lie below {@code endOffset}. */
    public record Written(int partition, BlockTotals totals, long endOffset) implements Serializable {}

    @Internal
    public TaskResult withRowsChecksum(long checksum) {
        return new TaskResult(
                attempt, compressed, checksum, formerChecksum, erasedRows, deletes, keySketch, cells, partitions);
    }

    static KeySketch keys(Collection<TaskResult> results) {
        KeySketch all = new KeySketch();
        results.forEach(result -> all.addAll(ByteString.copyFrom(result.keySketch)));
        return all;
    }

    static long erasedRows(Collection<TaskResult> results) {
        return results.stream().mapToLong(result -> result.erasedRows).sum();
    }

    static Manifest manifest(PushTarget target, Collection<TaskResult> results) {
        int partitions = target.partitions();
        boolean compressed = target.dictionary() != null;
        BlockTotals[] totals = new BlockTotals[partitions];
        Arrays.fill(totals, BlockTotals.NONE);
        long[] endOffsets = new long[partitions];
        // Even a partition without keys needs its dictionary, which a checkpoint goes on with.
        Arrays.fill(endOffsets, compressed ? 1 : 0);
        Manifest.Builder manifest = Manifest.newBuilder();
        for (TaskResult result : results) {
            checkArgument(result.compressed == compressed, "A task was started before the push was compressed");
            if (!result.partitions.isEmpty()) {
                manifest.addAttempts(result.attempt);
            }
            for (Written written : result.partitions) {
                totals[written.partition] = totals[written.partition].plus(written.totals);
                endOffsets[written.partition] = Math.max(endOffsets[written.partition], written.endOffset);
            }
        }
        for (int partition = 0; partition < partitions; partition++) {
            manifest.addPartitions(totals[partition].toManifest(endOffsets[partition]));
        }
        return manifest.setCompressed(compressed)
                .setDeletedKeys(results.stream().mapToLong(TaskResult::deletes).sum())
                .setFormerRowsChecksum(
                        results.stream().mapToLong(TaskResult::formerChecksum).sum())
                .setRowsChecksum(
                        results.stream().mapToLong(TaskResult::rowsChecksum).sum())
                .build();
    }
}
