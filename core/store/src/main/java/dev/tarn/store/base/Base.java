package dev.tarn.store.base;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.runtime.Recycler;
import dev.tarn.store.file.ArrayRange;
import dev.tarn.store.file.FileAppender;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.file.Residence;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.memory.Arenas;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition of one push: the blocks of its batch log in a file, and once sealed, a hash index over them.
 *
 * <p>Any thread may call any method; appending, sealing and closing wait for each other. Keys are read through a
 * {@link LookupBatch}. Damage throws {@link DamagedBaseException}; a failed write or a closed base as UNAVAILABLE.
 */
public final class Base implements AutoCloseable {
    /** What {@link #scrub} returns once it has checked everything. */
    public static final long SCRUBBED = -1;

    /** Left to the seal, all replicas would flush at once, and stall whatever else syncs to that disk. */
    private static final long SYNC_EVERY_BYTES = 8 << 20;

    /** Past this, appending waits for the disk. */
    private static final long MAX_UNSYNCED_BYTES = 8 * SYNC_EVERY_BYTES;

    /** Of what follows the last resume point, a restart reads this much. Fetching the rest again holds up nothing. */
    private static final long SCANNED_TAIL_BYTES = 4 << 20;

    static final String BLOCKS = "blocks";
    static final String INDEX = "index";
    private static final String INDEX_DRAFT = "index.tmp";
    private static final String KEY_NOTES = "keys";
    private static final String RESUME_POINTS = "resume";

    private final Path directory;
    private final FrameFile blocks;
    private volatile @Nullable SealedBase sealed;
    private final Supplier<KeyFilter> filter = Suppliers.memoize(() -> KeyFilter.of(this));
    private volatile @Nullable Coding coding;
    private volatile @Nullable PrefixDirectory prefixes;
    private volatile boolean closed;
    private volatile long syncedBytes;

    private final ResumePoints points;
    private final KeyNotes keys;
    private final CacheWarmer warmer = new CacheWarmer();
    private final Residence dataResidence = new Residence(this::files, () -> mapped(SealedBase::data));
    private final Residence indexResidence = new Residence(List::of, this::indexes);

    private Base(Path directory, FrameFile blocks, @Nullable SealedBase sealed, ResumePoints points) {
        this.directory = directory;
        this.blocks = blocks;
        this.sealed = sealed;
        this.points = points;
        keys = new KeyNotes(directory.resolve(KEY_NOTES), points.last().notePosition());
        if (sealed == null) {
            scanTail();
        }
        blocks.appender().resideIn(dataResidence);
    }

    /** A base without resume points is small, was unsealed, or is an earlier release's. It is read whole. */
    private void scanTail() {
        syncedBytes = blocks.size();
        long limit = syncedBytes == 0 ? Long.MAX_VALUE : syncedBytes + SCANNED_TAIL_BYTES;
        blocks.recover(
                _ -> blocks.size() < limit,
                (frame, position) ->
                        note(frame, new ArrayRange(frame.bytes(), Frame.HEADER_BYTES, frame.size()), position));
    }

    private @Nullable Block note(Frame header, ArrayRange payload, long position) {
        points.add(new ResumePoints.Point(header.from(), position, keys.size()));
        return keys.add(header, payload, position);
    }

    /** Creates a base, or reopens one. If it was not sealed, it resumes at its last {@link #sync} or later. */
    public static Base open(Path directory) {
        return DamagedBaseException.naming(directory, () -> openFiles(directory));
    }

    /** The same, but a base that is still empty takes the files of a spare, which must have been wiped. */
    public static Base openOver(Path directory, SpareBase spare) {
        Base base = open(directory);
        if (base.position() == 0 && !base.sealed()) {
            spare.move(BLOCKS, directory.resolve(BLOCKS));
            spare.move(INDEX, directory.resolve(INDEX_DRAFT));
        }
        return base;
    }

    private static Base openFiles(Path directory) {
        ResumePoints points = new ResumePoints(directory.resolve(RESUME_POINTS));
        if (StoreFiles.openDirectory(directory).contains(directory.resolve(INDEX))) {
            SealedBase sealed = SealedBase.open(directory.resolve(BLOCKS), directory.resolve(INDEX), Mapping.newId());
            Base base = new Base(directory, sealed.blocks(), sealed, points);
            base.prefixes = PrefixDirectory.open(directory);
            return base;
        }
        PrefixDirectory.delete(directory);
        StoreFiles.delete(directory.resolve(INDEX_DRAFT));
        return new Base(directory, points.resume(directory.resolve(BLOCKS)), null, points);
    }

