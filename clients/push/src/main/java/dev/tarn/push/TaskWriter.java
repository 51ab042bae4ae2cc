package dev.tarn.push;

import static com.google.common.base.Preconditions.checkState;

import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.KeySketch;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.batch.PushedDeletes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at one task of a push: it packs keys and values into a block per partition, and appends those to the
 * batch log. Several threads may add entries at once, and {@link #finish} comes after them all.
 *
 * <p>Each block carries the attempt's id, and servers load only the attempts that the manifest names. So an attempt
 * that fails or is abandoned needs no cleaning up. A failed append is never repeated, since it may have been saved: the
 * attempt gives no result, and the task must start again with a new writer.
 */
public final class TaskWriter {
    private static final CompletableFuture<Void> ROOM = CompletableFuture.completedFuture(null);

    /** A builder's array is up to twice its content, so the blocks that are being filled take a quarter of the buffer. */
    private static final int BLOCKS_PER_SHARE = 8;

    private final BlockSender sender;
    private final KeyPlacement placement;
    private final Coding coding;
    private final boolean compressed;
    private final PushTarget target;
    private final long attempt;
    private final long blockBytes;
    private final @Nullable BlockBuilder[] blocks;
    /** Each guards the block of its partition. */
    private final Object[] locks;

    /** Guarded by itself. */
    private final Runs runs;

    /** Of the compressed and the erased rows, as they were given. Two runs may store those differently. */
    private final LongAdder rawChecksum = new LongAdder();

    /** Of the compressed rows, as release 0.4.0 summed them. */
    private final LongAdder formerChecksum = new LongAdder();

    private final LongAdder deletes = new LongAdder();
    private final KeySketch sketch = new KeySketch();
    private final CellCounter cells;

    private final LongAdder erasedRows = new LongAdder();
    private final AtomicLongArray endOffsets;
    /** Blocks that aren't saved yet, plus one until {@link #finish}. */
    private final AtomicInteger unsaved = new AtomicInteger(1);

    private final CompletableFuture<Void> allSaved = new CompletableFuture<>();
    private boolean finished;

    /**
     * A writer in another process than the {@link PushJob}'s.
     *
     * @param attempt random, and not used before
     * @param memoryBytes about the most that it holds
     */
    public TaskWriter(Log log, PushTarget target, long attempt, long memoryBytes) {
        this(log, target, attempt, memoryBytes, target.partitions());
    }

    /** The same, for keys that fall in only so many of the partitions, which leaves it room for larger blocks. */
    public TaskWriter(Log log, PushTarget target, long attempt, long memoryBytes, int partitions) {
        this(new BlockSender(log, target.topic(), memoryBytes / 2), target, attempt, memoryBytes / 2, partitions);
    }

    TaskWriter(BlockSender sender, PushTarget target, long attempt, long bufferBytes) {
        this(sender, target, attempt, bufferBytes, target.partitions());
    }

    private TaskWriter(BlockSender sender, PushTarget target, long attempt, long bufferBytes, int partitions) {
        this.placement = target.placement();
        this.coding = target.coding();
        this.target = target;
        this.compressed = target.dictionary() != null;
        this.cells = new CellCounter(target.counted());
        this.sender = sender;
        this.attempt = attempt;
        this.blockBytes = bufferBytes / partitions / BLOCKS_PER_SHARE;
        this.runs = new Runs(bufferBytes * 3 / 4);
        this.blocks = new BlockBuilder[target.partitions()];
        this.locks = Stream.generate(Object::new).limit(blocks.length).toArray();
        this.endOffsets = new AtomicLongArray(target.partitions());
    }

    /**
     * How many writers some threads should share, within one budget of memory. The log syncs each run, so with many
     * partitions a few writers with long runs beat one for each thread.
     */
    public static int writersFor(int threads, int partitions, long bufferBytes) {
        long withLongRuns = bufferBytes / partitions / Runs.LONGEST_BYTES;
        return (int) Math.max(1, Math.min(threads, withLongRuns));
    }

    /** Adds an entry, and waits while the log is behind. */
    public void put(byte[] key, byte[] value) {
        TarnClient.await(putAsync(key, value));
    }

    /** For a patch of a dataset of records: the key is absent as of the patch's cut. It waits as {@link #put} does. */
    public void delete(byte[] key) {
        delete(key, PushedDeletes.NO_ORDER);
    }

    /** The same for a dataset with an order column. Later writes of a lower order are ignored. */
    public void delete(byte[] key, long order) {
        TarnClient.await(deleteAsync(key, order));
    }

    /** As {@link #putAsync}. The order may be {@link PushedDeletes#NO_ORDER}. */
    public CompletableFuture<Void> deleteAsync(byte[] key, long order) {
        if (!target.takesDeletes()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Only a patch of a dataset of records can delete keys. Stream the delete instead");
        }
        return putAsync(key, PushedDeletes.value(key, order));
    }

    /**
     * Adds an entry. Wait for the result before adding the next: it completes when there is room, and fails once the
     * attempt has. Throws TOO_LARGE for a key or value past the limits.
     */
    public CompletableFuture<Void> putAsync(byte[] key, byte[] value) {
        checkState(!finished, "The task is finished");
        if (allSaved.isCompletedExceptionally()) {
            return allSaved.copy();
        }
        if (target.omits(key)) {
            erasedRows.increment();
            rawChecksum.add(BlockTotals.term(key, value));
            return ROOM;
        }
        if (!target.takesDeletes() || !PushedDeletes.isOne(value)) {
            sketch.add(key);
            cells.add(key, value);
        } else {
            deletes.increment();
        }
        int partition = placement.partition(key);
        byte[] stored = target.patch() ? PackedValues.escapeForAnyBase(value) : coding.encode(value);
        if (compressed) {
            formerChecksum.add((KeyHash.of(key) | 1) * KeyHash.of(value));
            rawChecksum.add(BlockTotals.term(key, value));
        }
        synchronized (locks[partition]) {
            return add(partition, key, stored);
        }
    }

    /** For a backup's deltas: adds an entry as it is to be stored, in the partition of the key that it belongs to. Blocks. */
    @Internal
    public void putStored(byte[] owner, byte[] key, byte[] stored) {
        int partition = placement.partition(owner);
        CompletableFuture<Void> room = allSaved.isCompletedExceptionally() ? allSaved : ROOM;
        if (!room.isCompletedExceptionally() && !target.omits(owner)) {
            synchronized (locks[partition]) {
                room = add(partition, key, stored);
            }
        }
        TarnClient.await(room);
    }

    private CompletableFuture<Void> add(int partition, byte[] key, byte[] stored) {
        BlockBuilder block = blocks[partition];
        if (block == null) {
            block = new BlockBuilder(attempt);
            blocks[partition] = block;
        }
        CompletableFuture<Void> room = block.fits(key, stored) ? ROOM : queue(partition, block);
        block.add(key, stored);
        boolean full = block.size() >= Math.min(blockBytes, BlockBuilder.TARGET_BYTES);
        return full ? queue(partition, block) : room;
    }

    /** Sends what is left, and completes once every block is saved. */
    public CompletableFuture<TaskResult> finish() {
        checkState(!finished, "The task is finished");
        finished = true;
        synchronized (runs) {
            for (int partition = 0; partition < blocks.length; partition++) {
                BlockBuilder block = blocks[partition];
                if (block != null && !block.isEmpty()) {
                    runs.add(partition, block.finish());
                }
            }
            while (!runs.isEmpty()) {
                send(runs.takeLongest());
            }
        }
        countSaved();
        return allSaved.thenApply(unused -> result());
    }

    /** Blocks gather until they are worth a sync, and further while the log is behind. */
    private CompletableFuture<Void> queue(int partition, BlockBuilder builder) {
        byte[] block = builder.finish();
        CompletableFuture<Void> room = ROOM;
        synchronized (runs) {
            runs.add(partition, block);
            while (runs.isFull() || (runs.hasLongOne() && sender.hasRoom())) {
                room = send(runs.takeLongest());
            }
        }
        return room;
    }

    private CompletableFuture<Void> send(Runs.Run run) {
        CompletableFuture<Void> admitted = ROOM;
        for (byte[] block : run.blocks) {
            admitted = send(run.partition, block);
        }
        return admitted;
    }

    private CompletableFuture<Void> send(int partition, byte[] block) {
        unsaved.incrementAndGet();
        BlockSender.Send send = sender.send(partition, block);
        send.saved().whenComplete((offset, failure) -> {
            if (failure == null) {
                endOffsets.accumulateAndGet(partition, offset + 1, Math::max);
                countSaved();
            } else {
                allSaved.completeExceptionally(attemptFailed(TarnException.from(failure)));
            }
        });
        return send.admitted();
    }

    /** Whatever became of the block, the attempt's outcome is known: it doesn't count. */
    private static TarnException attemptFailed(TarnException cause) {
        return cause.code() == ErrorCode.OUTCOME_UNKNOWN
                ? new TarnException(ErrorCode.UNAVAILABLE, "The log did not confirm a part of the push", cause)
                : cause;
    }

    private void countSaved() {
        if (unsaved.decrementAndGet() == 0) {
            allSaved.complete(null);
        }
    }

    private TaskResult result() {
        List<TaskResult.Written> written = new ArrayList<>();
        for (int partition = 0; partition < blocks.length; partition++) {
            BlockBuilder block = blocks[partition];
            if (block != null && block.totals().keys() > 0) {
                written.add(new TaskResult.Written(partition, block.totals(), endOffsets.get(partition)));
            }
        }
        long plain = compressed
                ? 0
                : written.stream().mapToLong(part -> part.totals().checksum()).sum();
        return new TaskResult(
                attempt,
                compressed,
                plain + rawChecksum.sum(),
                plain + formerChecksum.sum(),
                erasedRows.sum(),
                deletes.sum(),
                sketch.toBytes().toByteArray(),
                cells.counts(),
                List.copyOf(written));
    }
}
