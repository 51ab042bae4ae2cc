package dev.tarn.client;

import dev.tarn.client.write.Way;
import dev.tarn.client.write.Writer;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Writes that stop at the first failure: none is saved without all the earlier ones of its key. So if they have ids,
 * sending them all again in a new sequence gives the result of one clean run. It has its own connection to the log,
 * which the client's other writes share where they meet its own at a key. It is for one thread at a time.
 */
public final class WriteSequence implements AutoCloseable {
    private static final int BATCH_WRITES = 2_000;
    private static final long BATCH_BYTES = 1 << 20;

    private final String name;
    private final Writer writer;
    private final Way way;
    /** Batches that reached the log. One that is refused on the way stops the count, and so all after it. */
    private final AtomicLong sent = new AtomicLong();

    private long submitted;

    @Internal
    public WriteSequence(String name, Writer writer, Way way) {
        this.name = name;
        this.writer = writer;
        this.way = way;
    }

    /** As {@link RawDataset#room}, and once no write waits for the verdict on an earlier one's window. */
    public CompletableFuture<Void> room() {
        return way.released().thenCompose(sent -> writer.room(name));
    }

    /** Whether a loader should send what it has gathered. The log refuses the end of a batch that is far beyond the dataset's quota. */
    @Internal
    public boolean isFull(int writes, long bytes) {
        return writes >= BATCH_WRITES || bytes >= BATCH_BYTES || writer.fillsQuota(name, writes, bytes);
    }

    /** The function encodes a batch of at least one. If it throws, it is called again with a dataset that is up to date. */
    public CompletableFuture<WriteResult> writeAsync(Function<Dataset, List<Write>> writes) {
        long number = submitted++;
        return WriteFuture.of(writer.write(
                name, writes.andThen(WriteSequence::notEmpty), () -> sent.compareAndSet(number, number + 1), way));
    }

    /** An empty batch would pass those that are queued, and miss its turn. */
    private static List<Write> notEmpty(List<Write> writes) {
        if (writes.isEmpty()) {
            throw new TarnException(ErrorCode.INVALID, "A batch of a sequence needs at least one write");
        }
        return writes;
    }

    @Internal
    public static TarnException halted() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The writes were not sent, since earlier ones failed");
    }

    @Internal
    public static TarnException closed() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The writes were not sent, since their sequence is closed");
    }

    /** Refuses the writes that aren't sent yet, and waits up to 15 s for the others unless its connection is shared. */
    @Override
    public void close() {
        way.close();
    }
}