    /** The first offset of the batch log that is not here. */
    public long position() {
        return blocks.to();
    }

    public boolean sealed() {
        return sealed != null;
    }

    /**
     * Appends the blocks in {@code [from, reply.to)}, all or none. Their contents are checked when the base is sealed.
     * It keeps none of the reply's bytes.
     *
     * @return false if the range doesn't continue the position, or the base is sealed
     */
    public boolean append(long from, BaseReply reply) {
        return append(from, reply, null, 0);
    }

    /** The same for a base that is to be read beneath a stream from a cut on. If that is read through a cache, it warms that. */
    public boolean append(long from, BaseReply reply, @Nullable StreamStore stream, long cut) {
        return DamagedBaseException.naming(directory, () -> appendBlocks(from, reply, stream, cut));
    }

    private synchronized boolean appendBlocks(long from, BaseReply reply, @Nullable StreamStore stream, long cut) {
        checkOpen();
        if (from != position() || sealed()) {
            return false;
        }
        if (blocks.size() - syncedBytes >= MAX_UNSYNCED_BYTES) {
            sync();
        }
        if (blocks.size() >= FileAppender.PAGE_BYTES) {
            blocks.appender().gather();
        }
        FramedBlocks framed = new FramedBlocks(from, reply);
        long position = blocks.size();
        blocks.append(framed.headers, framed.parts);
        for (int i = 0; i < framed.headers.size(); i++) {
            ArrayRange payload = framed.payloads.get(i);
            Block block = note(framed.headers.get(i), payload, position);
            if (block != null && stream != null) {
                warmer.offer(block, position + Frame.HEADER_BYTES - payload.start(), stream, cut);
            }
            position += framed.headers.get(i).size();
        }
        return true;
    }

    /** About how much {@link #read} has to give from an offset on. */
    public long bytesFrom(long offset) {
        return offset >= position() ? 0 : blocks.size() - blocks.directory().floor(offset);
    }

    /** Whether enough has been appended to make a {@link #sync} worth while. */
    public boolean needsSync() {
        // A file that is written behind needs its syncs only for the resume points.
        boolean rarely = syncedBytes > 0 && blocks.appender().isDirect();
        return !sealed() && blocks.size() - syncedBytes >= (rarely ? MAX_UNSYNCED_BYTES / 2 : SYNC_EVERY_BYTES);
    }

    /** Takes load off the seal, and off a restart. Appending goes on meanwhile. */
    public void sync() {
        long size = blocks.size();
        // An append that is under way may still be undone.
        long written = Math.min(size, blocks.appender().written());
        namingDamage(() -> StoreFiles.sync(blocks.path()));
        syncedBytes = size;
        namingDamage(() -> savePoints(written));
    }

    private synchronized void savePoints(long synced) {
        if (!closed && !sealed()) {
            keys.flush();
            points.save(synced, blocks.size());
        }
    }

    /**
     * The blocks from an offset on: one, and more while they seem to fit in {@code maxBytes}. With nothing new, {@code to}
     * is {@code from}.
     */
    public BaseReply read(long from, int maxBytes) {
        checkOpen();
        Portion portion = new Portion(from, maxBytes);

        if (portion.to() < position()) {
            namingDamage(() -> readFile(portion));
        }
        return portion.reply.build();
    }

    /** Lets later reads have the arrays of a {@link #read}'s blocks. Call it once, when nothing refers to those any more. */
    public static void recycle(BaseReply read) {
        for (OffsetBlock block : read.getBlocksList()) {
            byte[] array = ArrayRange.of(block.getBlock()).array();
            Recycler.ARRAYS.giveBack(array, array.length);
        }
    }

    private void readFile(Portion portion) {
        try (FrameReader reader = blocks.readNear(portion.to()).withRecycledArrays()) {
            while (reader.hasNext() && !portion.full) {
                Frame frame = reader.next();
                if (frame.to() > portion.to()) {
                    reader.giveAwayArray();
                    portion.add(frame);
                }
            }
        }
    }

    /**
     * Indexes the blocks that the manifest counts, and makes the base durable and readable. The
     * position must have reached the partition's end offset.
     *
     * @throws BadPushException for a duplicate key, a malformed block, or totals that differ from the manifest's
     */
    public void seal(Manifest manifest, int partition) {
        namingDamage(() -> buildIndex(manifest, partition));
    }

