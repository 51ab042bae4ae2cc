package dev.tarn.server.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.UpdateCodec;
import dev.tarn.server.read.PartitionReads.Held;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.store.EntryCopier;
import dev.tarn.store.ExcerptReader;
import dev.tarn.store.ExcerptTable;
import dev.tarn.store.LookupBatch;
import io.netty.buffer.ByteBuf;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thread's work on one request after another: {@link #parse}, {@link #locate}, {@link #answer}, {@link #clear}. */
final class BatchRead {
    private static final Outcome[] OUTCOMES = Outcome.values();
    /** Entries go out as stored only in a reply so far below the limit that their keys and headers don't matter. */
    private static final int MAX_STORED_BYTES = Limits.REQUEST_BYTES / 2;

    private final Catalog catalog;
    private final Loop loop;
    private final RequestCodec request = new RequestCodec();
    private final PartitionReads partitions = new PartitionReads();
    private final LookupBatch lookups = new LookupBatch();
    private final EntryCopier copier = new EntryCopier(lookups);
    private final MathChoice math;
    private final ExcerptReader excerpts;
    /** By partition, the position that would let a refused key be answered. */
    private final Map<Integer, Long> awaitedPositions = new HashMap<>();
    /** Per key, its number among the look-ups, or the complement of its refusal's ordinal. */
    private int[] slots = {};

    private long[] hashes = {};
    private int replyBytes;
    private long freshAsOfMs;
    /** The same for the replicas that lack what the request asks for. */
    private long behindFreshAsOfMs;

    private @Nullable DatasetView dataset;

    BatchRead(Catalog catalog, Loop loop, ExcerptTable excerptTable, MathChoice math) {
        this.math = math;
        this.catalog = catalog;
        this.loop = loop;
        excerpts = new ExcerptReader(lookups, excerptTable);
    }

