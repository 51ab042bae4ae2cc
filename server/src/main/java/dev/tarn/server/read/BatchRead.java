package dev.tarn.server.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.Composed;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.store.ExcerptReader;
import dev.tarn.store.ExcerptTable;
import dev.tarn.store.LookupBatch;
import dev.tarn.store.StreamState;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One thread's work on one request after another: {@link #parse}, {@link #locate}, {@link #answer}, {@link #clear}.
 *
 * <p>A replica's freshness and position are read before its keys are looked up. Both only grow, so what they promise
 * holds for the answers.
 */
final class BatchRead {
    private static final Outcome[] REFUSALS = {Outcome.NOT_SERVING, Outcome.NO_VERSION, Outcome.BEHIND};
    private static final int NOT_SERVING = -1;
    private static final int NO_VERSION = -2;
    private static final int BEHIND = -3;

    private final Catalog catalog;
    private final Loop loop;
    private final RequestCodec request = new RequestCodec();
    private final LookupBatch lookups = new LookupBatch();
    private final MathChoice math;
    private final ExcerptReader excerpts;
    /** By partition, the position that would let a refused key be answered. */
    private final Map<Integer, Long> awaitedPositions = new HashMap<>();
    /** Per key, its number among the look-ups, or one of the refusals above. */
    private int[] slots = {};
    /** Per key, its replica's state from before the look-up. */
    private StreamState[] states = {};

    private int located;
    private int replyStart;
    private int replyBytes;
    private long freshAsOfMs;
    /** The same for the replicas that lack what the request asks for. */
    private long behindFreshAsOfMs;