    /** The disk space that the seal will take. */
    public long indexBytes(PartitionManifest expected) {
        return BaseSlots.bytesFor(BaseIndexer.keysAtMost(expected.getKeys(), blocks));
    }

    private synchronized void buildIndex(Manifest manifest, int partition) {
        checkOpen();
        if (sealed()) {
            return;
        }
        PartitionManifest expected = manifest.getPartitions(partition);
        Preconditions.checkState(position() >= expected.getEndOffset(), "%s lacks blocks", directory);
        blocks.append(List.of(), List.of()); // An empty partition has no file yet.
        blocks.appender().writeUpTo(blocks.size());
        blocks.appender().stopGathering();
        SpareBase.cut(blocks.path(), blocks.size());
        Path draft = directory.resolve(INDEX_DRAFT);
        try {
            ImmutableSet<Long> attempts = ImmutableSet.copyOf(manifest.getAttemptsList());
            BaseIndexer.build(
                    new CountedBlocks(blocks, expected.getEndOffset(), attempts),
                    keys,
                    BlockTotals.of(expected),
                    draft);
            StoreFiles.sync(blocks.path());
            points.delete();
            keys.delete();
            StoreFiles.publish(draft, directory.resolve(INDEX));
        } finally {
            StoreFiles.delete(draft);
        }
        blocks.appender().finish();

        SealedBase opened = SealedBase.open(blocks.path(), directory.resolve(INDEX), warmer.fileId);
        opened.blocks().appender().resideIn(dataResidence);
        sealed = opened;
    }

    /** Gives a sealed base its {@link #prefixes}, if it has none. It reads the whole base, and holds up no other call. */
    public void indexPrefixes(KeyPlacement placement, LongConsumer takeRoom) {
        if (prefixes == null) {
            PrefixDirectory.build(this, placement, takeRoom);
            synchronized (this) {
                checkOpen();
                prefixes = PrefixDirectory.open(directory);
            }
        }
    }

    /** Null until {@link #indexPrefixes} has run, in this process or an earlier one. */
    public @Nullable PrefixDirectory prefixes() {
        return prefixes;
    }

    private List<Mapping> indexes() {
        PrefixDirectory listed = prefixes;
        SealedBase base = sealed;
        return listed == null || base == null ? mapped(SealedBase::index) : List.of(base.index(), listed.mapping());
    }

    /** Whether it is sealed, and counts the blocks up to this manifest's end. */
    public boolean sealedWith(PartitionManifest manifest) {
        SealedBase base = sealed;
        return base != null && base.endOffset() == manifest.getEndOffset();
    }

    /** Makes a closed base an unfinished one again, which keeps its blocks and can take more. */
    public static void unseal(Path directory) {
        StoreFiles.delete(directory.resolve(INDEX));
    }

    public Path directory() {
        return directory;
    }

    /** How a sealed base stores its values. All other methods, and look-ups, give them as stored. */
    public Coding coding() {
        Coding known = coding;
        if (known == null) {
            requireSealed();
            BaseReply first = read(0, 1);
            known = first.getBlocksCount() == 0
                    ? Coding.PLAIN
                    : DamagedBaseException.naming(
                            directory,
                            () -> Coding.of(
                                    Block.parse(first.getBlocks(0).getBlock().toByteArray())));
            coding = known;
        }
        return known;
    }

    /** Hands over each key and value of a sealed base, in the order of the batch log. */
    public void forEach(BiConsumer<byte[], byte[]> action) {
        SealedBase base = requireSealed();
        namingDamage(() -> new CountedBlocks(blocks, base.endOffset(), base.attempts())
                .forEach(0, (block, _, _) -> block.forEach(action)));
    }

    /**
     * Checks about {@code maxBytes} of a sealed base, and throws CORRUPT on damage.
     *
     * @param cursor 0 at first, then what the last call returned
     * @return the next cursor, or {@link #SCRUBBED}
     */
    public long scrub(long cursor, int maxBytes) {
        BaseSlots slots = requireSealed().slots();
        if (cursor < position()) {
            BaseReply checked = read(cursor, maxBytes);
            recycle(checked);
            return checked.getTo();
        }
        long first = cursor - position();
        long end = Math.min(slots.count(), first + 1 + maxBytes / BaseSlots.SLOT_BYTES);
        useMappings(() -> {
            for (long slot = first; slot < end; slot++) {
                if (!slots.intact(slot)) {
                    throw StoreErrors.damaged(directory.resolve(INDEX));
                }
            }
        });
        return end == slots.count() ? SCRUBBED : position() + end;
    }