    void parse(ByteBuf encoded) {
        request.read(encoded);
        DatasetView found = catalog.dataset(request.datasetId());
        if (found == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "This server doesn't know the dataset");
        }
        dataset = found;
    }

    /** Decides which keys can be answered here, and finds them in the indexes. */
    void locate() {
        DatasetView found = source();
        // A replica may hold a new version a moment before the catalog lists it.
        behindFreshAsOfMs = found.controlFreshAsOfMs(found.currentVersion());
        freshAsOfMs = request.version() < found.currentVersion()
                ? found.controlFreshAsOfMs(request.version())
                : behindFreshAsOfMs;
        if (slots.length < request.count()) {
            slots = new int[request.count()];
            hashes = new long[request.count()];
        }
        for (int key = 0; key < request.count(); key++) {
            hashes[key] = KeyHash.of(request.keyBytes(), request.keyOffset(key), request.keyLength(key));
        }
        for (int key = 0; key < request.count(); key++) {
            slots[key] = admit(key);
        }
        lookups.locate();
    }

    private int admit(int key) {
        Held held = heldFor(key);
        if (held == null) {
            return refused(partitions.refusal());
        }
        long needed = Math.max(held.version().minPosition(), request.minPosition(key));
        if (held.state().position() < needed) {
            return refuseAsBehind(held, needed);
        }
        freshAsOfMs = Math.min(freshAsOfMs, held.freshAsOfMs());
        return lookups.add(
                request.keyBytes(), request.keyOffset(key), request.keyLength(key), hashes[key], held.source());
    }

    private int refuseAsBehind(Held held, long needed) {
        awaitedPositions.merge(held.partition(), needed, Math::max);
        behindFreshAsOfMs = Math.min(behindFreshAsOfMs, held.freshAsOfMs());
        return refused(held.state().position() < held.version().minPosition() ? Outcome.NO_VERSION : Outcome.BEHIND);
    }

    @SuppressWarnings("EnumOrdinal")
    private static int refused(Outcome cause) {
        return ~cause.ordinal();
    }

    /** Whether the request knows of a version or a write that should arrive here soon. */
    boolean isAhead() {
        return request.version() > source().currentVersion() || !awaitedPositions.isEmpty();
    }

    WaitingReads.Goal awaited() {
        return new WaitingReads.Goal(request.datasetId(), request.version(), Map.copyOf(awaitedPositions));
    }

    /** Starts all the disk reads at once, so that they overlap. Returns how many. */
    int startLoading() {
        int started = 0;
        for (int slot = 0; slot < located(); slot++) {
            if (!lookups.isResident(slot)) {
                lookups.startLoading(slot);
                started++;
            }
        }
        return started;
    }

    /** The whole reply, which the caller must send. */
    ByteBuf answer(Exchange exchange) {
        ViewRead view = prepareValues();
        int valueBytes = view == null ? (int) Math.min(lookups.locatedBytes(), Limits.REQUEST_BYTES) : 0;
        ByteBuf out = exchange.allocate(
                ReplyCodec.HEADER_BYTES + request.count() * ReplyCodec.MAX_ANSWER_HEAD_BYTES + valueBytes);
        try {
            int start = out.writerIndex();
            out.writerIndex(start + ReplyCodec.HEADER_BYTES);
            boolean asStored = request.asStored() && view == null && valueBytes <= MAX_STORED_BYTES;
            int storedBytes = asStored ? copyEntries(out, valueBytes) : 0;
            writeAnswers(out, view, storedBytes);
            replyBytes = out.writerIndex() - start;
            // Last, so that the lag covers any time spent above.
            ReplyCodec.writeHeader(
                    out.writerIndex(start), source().currentVersion(), lagMs(), request.count(), storedBytes);
            return out.writerIndex(start + replyBytes);
        } catch (RuntimeException e) {
            out.release();
            throw e;
        }
    }

    /** Starts bringing in what the answers will read. Null unless the request has a view. */
    private @Nullable ViewRead prepareValues() {
        View wanted = request.view();
        if (wanted == null) {
            lookups.touch();
            return null;
        }
        return new ViewRead(source(), wanted, math, excerpts, located());
    }

    private int copyEntries(ByteBuf out, int room) {
        int mark = source().codec().isBytes() ? EntryCopier.NO_MARK : UpdateCodec.UNFINISHED;
        int copied = copier.copy(MemorySegment.ofBuffer(out.internalNioBuffer(out.writerIndex(), room)), mark);
        out.writerIndex(out.writerIndex() + copied);
        return copied;
    }

    private void writeAnswers(ByteBuf out, @Nullable ViewRead view, int storedBytes) {
        CheckedAnswers checked = new CheckedAnswers(lookups, source().codec(), view, out, storedBytes);
        for (int key = 0; key < request.count(); key++) {
            int slot = slots[key];
            if (slot < 0) {
                ReplyCodec.writeAnswerHead(out, OUTCOMES[~slot], 0, 0);
            } else if (storedBytes > 0 && copier.copiedBytes(slot) > 0) {
                ReplyCodec.writeEntryHead(out, copier.copiedBytes(slot), copier.headerBytes(slot));
            } else {
                checked.write(slot, requireNonNull(heldFor(key)));
            }
        }
    }

    private long lagMs() {
        if (located() == 0 && !isAhead()) {
            return 0;
        }
        // One is added for the clock's rounding.
        return loop.nowMs() + 1 - (located() == 0 ? behindFreshAsOfMs : freshAsOfMs);
    }

    /** Lets go of the stores. */
    void clear() {
        lookups.clear();
        partitions.clear();
        awaitedPositions.clear();
        dataset = null;
    }

    Dataset dataset() {
        return source().dataset();
    }

    int keys() {
        return request.count();
    }

    int replyBytes() {
        return replyBytes;
    }

    int waitMs() {
        return request.waitMs();
    }

    LookupBatch lookups() {
        return lookups;
    }

    int located() {
        return lookups.count();
    }

    private DatasetView source() {
        return requireNonNull(dataset);
    }

    private @Nullable Held heldFor(int key) {
        return partitions.find(source(), KeyHash.partition(hashes[key], source().partitions()), request.version());
    }
}
