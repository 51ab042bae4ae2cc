package dev.tarn.client;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.write.RemoteCaller;
import dev.tarn.client.write.Writer;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A dataset's keys and values as bytes: the way to use a dataset of opaque bytes, and the stored form of a dataset of
 * records. A blocking write throws unless all of it is saved; an async one reports its outcome in the result. Keys are
 * copied, so the caller may use its lists and arrays again.
 */
public final class RawDataset {
    private final String name;
    private final ReadSource reader;
    private final Writer writer;

    RawDataset(String name, ReadSource reader, Writer writer) {
        this.name = name;
        this.reader = reader;
        this.writer = writer;
    }

    public ValueResult<byte[]> get(byte[] key) {
        return get(key, ReadOptions.DEFAULT);
    }

    public ValueResult<byte[]> get(byte[] key, ReadOptions options) {
        return getAll(List.of(key), options).only();
    }

    public CompletableFuture<ValueResult<byte[]>> getAsync(byte[] key, ReadOptions options) {
        return getAllAsync(List.of(key), options).thenApply(ReadResult::only);
    }

    public ReadResult<byte[]> getAll(List<byte[]> keys) {
        return getAll(keys, ReadOptions.DEFAULT);
    }

    public ReadResult<byte[]> getAll(List<byte[]> keys, ReadOptions options) {
        return reader.readBlocking(name, own(keys), null, options);
    }

    public CompletableFuture<ReadResult<byte[]>> getAllAsync(List<byte[]> keys, ReadOptions options) {
        return reader.read(name, own(keys), null, options);
    }

    /** Like {@link #getAll}, without copying each value to an array of its own. Close the result. */
    public ValueViews getViews(List<byte[]> keys, ReadOptions options) {
        return reader.viewsBlocking(name, own(keys), options);
    }

    public CompletableFuture<ValueViews> getViewsAsync(List<byte[]> keys, ReadOptions options) {
        return reader.read(name, own(keys), null, options, Function.identity());
    }

    /** The parameters are as for {@link #getAllAsync(Function, View, ReadOptions)}. */
    public CompletableFuture<ValueViews> getViewsAsync(
            Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return reader.read(name, keys.andThen(RawDataset::copy), view, options, Function.identity());
    }

    /**
     * For callers whose keys depend on the dataset's key columns.
     *
     * @param keys encodes the keys. It is called again if the client turns out to have known an outdated dataset.
     * @param view what to return in place of whole values
     */
    public CompletableFuture<ReadResult<byte[]>> getAllAsync(
            Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return reader.read(name, keys.andThen(RawDataset::copy), view, options);
    }

    /** A read outlives a caller that was interrupted, and may answer other callers and fill the cache. */
    private static Function<Dataset, List<byte[]>> own(List<byte[]> keys) {
        List<byte[]> copy = copy(keys);
        return dataset -> copy;
    }

    private static List<byte[]> copy(List<byte[]> keys) {
        List<byte[]> copy = new ArrayList<>(keys.size());
        keys.forEach(key -> copy.add(key.clone()));
        return copy;
    }

    public void put(byte[] key, byte[] value) {
        write(List.of(Write.put(key, value)));
    }

    public void delete(byte[] key) {
        write(List.of(Write.delete(key)));
    }

    public void write(List<Write> writes) {
        writer.requireMayBlock();
        await(writeAsync(writes)).requireSaved();
    }

    /** Completes once under 16 MiB are unsaved. A lone writer that awaits it before each batch is never refused for load. */
    public CompletableFuture<Void> room() {
        return writer.room(name);
    }

    /** For writes that must not be saved past a failed one. Close it after them. */
    public WriteSequence sequence() {
        return writer.sequence(name);
    }

    /** Checks the whole batch, then sends it. One client's writes to a key are saved in the order of its calls. */
    public CompletableFuture<WriteResult> writeAsync(List<Write> writes) {
        return writeAsync(writes, null);
    }

    /** Later reads in the session show the writes that were saved. */
    public CompletableFuture<WriteResult> writeAsync(List<Write> writes, @Nullable Session session) {
        List<Write> copy = List.copyOf(writes);
        return writeAsync(dataset -> copy, session);
    }

    /**
     * For callers whose writes depend on the dataset's schemas.
     *
     * @param writes encodes the batch. If it throws, it is called again with a dataset that is up to date.
     */
    public CompletableFuture<WriteResult> writeAsync(Function<Dataset, List<Write>> writes, @Nullable Session session) {
        return WriteFuture.of(writer.write(name, List.of(), writes, session));
    }

    /**
     * The same on behalf of another, who may give up before the batch is saved.
     *
     * @param lastRefusal is asked once nothing else keeps the batch from the log, and again before each attempt to send it.
     *     It must not block
     */
    public CompletableFuture<WriteResult> writeAsync(
            Function<Dataset, List<Write>> writes,
            @Nullable Session session,
            Supplier<Optional<TarnException>> lastRefusal) {
        return writer.write(name, writes, session, lastRefusal);
    }

    /** The same for a gateway, which needs each write's offset, by its index. It fails unless all are saved. */
    @Internal
    public CompletableFuture<Map<Integer, Long>> save(
            Function<Dataset, List<Write>> writes, Session session, RemoteCaller caller) {
        Map<Integer, Long> positions = new ConcurrentHashMap<>(1);
        return writer.write(name, writes, session, caller, (index, offset, failure) -> positions.put(index, offset))
                .thenApply(result -> {
                    result.requireSaved();
                    return positions;
                });
    }
}