    /** Brings up to {@code maxBytes} of a sealed base into memory, the index first. */
    public void warm(long maxBytes) {
        SealedBase base = requireSealed();
        long indexBytes = Math.min(maxBytes, base.index().memory().byteSize());
        useMappings(() -> {
            base.index().load(0, indexBytes);
            if (!blocks.appender().isDirect()) {
                base.data().load(0, Math.min(maxBytes - indexBytes, blocks.size()));
            }
        });
    }

    public Residence dataResidence() {
        return dataResidence;
    }

    /** It has no bytes until the base is sealed. */
    public Residence indexResidence() {
        return indexResidence;
    }

    private List<FrameFile> files() {
        return List.of(blocks);
    }

    private List<Mapping> mapped(Function<SealedBase, Mapping> part) {
        SealedBase base = sealed;
        return base == null ? List.of() : List.of(part.apply(base));
    }

    public long diskBytes() {
        return blocks.size() + indexResidence.bytes();
    }

    /** Look-ups that are under way end as CLOSED. */
    @Override
    public synchronized void close() {
        SealedBase base = sealed;
        if (!closed) {
            closed = true;

            warmer.close();
            stopAppending();
            Optional.ofNullable(prefixes).ifPresent(PrefixDirectory::close);
            if (base != null) {
                base.close();
            }
        }
    }

    /** Closes the base and removes its directory. */
    public void delete() {
        close();
        // Without its index, what a crash leaves behind is merely an unfinished base.
        StoreFiles.delete(directory.resolve(INDEX));
        StoreFiles.delete(directory);
    }

    /** For a sealed base. The first call reads the whole index. */
    public KeyFilter filter() {
        return filter.get();
    }

    /** False if its index shows that it has no key with this {@code KeyHash}. If it can't be read, a look-up will say why. */
    public boolean mayHave(long hash) {
        SealedBase rows = readable();
        try {
            boolean may = rows == null || rows.slots().mayHold(hash);
            Mapping.raisePendingFault();
            return may;
        } catch (IllegalStateException | InternalError _) {
            Arenas.clearInterrupt();
            return true;
        }
    }

    public @Nullable SealedBase readable() {
        return sealed;
    }

    private void stopAppending() {
        try {
            blocks.appender().writeUpTo(blocks.size());
        } catch (TarnException _) {
            // As after a crash, the last blocks will be fetched again.
        } finally {
            blocks.appender().stopGathering();
        }
    }

    private void useMappings(Runnable action) {
        SealedBase base = requireSealed();
        if (StoreFiles.size(blocks.path()) + StoreFiles.size(directory.resolve(INDEX))
                < blocks.size() + base.index().memory().byteSize()) {
            checkOpen();
            throw new DamagedBaseException(directory, StoreErrors.damaged(directory));
        }
        try {
            namingDamage(action);
        } catch (IllegalStateException _) {
            Arenas.clearInterrupt();
            throw StoreErrors.closed(directory);
        }
    }

    private void namingDamage(Runnable action) {
        DamagedBaseException.naming(directory, () -> {
            action.run();
            return true;
        });
    }

    private SealedBase requireSealed() {
        checkOpen();
        SealedBase base = sealed;
        if (base == null) {
            throw new IllegalStateException(directory + " is not sealed");
        }
        return base;
    }

    private void checkOpen() {
        if (closed) {
            throw StoreErrors.closed(directory);
        }
    }

    /** What one {@link #read} returns. */
    private static final class Portion {
        final BaseReply.Builder reply;
        boolean full;
        private long room;

        Portion(long from, int maxBytes) {
            reply = BaseReply.newBuilder().setTo(from);
            room = maxBytes;
        }

        long to() {
            return reply.getTo();
        }

        void add(Frame frame) {
            reply.setTo(frame.to());
            if (frame.payloadBytes() > 0) {
                add(OffsetBlock.newBuilder()
                        .setOffset(frame.to() - 1)
                        .setBlock(UnsafeByteOperations.unsafeWrap(
                                frame.bytes(), Frame.HEADER_BYTES, frame.payloadBytes()))
                        .build());
            }
        }

        void add(OffsetBlock block) {
            reply.addBlocks(block).setTo(block.getOffset() + 1);
            int size = Frame.HEADER_BYTES + block.getBlock().size();
            room -= size;
            full = size > room;
        }
    }
}