    private @Nullable DatasetView dataset;
    private @Nullable ViewRead view;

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
        freshAsOfMs = found.controlFreshAsOfMs(Math.min(request.version(), found.currentVersion()));
        behindFreshAsOfMs = found.controlFreshAsOfMs(found.currentVersion());
        if (slots.length < request.count()) {
            slots = new int[request.count()];
            states = new StreamState[request.count()];
        }
        for (int key = 0; key < request.count(); key++) {
            slots[key] = admit(found, key);
        }
        lookups.locate();
    }

    private int admit(DatasetView source, int key) {
        long hash = hash(key);
        int partition = KeyHash.partition(hash, source.partitions());
        Replica replica = source.replica(partition);
        if (replica == null) {
            return NOT_SERVING;
        }
        long replicaFreshAsOfMs = replica.freshAsOfMs();
        states[key] = replica.stream().state();
        long position = states[key].position();
        if (!replica.serving()) {
            return NOT_SERVING;
        }
        HeldVersion version = replica.version(request.version());
        if (version == null) {
            return NO_VERSION;
        }
        long needed = Math.max(version.minPosition(), request.minPosition(key));
        if (position < needed) {
            awaitedPositions.merge(partition, needed, Math::max);
            behindFreshAsOfMs = Math.min(behindFreshAsOfMs, replicaFreshAsOfMs);
            return position < version.minPosition() ? NO_VERSION : BEHIND;
        }
        freshAsOfMs = Math.min(freshAsOfMs, replicaFreshAsOfMs);
        located++;
        return add(lookups, key, hash, replica, version, version.cut());
    }

    private int add(LookupBatch batch, int key, long hash, Replica replica, HeldVersion version, long cut) {
        return batch.add(
                request.keyBytes(),
                request.keyOffset(key),
                request.keyLength(key),
                hash,
                replica.stream(),
                version.base(),
                cut);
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
        for (int slot = 0; slot < located; slot++) {
            if (!lookups.isResident(slot)) {
                lookups.startLoading(slot);
                started++;
            }
        }
        return started;
    }

    /** The whole reply, which the caller must send. */
    ByteBuf answer(Exchange exchange) {
        View wanted = request.view();
        if (wanted == null) {
            lookups.touch();
        } else {
            view = new ViewRead(source(), wanted, math, excerpts, located);
        }
        ByteBuf out = exchange.allocate(expectedBytes());
        try {
            replyStart = out.writerIndex();
            out.writerIndex(replyStart + ReplyCodec.HEADER_BYTES);
            for (int key = 0; key < request.count(); key++) {
                writeAnswer(key, out);
            }
            // Last, so that the lag covers any time spent above. One is added for the clock's rounding.
            long lagMs = located == 0 && !isAhead()
                    ? 0
                    : loop.nowMs() + 1 - (located == 0 ? behindFreshAsOfMs : freshAsOfMs);
            replyBytes = out.writerIndex() - replyStart;
            ReplyCodec.writeHeader(out.writerIndex(replyStart), source().currentVersion(), lagMs, request.count());
            return out.writerIndex(replyStart + replyBytes);
        } catch (RuntimeException e) {
            out.release();
            throw e;
        }
    }

    private int expectedBytes() {
        long valueBytes = 0;
        for (int slot = 0; view == null && slot < located; slot++) {
            valueBytes += lookups.locatedBytes(slot);
        }
        return ReplyCodec.HEADER_BYTES
                + request.count() * ReplyCodec.MAX_ANSWER_HEAD_BYTES
                + (int) Math.min(valueBytes, Limits.REQUEST_BYTES);
    }

    private void writeAnswer(int key, ByteBuf out) {
        if (slots[key] < 0) {
            ReplyCodec.writeAnswerHead(out, REFUSALS[-1 - slots[key]], 0, 0);
            return;
        }
        byte[] viewed = view == null ? null : view.ofExcerpt(slots[key]);
        if (viewed != null) {
            writeFound(out, excerpts.streamOffset() + 1, viewed, 0, viewed.length);
            return;
        }
        LookupBatch.Result result = read(key);
        if (view != null && result == LookupBatch.Result.FOUND) {
            if (lookups.streamOffset() < 0
                    && Coding.mayBeCompressed(lookups.buffer(), lookups.valueStart(), lookups.valueLength())) {
                writeDecoded(key, out);
                return;
            }
            view.remember(slots[key], ByteBuffer.wrap(lookups.buffer(), lookups.valueStart(), lookups.valueLength()));
        }
        long position = lookups.streamOffset() + 1;
        switch (result) {
            case FOUND -> writeValue(out, position, lookups.buffer(), lookups.valueStart(), lookups.valueLength());
            case ABSENT -> ReplyCodec.writeAnswerHead(out, Outcome.ABSENT, position, 0);
            case COMPOSED -> writeComposed(key, out);
            case CORRUPT, CLOSED -> refuse(key, result, out);
        }
    }

    private LookupBatch.Result read(int key) {
        LookupBatch.Result result = lookups.read(slots[key]);
        boolean unfinished = result == LookupBatch.Result.FOUND
                && source().codec()
                        .updates()
                        .isUnfinished(lookups.buffer(), lookups.valueStart(), lookups.valueLength());
        return unfinished ? LookupBatch.Result.ABSENT : result;
    }

    private void writeValue(ByteBuf out, long position, byte[] bytes, int start, int length) {
        if (view == null) {
            writeFound(out, position, bytes, start, length);
        } else {
            byte[] viewed = view.of(ByteBuffer.wrap(bytes, start, length));
            writeFound(out, position, viewed, 0, viewed.length);
        }
    }

    private void writeFound(ByteBuf out, long position, byte[] bytes, int start, int length) {
        long headBytes = (long) (request.count() + 3) * ReplyCodec.MAX_ANSWER_HEAD_BYTES;
        Limits.check(
                "The size in bytes of a batch-get's values",
                out.writerIndex() - replyStart - headBytes + length,
                Limits.REQUEST_BYTES);
        ReplyCodec.writeAnswerHead(out, Outcome.FOUND, position, length);
        out.writeBytes(bytes, start, length);
    }

    /** A view needs the record itself. A whole value is sent as it is stored, and the client decodes it. */
    private void writeDecoded(int key, ByteBuf out) {
        HeldVersion version = replicaOf(key).version(request.version());
        if (version == null) {
            refuse(key, LookupBatch.Result.CLOSED, out);
        } else {
            byte[] value = version.decode(lookups.value());
            writeValue(out, 0, value, 0, value.length);
        }
    }

    private void writeComposed(int key, ByteBuf out) {
        Composed composed = Composed.parse(lookups.buffer(), lookups.valueStart(), lookups.valueLength());
        Replica replica = replicaOf(key);
        HeldVersion version = replica.version(request.version());
        if (version == null) {
            refuse(key, LookupBatch.Result.CLOSED, out);
            return;
        }
        byte[] baseValue = null;
        if (composed.needsBase(version.cut())) {
            LookupBatch base = new LookupBatch();
            // No stream entry reaches this cut.
            add(base, key, hash(key), replica, version, Long.MAX_VALUE);
            base.run();
            LookupBatch.Result result = base.read(0);
            if (result != LookupBatch.Result.FOUND && result != LookupBatch.Result.ABSENT) {
                refuse(key, result, out);
                return;
            }
            baseValue = result == LookupBatch.Result.FOUND ? version.decode(base.value()) : null;
        }
        Composed.Resolved resolved = composed.resolve(version.cut(), baseValue, states[key], source().codec());
        byte[] value = resolved.value();
        if (value == null) {
            ReplyCodec.writeAnswerHead(out, Outcome.ABSENT, resolved.position(), 0);
        } else {
            writeValue(out, resolved.position(), value, 0, value.length);
        }
    }

    private void refuse(int key, LookupBatch.Result cause, ByteBuf out) {
        if (cause == LookupBatch.Result.CORRUPT) {
            replicaOf(key).reportCorrupt("a read found a damaged entry");
        }
        ReplyCodec.writeAnswerHead(out, Outcome.NOT_SERVING, 0, 0);
    }

    /** Lets go of the stores. */
    void clear() {
        lookups.clear();
        awaitedPositions.clear();
        located = 0;
        dataset = null;
        view = null;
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
        return located;
    }

    private DatasetView source() {
        return requireNonNull(dataset);
    }

    private long hash(int key) {
        return KeyHash.of(request.keyBytes(), request.keyOffset(key), request.keyLength(key));
    }

    private Replica replicaOf(int key) {
        return requireNonNull(source().replica(KeyHash.partition(hash(key), source().partitions())));
    }
}
