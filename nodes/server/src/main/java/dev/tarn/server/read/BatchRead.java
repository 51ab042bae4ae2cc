package dev.tarn.server.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetQueue;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.RowsCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.records.HiddenRows;
import dev.tarn.records.RowOrder;
import dev.tarn.records.UpdateCodec;
import dev.tarn.server.read.PartitionReads.Held;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.DatasetView.CanaryAbroad;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.erasure.ErasureSieve;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.lookup.EntryCopier;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.lookup.LookupSource;
import io.netty.buffer.ByteBuf;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request in a {@link ReadGroup}, and reused for others: {@link #parse}, {@link #admit}, the group's look-ups,
 * {@link #answer}, {@link #clear}.
 */
final class BatchRead {
    private static final Outcome[] OUTCOMES = Outcome.values();
    /** Entries go out as stored only in a reply so far below the limit that their keys and headers don't matter. */
    private static final int MAX_STORED_BYTES = Limits.REQUEST_BYTES / 2;

    /** For so long after a swap, clients may still read the version before without having named it. */
    private static final long SWAP_MS = 5_000;

    private final Catalog catalog;
    private final RequestCodec request = new RequestCodec();
    private final PartitionReads partitions = new PartitionReads();
    private final ReadGroup group;
    private final LookupBatch lookups;
    private final EntryCopier copier;
    /** By partition, the position that would let a refused key be answered. */
    private final Map<Integer, Long> awaitedPositions = new HashMap<>();

    /** By key: the position that shows its erasure. Such a key is not looked up. */
    private final Map<Integer, Long> erased = new HashMap<>();
    /** Per key, its number among the look-ups, or the complement of its refusal's ordinal. */
    private int[] slots = {};

    private @Nullable Held[] replicas = {};
    private long[] hashes = {};
    // Its keys' numbers among the look-ups.
    private int first;
    private int end;
    private int replyBytes;
    private String label = "";
    private boolean checkpointed;
    private long controlFreshAsOfMs;
    private long streamFreshAsOfMs;
    /** Of the control state, and of the replicas that lack what the request asks for. */
    private long behindFreshAsOfMs;

    /** Made for the first list. */
    private @Nullable ListRead list;

    /** For a list that is answered: the replica that has all its keys. */
    private @Nullable Held listed;

    private @Nullable DatasetView dataset;

    private @Nullable Exchange exchange;

    @Nullable
    LoadReport load;

    BatchRead(Catalog catalog, ReadGroup group) {
        this.catalog = catalog;
        this.group = group;
        lookups = group.lookups;
        copier = group.copier;
    }

    void parse(ByteBuf encoded, Exchange replyTo) {
        exchange = replyTo;
        replyBytes = 0;
        load = null;
        request.read(encoded);
        DatasetView found = catalog.dataset(request.datasetId());
        if (found == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "This server doesn't know the dataset");
        }
        if (found.dataset().getSchemasCount() < request.schemas()) {
            throw new TarnException(ErrorCode.NOT_FOUND, "This server doesn't know the dataset's newest schema yet");
        }
        dataset = found;
    }

    /** For {@link GetQueue}. A request counts as of one prefix if its first and last keys share it. */
    long prefix() {
        if (source().placement().columns() == 0 || request.count() == 0) {
            return GetQueue.NO_PREFIX;
        }
        long hash = prefixHash(0);
        return hash == prefixHash(request.count() - 1) ? hash + request.datasetId() : GetQueue.NO_PREFIX;
    }

    /** The {@link #prefix} of a request that has been admitted. */
    long admittedPrefix() {
        return request.view() instanceof View.Rows && list != null ? list.prefix : prefix();
    }

    private long prefixHash(int key) {
        return source().placement().prefixHash(request.keyBytes(), request.keyOffset(key), request.keyLength(key));
    }

    /** Decides which keys can be answered here, and adds them to the look-ups. */
    void admit(long nowMs) {
        DatasetView found = source();
        // A replica may hold a new version a moment before the catalog lists it.
        behindFreshAsOfMs = found.controlFreshAsOfMs(found.currentVersion());
        streamFreshAsOfMs = Long.MAX_VALUE;
        controlFreshAsOfMs = request.version() < found.currentVersionFor(request.version(), request.abroad())
                ? found.controlFreshAsOfMs(request.version())
                : behindFreshAsOfMs;
        if (request.version() < found.currentVersion() && nowMs - controlFreshAsOfMs > SWAP_MS) {
            found.reads().noteEarlierVersion(request.version(), nowMs);
        }
        if (request.view() instanceof View.Rows) {
            admitPrefix(nowMs);
        }
        if (slots.length < request.count()) {
            slots = new int[request.count()];
            replicas = new Held[request.count()];
            hashes = new long[request.count()];
        }
        for (int key = 0; key < request.count(); key++) {
            hashes[key] = KeyHash.of(request.keyBytes(), request.keyOffset(key), request.keyLength(key));
        }
        boolean sifted = found.dataset().hasLedger();
        if (sifted) {
            sift(nowMs);
        }
        first = lookups.count();
        for (int key = 0; key < request.count(); key++) {
            slots[key] = admitKey(key, sifted ? replicas[key] : null, nowMs);
        }
        end = lookups.count();
        label = partitions.label();
        checkpointed = partitions.anyCheckpointed();
    }

    /** Puts the keys that may begin with the prefix in its place, or none if the list is refused. */
    private void admitPrefix(long nowMs) {
        list = list == null ? new ListRead() : list;
        list.begin(request, source().placement());
        list.prefix = prefix();
        int partition =
                source().placement().partition(request.keyBytes(), request.keyOffset(0), request.keyLength(0), 0);
        Held held = partitions.find(source(), partition, request.version(), nowMs);
        Outcome refusal = held == null ? partitions.refusal() : checkPosition(held, request.minPosition(0));
        if (held == null || refusal != null) {
            list.refuse(request, requireNonNull(refusal));
            return;
        }
        // A checkpoint or a rewrite may lack a key that is gone, which another replica would still list from its
        // earlier layers.
        long lowest = dataset().hasLedger()
                ? held.version().minPosition()
                : held.version().answersFrom();
        if (list.expand(request, held, group.lane, lowest)) {
            listed = held;
            streamFreshAsOfMs = held.freshAsOfMs();
        }
    }

    /** Leaves in {@code replicas} those whose erasures each key was sifted against. */
    private void sift(long nowMs) {
        ErasureSieve sieve = group.sieve;
        sieve.begin(request.count());
        for (int key = 0; key < request.count(); key++) {
            Held held = replicaOf(key, nowMs);
            replicas[key] = held;
            if (held != null && held.erasures() != null) {
                sieve.add(
                        key,
                        held.erasures(),
                        request.keyBytes(),
                        request.keyOffset(key),
                        request.keyLength(key),
                        hashes[key]);
            }
        }
        sieve.run();
    }

    private @Nullable Held replicaOf(int key, long nowMs) {
        if (listed != null) {
            return listed;
        }
        int partition = source().placement()
                .partition(request.keyBytes(), request.keyOffset(key), request.keyLength(key), hashes[key]);
        return partitions.find(source(), partition, request.version(), nowMs);
    }

    private int admitKey(int key, @Nullable Held sifted, long nowMs) {
        Held held = sifted != null ? sifted : replicaOf(key, nowMs);
        if (held == null) {
            return refused(partitions.refusal());
        }
        Outcome refusal = checkPosition(held, request.minPosition(key));
        if (refusal != null) {
            return refused(refusal);
        }
        long needed = Math.max(held.version().minPosition(), request.minPosition(key));
        StreamErasures erasures = held.erasures();
        Outcome instead = erasures == null || (sifted != null && !group.sieve.mayBeErased(key))
                ? null
                : checkErased(key, held, erasures);
        if (instead != null) {
            return refused(instead);
        }
        LookupSource from = held.version().hasPatches() ? ownersSource(held, key) : held.source();
        if (from == null) {
            return refused(Outcome.NOT_SERVING);
        }
        replicas[key] = held;
        streamFreshAsOfMs = Math.min(streamFreshAsOfMs, held.freshAsOfMs());
        int lookup = lookups.add(request.keyBytes(), request.keyOffset(key), request.keyLength(key), hashes[key], from);
        long heldPosition = request.heldPosition(key) > 0 && !source().positionsNameValues()
                ? LookupBatch.NOT_HELD
                : request.heldPosition(key);
        lookups.setConditions(lookup, Math.max(needed, held.shownBelow()), heldPosition);
        return lookup;
    }

    /** Null if the replica has come far enough for its version and for a session. */
    private @Nullable Outcome checkPosition(Held held, long sessionPosition) {
        if (sessionPosition > 0 && held.replica().predatesLoss()) {
            return Outcome.NOT_SERVING;
        }
        long needed = Math.max(held.version().minPosition(), sessionPosition);
        return held.state().position() < needed ? refuseAsBehind(held, needed) : null;
    }

    /** Null if the key is not erased. */
    private @Nullable Outcome checkErased(int key, Held held, StreamErasures erasures) {
        long offset;
        try {
            offset = erasures.offsetOf(request.keyBytes(), request.keyOffset(key), request.keyLength(key), hashes[key]);
        } catch (TarnException closed) {
            return Outcome.NOT_SERVING;
        }
        if (offset < 0) {
            return null;
        }
        erased.put(key, offset + 1);
        streamFreshAsOfMs = Math.min(streamFreshAsOfMs, held.freshAsOfMs());
        return Outcome.ABSENT;
    }

    private boolean answersNoKey() {
        return first == end && erased.isEmpty() && listed == null;
    }

    /** Null if a patch can't be read. Throws {@link Postponed}. */
    private @Nullable LookupSource ownersSource(Held held, int key) {
        HeldVersion patch = held.version().likelyPatch(hashes[key]);
        if (patch == null) {
            return held.source();
        }
        int start = request.keyOffset(key);
        Supplier<byte[]> bytes = () -> Arrays.copyOfRange(request.keyBytes(), start, start + request.keyLength(key));
        try {
            if (!held.version().needsExactOwner(patch, bytes)) {
                return partitions.using(patch.source());
            }
            RowReader reader = new RowReader(held.version().layers(), source().codec(), Lookup.ColdPagePolicy.MAP);
            try (LaneRoom room = group.room) {
                return partitions.using(
                        reader.within(room, () -> reader.owner(bytes.get())).source());
            }
        } catch (Lookup.Failed failure) {
            if (failure.code() == ErrorCode.CORRUPT) {
                held.replica().reportDamage(failure.damagedBase(), "a read found a damaged patch");
            }
            return null;
        }
    }

    private Outcome refuseAsBehind(Held held, long needed) {
        awaitedPositions.merge(held.partition(), needed, Math::max);
        behindFreshAsOfMs = Math.min(behindFreshAsOfMs, held.freshAsOfMs());
        return held.state().position() < held.version().minPosition() ? Outcome.NO_VERSION : Outcome.BEHIND;
    }

    @SuppressWarnings("EnumOrdinal")
    private static int refused(Outcome cause) {
        return ~cause.ordinal();
    }

    /** Whether the request knows of a version or a write that should arrive here soon. */
    boolean isAhead() {
        return request.version() > source().currentVersionFor(request.version(), request.abroad())
                || !awaitedPositions.isEmpty();
    }

    WaitingReads.Goal awaited() {
        return new WaitingReads.Goal(request.datasetId(), request.version(), Map.copyOf(awaitedPositions));
    }

    /** Whether it reads files that are not in memory. */
    boolean isCold() {
        return partitions.any(LookupSource::isCold);
    }

    boolean hasColdIndex() {
        return partitions.any(LookupSource::hasColdIndex);
    }

    /** A copy of the request, from which it can be answered later. */
    ByteBuf withdraw() {
        return request.copy();
    }

    /**
     * The whole reply, which the caller must send.
     *
     * @param nowMs any time since the request arrived. The client counts the lag from when it sent that
     */
    ByteBuf answer(long nowMs) {
        ListRead rows = request.view() instanceof View.Rows asked ? rankRows(asked) : null;
        int[] chosen = rows == null ? null : rows.chosen();
        View wanted = View.ofEachRow(request.view());
        ViewRead view = wanted == null ? null : group.prepareView(source(), request.schemas(), wanted);
        int valueBytes = view == null ? (int) Math.min(locatedBytes(chosen), Limits.REQUEST_BYTES) : 0;
        if (valueBytes > group.lane.maxBytes) {
            throw new Postponed(ReadTier.LARGE);
        }
        ByteBuf out = exchange()
                .allocate(ReplyCodec.HEADER_BYTES
                        + request.count() * ReplyCodec.MAX_ANSWER_HEAD_BYTES
                        + valueBytes
                        + (rows == null ? 0 : rows.overheadBytes())
                        + ReplyCodec.MAX_TRAILER_BYTES);
        try {
            int start = out.writerIndex();
            out.writerIndex(start + ReplyCodec.HEADER_BYTES + (rows == null ? 0 : RowsCodec.HEAD_BYTES));
            // No client decompresses a value that has a position.
            boolean asStored = request.asStored()
                    && !(checkpointed && partitions.isCompressed())
                    && view == null
                    && chosen == null
                    && valueBytes <= MAX_STORED_BYTES;
            int storedBytes = asStored ? copyEntries(out, valueBytes) : 0;
            CheckedAnswers checked = new CheckedAnswers(group, source(), view, out, storedBytes);
            if (rows == null) {
                for (int key = 0; key < request.count(); key++) {
                    writeAnswer(key, out, checked, storedBytes);
                }
                if (checked.hasAbsent() && source().doubtsAbsence(request.version()) && !isHandover()) {
                    throw DurationKeys.doubt(dataset());
                }
            } else {
                rows.write(
                        out,
                        start + ReplyCodec.HEADER_BYTES,
                        storedBytes,
                        key -> writeAnswer(key, out, checked, storedBytes),
                        group.lane);
            }
            ReplyCodec.writeTrailer(
                    out,
                    answersNoKey() ? lagMs(nowMs) : Math.max(0, nowMs + 1 - streamFreshAsOfMs),
                    load == null ? null : load.worked());
            if (!label.isEmpty() && request.priority() != Priority.NONE) {
                ReplyCodec.writeLabel(out, label);
            }
            long lagMs = lagMs(nowMs);
            CanaryAbroad canary = callersPossibleCanary();
            if (canary != null) {
                ReplyCodec.writeTrial(out, new GetReply.Trial(canary.region(), canary.version(), lagMs));
                lagMs = Math.max(lagMs, nowMs + 1 - canary.untriedAsOfMs());
            }
            replyBytes = out.writerIndex() - start;
            ReplyCodec.writeHeader(
                    out.writerIndex(start),
                    source().currentVersionFor(request.version(), request.abroad()),
                    lagMs,
                    rows == null ? request.count() : 1,
                    rows == null ? storedBytes : 0);
            return out.writerIndex(start + replyBytes);
        } catch (RuntimeException e) {
            out.release();
            throw e;
        }
    }

    /** Chooses and orders a list's rows, if it asks for that. */
    private ListRead rankRows(View.Rows asked) {
        ListRead rows = requireNonNull(list);
        rows.checkGathered();
        if (asked.isRanked() && request.count() > 0) {
            RowOrder order = new RowOrder(source().codec().showing(request.schemas()), asked);
            ViewRead view = group.prepareView(source(), request.schemas(), order.needed());
            CheckedAnswers checked = new CheckedAnswers(group, source(), view, rows.scratch(), 0);
            rows.rank(asked, order, key -> writeAnswer(key, rows.scratch(), checked, 0));
        }
        return rows;
    }

    /** @param keys null for all */
    private long locatedBytes(int @Nullable [] keys) {
        return keys == null
                ? lookups.locatedBytes(first, end)
                : Arrays.stream(keys)
                        .mapToLong(key -> lookups.locatedBytes(slots[key]))
                        .sum();
    }

    /** A request doesn't say from which other region it comes. */
    private @Nullable CanaryAbroad callersPossibleCanary() {
        return !answersNoKey() && request.abroad() ? source().canaryAbroadAfter(request.version()) : null;
    }

    private int copyEntries(ByteBuf out, int room) {
        int mark = source().codec().isBytes() ? EntryCopier.NO_MARK : UpdateCodec.UNFINISHED;
        int copied =
                copier.copy(first, end, MemorySegment.ofBuffer(out.internalNioBuffer(out.writerIndex(), room)), mark);
        out.writerIndex(out.writerIndex() + copied);
        return copied;
    }

    /** True if the answer stands for an entry that has been copied as it is stored. */
    private boolean writeAnswer(int key, ByteBuf out, CheckedAnswers checked, int storedBytes) {
        int slot = slots[key];
        if (slot < 0 && erased.containsKey(key) && request.view() instanceof View.Fields fields && fields.hiddenToo()) {
            byte[] value = HiddenRows.erased();
            ReplyCodec.writeAnswerHead(out, Outcome.FOUND, erased.getOrDefault(key, 0L), value.length);
            out.writeBytes(value);
        } else if (slot < 0) {
            ReplyCodec.writeAnswerHead(out, OUTCOMES[~slot], erased.getOrDefault(key, 0L), 0);
        } else if (lookups.isUnchanged(slot)) {
            ReplyCodec.writeUnchanged(out);
        } else if (storedBytes > 0 && copier.copiedBytes(slot) > 0) {
            ReplyCodec.writeEntryHead(
                    out,
                    copier.copiedBytes(slot),
                    copier.headerBytes(slot),
                    checkpointed ? requireNonNull(replicas[key]).version().answersFrom() : 0);
            return true;
        } else {
            checked.write(slot, requireNonNull(replicas[key]));
        }
        return false;
    }

    private long lagMs(long nowMs) {
        if (answersNoKey() && !isAhead()) {
            return 0;
        }
        // One is added for the clock's rounding.
        return Math.max(
                0, nowMs + 1 - (answersNoKey() ? behindFreshAsOfMs : Math.min(controlFreshAsOfMs, streamFreshAsOfMs)));
    }

    /** Adds it to its dataset's traffic, if it was a read and was answered. */
    void count(long nanos, long seed) {
        if (replyBytes > 0 && !isHandover()) {
            source().reads().record(request, replyBytes, nanos, seed);
        }
    }

    /** Lets go of the stores. */
    void clear() {
        Arrays.fill(replicas, 0, Math.min(replicas.length, request.count()), null);
        partitions.clear();
        awaitedPositions.clear();
        erased.clear();
        listed = null;
        dataset = null;
        exchange = null;
    }

    Dataset dataset() {
        return source().dataset();
    }

    int keys() {
        return request.count();
    }

    /** Whether it was a writer's question, and read nothing of a user's. For a request that has been looked up. */
    boolean isHandover() {
        return looksLikeHandover() && lookups.locatedBytes(first, end) == 0;
    }

    private boolean looksLikeHandover() {
        return request.waitMs() == GetRequest.HANDOVER_WAIT_MS
                && request.count() == 1
                && GetRequest.isHandoverKey(request.keyBytes(), request.keyOffset(0), request.keyLength(0));
    }

    int replyBytes() {
        return replyBytes;
    }

    int waitMs() {
        return request.waitMs();
    }

    int priority() {
        return request.priority();
    }

    boolean traced() {
        return request.traced();
    }

    int timeoutMs() {
        return request.timeoutMs();
    }

    /** Whether it needs only parts of its records. */
    boolean hasView() {
        return request.view() instanceof View.Rows rows
                ? rows.each() != null || rows.isRanked()
                : request.view() != null;
    }

    Exchange exchange() {
        return requireNonNull(exchange);
    }

    private DatasetView source() {
        return requireNonNull(dataset);
    }
}
