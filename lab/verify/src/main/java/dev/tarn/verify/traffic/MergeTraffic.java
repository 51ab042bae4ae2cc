package dev.tarn.verify.traffic;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Event.Merge;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.history.Tallies;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.apache.avro.generic.GenericRecord;

/**
 * Adds to counters and appends to lists, one merge at a time for each key. A merge has an id, and is sent again from any
 * region until it is saved, and now and then once more. One session reads them all, wandering between the regions. It
 * runs on the loop.
 *
 * @param anyClient of a region that has joined
 * @param onDataset hears of each state that a read showed
 * @param times gives each write's event time or order, or 0 for none
 */
record MergeTraffic(
        String dataset,
        Loop loop,
        RandomGenerator random,
        History history,
        Supplier<TarnClient> anyClient,
        Consumer<Dataset> onDataset,
        Session session,
        List<Long> keys,
        LongSupplier times) {
    private static final long LONGEST_PAUSE_MS = 600;
    private static final int REPEAT_ONE_IN = 4;

    /** On a dataset without an order column, and with no event times. */
    MergeTraffic(
            String dataset,
            Loop loop,
            RandomGenerator random,
            History history,
            Supplier<TarnClient> anyClient,
            Consumer<Dataset> onDataset,
            Session session) {
        this(dataset, loop, random, history, anyClient, onDataset, session, Tallies.KEYS, () -> 0);
    }

    /** Completes once the stop has, and every merge is saved. */
    CompletableFuture<Void> run(CompletableFuture<?> stop) {
        List<CompletableFuture<Void>> writers =
                keys.stream().map(key -> mergeOn(key, 1, -1, stop)).toList();
        return readOn(stop).thenCompose(_ -> CompletableFuture.allOf(writers.toArray(CompletableFuture<?>[]::new)));
    }

    private CompletableFuture<Void> mergeOn(long key, long serial, long lastOffset, CompletableFuture<?> stop) {
        if (stop.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        long id = serial * keys.size() - key;
        Merge sent =
                new Merge(id, key, loop.nowMs(), Long.MAX_VALUE, lastOffset + 1, Long.MAX_VALUE, times.getAsLong());
        history.add(sent);
        return save(sent, true).thenCompose(saved -> {
            history.add(saved);
            return (random.nextInt(REPEAT_ONE_IN) == 0 ? save(sent, false) : CompletableFuture.completedFuture(saved))
                    .thenComposeAsync(_ -> mergeOn(key, serial + 1, saved.highestOffset(), stop), this::afterPause);
        });
    }

    /** Completes on the loop. */
    private CompletableFuture<Merge> save(Merge sent, boolean firstCopy) {
        TarnClient client = anyClient.get();
        Session own = Session.implicit();
        return client.records(dataset)
                .writeAsync(List.of(write(sent).withId("merge-" + sent.id())), own)
                .thenComposeAsync(
                        result -> {
                            if (!result.saved()) {
                                return CompletableFuture.completedFuture(sent)
                                        .thenComposeAsync(_ -> save(sent, false), this::afterPause);
                            }
                            // Not sooner: a client that has just joined has no state yet.
                            int partitions = client.admin()
                                    .state()
                                    .getDatasetsOrThrow(dataset)
                                    .getSpec()
                                    .getPartitions();
                            long offset = own.position(Keys.partition(sent.key(), partitions)) - 1;
                            long lowest = firstCopy ? offset : sent.lowestOffset();
                            return CompletableFuture.completedFuture(new Merge(
                                    sent.id(), sent.key(), sent.startMs(), loop.nowMs(), lowest, offset, sent.time()));
                        },
                        loop);
    }

    private static RecordWrite write(Merge merge) {
        long key = merge.key();
        List<Long> items = List.of(merge.id());
        UnaryOperator<RecordWrite> timed =
                write -> merge.time() == 0 ? write : write.at(Instant.ofEpochMilli(merge.time()));
        return switch (Tallies.kind(key, merge.id())) {
            case ADD -> timed.apply(RecordWrite.add(key, Map.of("count", 1L)));
            case APPEND -> timed.apply(RecordWrite.append(key, Map.of("items", items), Tallies.KEEP_LAST));
            case PUT -> RecordWrite.put(key, Map.of("count", merge.id(), "items", items, "time", merge.time()));
            case SET -> RecordWrite.set(key, Map.of("count", merge.id(), "time", merge.time()));
            case DELETE -> RecordWrite.delete(key, merge.time());
        };
    }

    /** A read that fails is left out, since the other traffic judges Served. */
    private CompletableFuture<Void> readOn(CompletableFuture<?> stop) {
        return stop.isDone()
                ? CompletableFuture.completedFuture(null)
                : read(anyClient.get(), false)
                        .exceptionally(_ -> null)
                        .thenComposeAsync(_ -> readOn(stop), this::afterPause);
    }

    CompletableFuture<Void> read(TarnClient client, boolean settled) {
        long startMs = loop.nowMs();
        return client.records(dataset)
                .getAllAsync(keys, ReadOptions.in(session))
                .thenAcceptAsync(result -> note(result, startMs, settled), loop);
    }

    private void note(ReadResult<GenericRecord> result, long startMs, boolean settled) {
        onDataset.accept(result.dataset());
        for (int i = 0; i < keys.size(); i++) {
            GenericRecord row = result.values().get(i);
            List<?> items = row == null ? List.of() : (List<?>) row.get("items");
            history.add(new Event.TallyRead(
                    keys.get(i),
                    startMs,
                    loop.nowMs(),
                    result.version(),
                    result.lagMs(),
                    row == null ? 0 : (Long) row.get("count"),
                    items.stream().map(Long.class::cast).toList(),
                    settled));
        }
    }

    private void afterPause(Runnable step) {
        loop.execute(() -> loop.schedule(random.nextLong(LONGEST_PAUSE_MS), step));
    }
}
