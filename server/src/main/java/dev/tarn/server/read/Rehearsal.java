package dev.tarn.server.read;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseFeed;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Version;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.store.Base;
import dev.tarn.store.FeedChunkBuilder;
import dev.tarn.store.LogClock;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a small, private dataset for the first seconds of a server's life, so that the read path is compiled before
 * traffic comes. It takes the rare branches too: each would otherwise throw the compiled code away when first met.
 */
public final class Rehearsal implements GetService.Exchange {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final long DATASET = 1;
    private static final long VERSION = 1;
    private static final int KEYS = 600;
    private static final long CUT = 20;
    private static final int[] BATCH_KEYS = {1, 1, 1, 1, 2, 3, 10, 100};
    private static final int ROUNDS = 400;
    private static final int REQUESTS_PER_ROUND = 100;
    /** The compiler's time, on a server with one core. */
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final SplittableRandom random = new SplittableRandom(1);

    private Rehearsal() {}

    public static void start(Loop loop) {
        Thread.ofPlatform().daemon().name("tarn-rehearsal").start(() -> {
            try {
                run(loop, ROUNDS);
            } catch (IOException | RuntimeException e) {
                LOG.warn("The first reads will be slow, as they could not be rehearsed", e);
            }
        });
    }

    static void run(Loop loop, int rounds) throws IOException {
        Path dir = Files.createTempDirectory("tarn-rehearsal");
        try (Base base = Base.open(dir.resolve("base"));
                StreamStore stream = StreamStore.open(dir.resolve("stream"), StreamStore.DEFAULT_SEGMENT_BYTES)) {
            Rehearsal rehearsal = new Rehearsal();
            try {
                rehearsal.fill(base);
                rehearsal.fill(stream);
            } finally {
                // The mappings outlive the files, and a server that is killed leaves nothing behind.
                MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            rehearsal.read(
                    new ReadService(catalogOf(base, stream), loop, Runnable::run, new SimpleMeterRegistry()), rounds);
        }
    }

    private void fill(Base base) {
        BlockBuilder builder = new BlockBuilder(1);
        for (int number = 0; number < KEYS * 9 / 10; number++) {
            builder.add(key(number), value());
        }
        byte[] block = builder.finish();
        base.append(
                0,
                BaseFeed.newBuilder()
                        .setTo(1)
                        .addBlocks(OffsetBlock.newBuilder().setBlock(ByteString.copyFrom(block)))
                        .build());
        base.seal(
                Manifest.newBuilder()
                        .addAttempts(1)
                        .addPartitions(Block.parse(block).totals().toManifest(1))
                        .build(),
                0);
    }

    private void fill(StreamStore stream) {
        FeedChunkBuilder chunk = new FeedChunkBuilder(0);
        int writes = KEYS / 2;
        for (int offset = 0; offset < writes; offset++) {
            byte[] key = key(random.nextInt(KEYS));
            chunk.add(
                    offset % 50 == 0
                            ? new StreamEntry(key, offset, StreamEntry.Kind.DELETE, new byte[0])
                            : new StreamEntry(key, offset, StreamEntry.Kind.PUT, value()));
        }
        stream.apply(chunk.finish(writes, 1, LogClock.at(0)));
    }

    private static Catalog catalogOf(Base base, StreamStore stream) {
        Replica replica = new Replica(new ReplicaId(DATASET, 0), stream, _ -> {});
        replica.hold(List.of(new HeldVersion(VERSION, base, CUT, CUT)));
        replica.markCaughtUp();
        Catalog catalog = new Catalog();
        catalog.publish(
                List.of(Dataset.newBuilder()
                        .setId(DATASET)
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1))
                        .addVersions(Version.newBuilder().setNumber(VERSION))
                        .build()),
                List.of(replica));
        return catalog;
    }

    private void read(ReadService reads, int rounds) {
        for (int round = 0; round < rounds; round++) {
            for (int i = 0; i < REQUESTS_PER_ROUND; i++) {
                ByteBuf encoded = allocate(0);
                RequestCodec.write(nextRequest(), encoded);
                reads.serve(encoded, this);
                encoded.release();
                if (random.nextBoolean()) {
                    reads.flush();
                }
            }
            reads.flush();
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }

    /** A few are ahead of the replica, or of another version. */
    private GetRequest nextRequest() {
        byte[][] keys = new byte[BATCH_KEYS[random.nextInt(BATCH_KEYS.length)]][];
        Arrays.setAll(keys, _ -> key(random.nextInt(KEYS)));
        long[] minPositions = new long[keys.length];
        int kind = random.nextInt(100);
        Arrays.fill(minPositions, kind == 0 ? Long.MAX_VALUE : kind % 2);
        return new GetRequest(
                DATASET, VERSION + (kind == 1 ? 1 : kind == 2 ? -1 : 0), keys, minPositions, 0, null, true);
    }

    /** From 2 to 41 bytes, as each range of lengths is hashed by code of its own. */
    private static byte[] key(int number) {
        return Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(number)), 2 + number % 40);
    }

    private byte[] value() {
        return new byte[random.nextInt(random.nextInt(10) == 0 ? 3000 : 400)];
    }

    @Override
    public ByteBuf allocate(int bytes) {
        return ByteBufAllocator.DEFAULT.directBuffer(bytes);
    }

    @Override
    public void reply(ByteBuf allocated) {
        allocated.release();
    }

    @Override
    public void fail(TarnException failure) {
        throw failure;
    }
}
