package dev.tarn.server.read;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tarn.net.Lender;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.BaseFeed;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Version;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.NativeLibraries;
import dev.tarn.server.delta.Layers;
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
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a small, private dataset over loopback for the first seconds of a server's life, so that the read path is
 * compiled before traffic comes. It takes the rare branches too, those of a backlog above all. Each would otherwise
 * throw compiled code away when first met, and so turn a short backlog into a long one.
 */
public final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final long DATASET = 1;
    private static final long VERSION = 1;
    private static final int KEYS = 600;
    private static final long CUT = 20;
    private static final int[] BATCH_KEYS = {1, 1, 1, 1, 2, 3, 10, 100};
    private static final int REQUESTS_PER_ROUND = 100;
    private static final int BURST = 2;
    private static final int ROUNDS_PER_BACKLOG = 10;
    /** Their replies are more than a socket and its channel hold. */
    private static final int REQUESTS_PER_BACKLOG = 2000;

    private static final long TIMEOUT_MS = 60_000;
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final SplittableRandom random = new SplittableRandom(1);

    private Rehearsal() {}

    /**
     * Blocks.
     *
     * @param secret only a caller that knows it gets past the hello
     * @param avoided whether clients avoid the server meanwhile. If not, it is brief, and ends at the first real read
     */
    public static void run(Loop loop, String secret, ReadService real, Lender lender, boolean avoided) {
        try {
            CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
            IntPredicate goesOn = avoided && compiler != null
                    ? new WarmUp(loop::nowMs, compiler::getTotalCompilationTime, real::keysRead)
                    : round -> round < WarmUp.FEWEST_ROUNDS && real.keysRead() == 0;
            runWhile(loop, secret, lender, goesOn);
        } catch (IOException | RuntimeException e) {
            LOG.warn("The first reads will be slow, as they could not be rehearsed", e);
        }
    }

    static void runWhile(Loop loop, String secret, Lender lender, IntPredicate goesOn) throws IOException {
        Path dir = Files.createTempDirectory(NativeLibraries.load(), "tarn-rehearsal");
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
                    loop,
                    new ReadService(catalogOf(base, stream), loop, Runnable::run, new SimpleMeterRegistry()),
                    secret,
                    lender,
                    goesOn);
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
        replica.hold(List.of(new HeldVersion(VERSION, new Layers(stream, null, Layers.Beneath.of(base, CUT)), CUT)));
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

    private void read(Loop loop, ReadService reads, String secret, Lender lender, IntPredicate goesOn) {
        ClusterConfig own = new ClusterConfig(secret, List.of());
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        RpcServer.Services services = new RpcServer.Services(_ -> new CompletableFuture<>(), reads, _ -> null, lender);
        try (RpcServer server = RpcServer.start(own, host, 0, services);
                NettyTransport caller = new NettyTransport(own, 1)) {
            String address = HostAndPort.fromParts(host, server.port()).toString();
            for (int round = 0; goesOn.test(round); round++) {
                long startMs = loop.nowMs();
                if (round % ROUNDS_PER_BACKLOG == 1) {
                    List<CompletableFuture<GetReply>> replies = send(caller, address, REQUESTS_PER_BACKLOG);
                    // Holds up the caller's network thread, so that the replies pile up.
                    replies.getFirst()
                            .thenRun(() -> Uninterruptibles.sleepUninterruptibly(PAUSE))
                            .join();
                    replies.forEach(CompletableFuture::join);
                }
                for (int sent = 0; sent < REQUESTS_PER_ROUND; sent += BURST) {
                    send(caller, address, 1 + random.nextInt(2 * BURST)).forEach(CompletableFuture::join);
                }
                // On one core the optimising compiler runs only now.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(loop.nowMs() - startMs));
            }
        }
    }

    private List<CompletableFuture<GetReply>> send(NettyTransport caller, String address, int requests) {
        List<GetRequest> all =
                Stream.generate(this::nextRequest).limit(requests).toList();
        return all.stream()
                .map(request -> caller.get(address, request, TIMEOUT_MS))
                .toList();
    }

    /** A few are ahead of the replica, or of another version. */
    private GetRequest nextRequest() {
        byte[][] keys = new byte[BATCH_KEYS[random.nextInt(BATCH_KEYS.length)]][];
        Arrays.setAll(keys, _ -> key(random.nextInt(KEYS)));
        long[] minPositions = new long[keys.length];
        int kind = random.nextInt(100);
        Arrays.fill(minPositions, kind == 0 ? Long.MAX_VALUE : kind % 2);
        long[] held = new long[random.nextBoolean() ? keys.length : 0];
        Arrays.setAll(
                held, _ -> random.nextBoolean() ? random.nextInt(2) * random.nextLong(KEYS / 2) : GetRequest.NOT_HELD);
        return new GetRequest(
                DATASET,
                VERSION + (kind == 1 ? 1 : kind == 2 ? -1 : 0),
                keys,
                minPositions,
                0,
                null,
                true,
                GetRequest.NO_TIMEOUT,
                0,
                false,
                held);
    }

    /** From 2 to 41 bytes, as each range of lengths is hashed by code of its own. */
    private static byte[] key(int number) {
        return Arrays.copyOf(Longs.toByteArray(Long.reverseBytes(number)), 2 + number % 40);
    }

    private byte[] value() {
        return new byte[random.nextInt(random.nextInt(10) == 0 ? 3000 : 400)];
    }
}
