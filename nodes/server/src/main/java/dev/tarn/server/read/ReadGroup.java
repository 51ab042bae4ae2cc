package dev.tarn.server.read;

import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.store.erasure.ErasureSieve;
import dev.tarn.store.lookup.ColdBatch;
import dev.tarn.store.lookup.DerivedValues;
import dev.tarn.store.lookup.EntryCopier;
import dev.tarn.store.lookup.ExcerptReader;
import dev.tarn.store.lookup.LookupBatch;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Requests that one thread has at hand, and looks up as one batch. Single keys then wait for memory side by side, as the
 * keys of a large request do, and share the cost of clocks and meters.
 */
final class ReadGroup {
    private static final int SMALL_REQUEST_BYTES = 1024;
    private static final int FULL_KEYS = 64;
    private static final int FULL_REQUESTS = 32;

    final LookupBatch lookups = new LookupBatch();
    final ErasureSieve sieve = new ErasureSieve();
    final EntryCopier copier = new EntryCopier(lookups);
    final ColdBatch cold = new ColdBatch(lookups);
    final LaneRoom room = new LaneRoom(this);

    final DerivedValues derived;

    /** When the first member came. */
    long startNanos;

    long startMs;

    /** For how long it had waited by then. */
    long waitedNanos;

    ReadTier lane = ReadTier.NETWORK;

    private final Catalog catalog;
    private final ExcerptReader excerpts;
    /** The members, and then spare ones. */
    private final List<BatchRead> reads = new ArrayList<>();

    private int size;

    ReadGroup(Catalog catalog, DerivedValues derived) {
        this.catalog = catalog;
        this.derived = derived;
        excerpts = new ExcerptReader(lookups, derived);
    }

    /** Large requests and projections are looked up alone. */
    static boolean isBatchable(ByteBuf request) {
        return request.readableBytes() <= SMALL_REQUEST_BYTES && !RequestCodec.hasView(request);
    }

    /** A new last member. */
    BatchRead add() {
        if (size == reads.size()) {
            reads.add(new BatchRead(catalog, this));
        }
        return reads.get(size++);
    }

    /** The last member takes its place. */
    void remove(int member) {
        reads.get(member).clear();
        Collections.swap(reads, member, --size);
    }

    BatchRead get(int member) {
        return reads.get(member);
    }

    int size() {
        return size;
    }

    boolean isFull() {
        return size >= FULL_REQUESTS || lookups.count() >= FULL_KEYS;
    }

    /** Starts bringing in the located entries. A view brings in only what it needs of them. */
    void prepareEntries() {
        if (size > 0 && !get(0).hasView()) {
            lookups.touch();
        }
    }

    ViewRead prepareView(DatasetView dataset, int schemaId, View view) {
        return new ViewRead(dataset, schemaId, view, excerpts, lookups.count());
    }

    void clear() {
        while (size > 0) {
            reads.get(--size).clear();
        }
        lookups.clear();
    }
}
