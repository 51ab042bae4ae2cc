package dev.tarn.server.read;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.base.Base;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A {@link Rehearsal}'s small, private dataset. It has what makes real reads branch: several partitions, deletes, writes that
 * are too new to show, and a version whose files have been closed.
 */
final class RehearsalData implements Closeable {
    static final long DATASET = 1L << 40;
    static final long VERSION = 3;
    static final long CLOSED_VERSION = 2;
    static final int KEYS = 1200;

    private static final KeyPlacement PLACEMENT = new KeyPlacement(4, 0);
    private static final long CUT = 20;
    private static final int FIRST_WRITES = KEYS / 2;
    private static final int LATER_WRITES = 4;
    private static final long MOVE_MS = 3_000;
    private static final int LARGE_VALUE_BYTES = 40_000;
    /** Smaller than the data, so that reads both hit and miss. */
    private static final long CACHE_BYTES = 8 << 20;

    final Catalog catalog = new Catalog();

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Replica> replicas = new ArrayList<>();
    private final EntryCache cache = new EntryCache();
    private final Closer stores = Closer.create();
    private final boolean direct;
    private long clockMs;

    /** @param direct whether half of it is read as data that is larger than memory */
    RehearsalData(boolean direct) {
        this.direct = direct;
    }

    /** The folder is its own. What a killed server left there is deleted. */
    void createIn(Path dir) throws IOException {
        delete(dir);
        stores.register(() -> delete(dir));
        stores.register(() -> cache.resize(0));
        cache.resize(direct ? CACHE_BYTES : 0);
        for (int partition = 0; partition < PLACEMENT.partitions(); partition++) {
            replicas.add(createReplica(Files.createDirectories(dir.resolve("p" + partition)), partition));
        }
        write(FIRST_WRITES);
        catalog.publish(
                List.of(Dataset.newBuilder()
                        .setId(DATASET)
                        .setSpec(DatasetSpec.newBuilder().setPartitions(PLACEMENT.partitions()))
                        .addVersions(Version.newBuilder().setNumber(VERSION))
                        .build()),
                replicas);
    }

    /** What a server's loop would do in a few seconds. */
    void moveOn() {
        write(LATER_WRITES);
        clockMs += MOVE_MS;
        var _ = catalog.traffic(clockMs);
    }

    private void write(int writes) {
        for (int i = 0; i < writes; i++) {
            byte[] key = key(random.nextInt(KEYS / 2) * 2);
            StreamStore stream = replicas.get(PLACEMENT.partition(key)).stream();
            long offset = stream.state().position();
            StreamEntry entry = random.nextInt(50) == 0
                    ? new StreamEntry(key, offset, StreamEntry.Kind.DELETE, new byte[0])
                    : new StreamEntry(key, offset, StreamEntry.Kind.PUT, smallValue());
            stream.apply(new StreamChunkBuilder(offset).add(entry).finish(offset + 1, 1, LogClock.at(0)));
        }
    }

    /** From 2 to 41 bytes, as each range of lengths is hashed by code of its own. */
    static byte[] key(int number) {
        return Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(number)), 2 + number % 40);
    }

    private Replica createReplica(Path dir, int partition) {
        StreamStore stream = openStream(dir.resolve("stream"));
        StreamStore deltas = partition % 2 == 0 ? null : openStream(dir.resolve("deltas"));
        Base closed = Base.open(dir.resolve("base"));
        try (closed) {
            fill(closed, partition);
        }
        Base base = Base.open(dir.resolve("base"));
        stores.register(base::close);
        if (direct && partition % 2 == 0) {
            base.dataResidence().leaveMemory(cache);
            stream.residence().leaveMemory(cache);
        }
        Replica replica = new Replica(new ReplicaId(DATASET, partition), stream, _ -> {});
        replica.hold(List.of(
                new HeldVersion(CLOSED_VERSION, new Layers(stream, deltas, Layers.Beneath.of(closed, CUT)), CUT),
                new HeldVersion(VERSION, new Layers(stream, deltas, Layers.Beneath.of(base, CUT)), CUT)));
        replica.markCaughtUp();
        return replica;
    }

    private StreamStore openStream(Path dir) {
        StreamStore stream = StreamStore.open(dir, StreamStore.DEFAULT_SEGMENT_BYTES);
        stores.register(stream::close);
        return stream;
    }

    private void fill(Base base, int partition) {
        BlockTotals totals = BlockTotals.NONE;
        for (int number = 0; number < KEYS * 9 / 10; number++) {
            if (PLACEMENT.partition(key(number)) == partition) {
                BlockBuilder builder = new BlockBuilder(1);
                builder.add(key(number), direct ? new byte[random.nextInt(LARGE_VALUE_BYTES)] : smallValue());
                byte[] block = builder.finish();
                totals = totals.plus(Block.parse(block).totals());
                long offset = base.position();
                base.append(
                        offset,
                        BaseReply.newBuilder()
                                .setTo(offset + 1)
                                .addBlocks(OffsetBlock.newBuilder()
                                        .setOffset(offset)
                                        .setBlock(ByteString.copyFrom(block)))
                                .build());
            }
        }
        base.seal(
                Manifest.newBuilder()
                        .addAttempts(1)
                        .addPartitions(totals.toManifest(base.position()))
                        .build(),
                0);
    }

    private byte[] smallValue() {
        return new byte[random.nextInt(random.nextInt(10) == 0 ? 3000 : 400)];
    }

    private static void delete(Path dir) throws IOException {
        if (Files.exists(dir)) {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Override
    public void close() throws IOException {
        stores.close();
    }
}
