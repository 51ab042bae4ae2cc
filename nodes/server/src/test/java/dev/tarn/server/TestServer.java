package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.proto.Call;
import dev.tarn.proto.Digest;
import dev.tarn.proto.DigestResult;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.space.MemoryKeeper;
import dev.tarn.server.work.ClockWitness;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One server of a {@link Rig}, with its end of the network. */
final class TestServer implements Transport {
    private static final long HOP_MS = 2;
    private static final long LINK_TICK_MS = 20;

    final NodeConfig node;
    final MeterRegistry meters = new SimpleMeterRegistry();
    final MemoryConnection log;
    /** Gets come without their trailer, as from a client of 0.1.0. */
    boolean askedByFirstRelease;

    int chunksOfBasesSent;
    int pollsReceived;
    int liveJobs;
    int probesReceived;
    boolean paused;
    boolean cutOff;
    /** To log nodes, for the ends of streams. */
    boolean sendsNoQuestions;

    boolean slowWorkHeld;
    /** If set, it fails each step of a copy with this, and answers probes and polls as ever. */
    @Nullable
    ErrorCode failsCopies;

    /** If set, the replies to transfers that it sends, or those that it receives, share a link of so many bytes a second. */
    long sendsPerSecond;

    long receivesPerSecond;
    long transferredBytes;
    private final Map<String, Queue<Arrival>> arrivals = new LinkedHashMap<>();

    private record Arrival(AtomicLong bytesLeft, Runnable done) {}

    /** If set, each background job waits so long for its turn. */
    long slowWorkWaitMs;

    /** The same for each job of the live stream. */
    long liveWorkWaitMs;

    Resources.Sizes sizes = Resources.Sizes.DEFAULT;

    /** While it is set, bulk jobs go here and don't run. */
    @Nullable
    List<Runnable> heldBulkWork;

    volatile Runnable onReply = () -> {};
    long readP99Micros;

    /** If set, files that don't fit in so many bytes are read directly, and reads that are set aside get real threads. */
    @Nullable
    Long memoryBytes;

    long cacheRoomBytes = 64 << 20;
    Resources.Machine machine = Resources.Machine.roomy(1);

    private final Rig rig;
    private final Loop loop;
    private @Nullable Incarnation process;

    private record Incarnation(ServerCore core, ReadService reads) {}

    TestServer(Rig rig, NodeConfig node) {
        this.rig = rig;
        this.node = node;
        log = rig.memory.connect();
        loop = rig.loop.pausable(() -> paused);
    }

    void start() {
        Catalog catalog = new Catalog();
        Executor work = job -> loop.schedule(1, job);
        Loop spare = rig.loop.pausable(() -> paused || slowWorkHeld);
        Resources.Lane lane = new Resources.Lane(this, job -> {
            liveJobs++;
            loop.schedule(Math.max(1, liveWorkWaitMs), job);
        });
        Resources resources = new Resources(
                loop,
                log,
                lane,
                new Resources.Lane(
                        this, job -> (heldBulkWork == null ? work : (Executor) heldBulkWork::add).execute(job)),
                job -> (slowWorkWaitMs == 0 ? spare : (Executor) late -> spare.schedule(slowWorkWaitMs, late))
                        .execute(job),
                work,
                meters,
                false,
                sizes,
                machine,
                new ClockWitness(loop, null));
        process = new Incarnation(
                ServerCore.start(rig.cluster, node, resources, catalog, () -> readP99Micros),
                new ReadService(catalog, loop, memoryBytes == null ? work : ForkJoinPool.commonPool(), meters));
        if (memoryBytes != null) {
            process.core().keepWithin(new MemoryKeeper.Memory() {
                @Override
                public long forFiles() {
                    return Objects.requireNonNull(memoryBytes);
                }

                @Override
                public long forFilesAndCache(long cacheBytes, long indexBytes) {
                    return forFiles() + cacheRoomBytes;
                }
            });
        }
    }

    void releaseBulkWork() {
        List<Runnable> held = Objects.requireNonNullElse(heldBulkWork, List.of());
        heldBulkWork = null;
        held.forEach(Runnable::run);
    }

    void stop() {
        paused = false;
        if (process != null) {
            rig.await(process.core().close());
            process = null;
        }
    }

    boolean ready() {
        return process().core().ready();
    }

    boolean running() {
        return process != null;
    }

    void wipe() throws IOException {
        stop();
        MoreFiles.deleteRecursively(Path.of(node.dir()), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    List<Path> files(String part) throws IOException {
        Path replicas = Path.of(node.dir(), "replicas");
        try (Stream<Path> all = Files.walk(replicas)) {
            return all.filter(Files::isRegularFile)
                    .filter(file -> replicas.relativize(file).toString().contains(part))
                    .sorted()
                    .toList();
        }
    }

    void setLogAway(boolean away) {
        log.setFault(away ? MemoryConnection.Fault.CUT_OFF : MemoryConnection.Fault.NONE);
    }

    double count(String meter, String... tags) {
        return meters.find("tarn.server." + meter).tags(tags).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    double logBytes() {
        return count("stream.bytes", "source", "log") + count("base.bytes", "source", "log");
    }

    ServerReport report() {
        Call describe = Call.newBuilder()
                .setDescribeServer(Nothing.getDefaultInstance())
                .build();
        return rig.await(process().core().handle(describe)).getServerReport();
    }

    ReplicaReport replica() {
        return report().getReplicasList().stream().findFirst().orElse(ReplicaReport.getDefaultInstance());
    }

    CompletableFuture<DigestResult> digest(long version, long position) {
        Digest.Builder digest = Digest.newBuilder()
                .setDatasetId(Rig.DATASET)
                .setVersion(version)
                .setPosition(position);
        return process()
                .core()
                .handle(Call.newBuilder().setDigest(digest).build())
                .thenApply(Reply::getDigestResult);
    }

    GetReply read(long version, String key) {
        return rig.await(read(version, key, 0, 0));
    }

    CompletableFuture<GetReply> read(long version, String key, long minPosition, int waitMs) {
        return read(version, key, minPosition, waitMs, null);
    }

    CompletableFuture<GetReply> read(long version, String key, long minPosition, int waitMs, @Nullable View view) {
        byte[][] keys = {key.getBytes(UTF_8)};
        GetRequest get =
                new GetRequest(Rig.DATASET, version, keys, new long[] {minPosition}, waitMs, view).checkedByCaller();
        // As a client does.
        return serve(get)
                .exceptionallyCompose(failure -> TarnException.from(failure).code() == ErrorCode.CORRUPT
                        ? serve(get.checkedByServer())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<GetReply> serve(GetRequest get) {
        return serveTogether(List.of(get)).getFirst();
    }

    /** As if they had arrived in one packet. */
    List<CompletableFuture<GetReply>> serveTogether(List<GetRequest> gets) {
        List<CompletableFuture<GetReply>> replies =
                gets.stream().map(this::hand).toList();
        process().reads().flush();
        return replies;
    }

    private CompletableFuture<GetReply> hand(GetRequest get) {
        ByteBuf request = Unpooled.buffer();
        RequestCodec.write(get, request);
        if (askedByFirstRelease) {
            request.writerIndex(request.writerIndex() - 2 * Integer.BYTES);
        }
        CompletableFuture<GetReply> reply = new CompletableFuture<>();
        process().reads().serve(request, new GetService.Exchange() {
            @Override
            public ByteBuf allocate(int bytes) {
                return Unpooled.directBuffer(bytes);
            }

            @Override
            public void reply(ByteBuf allocated) {
                onReply.run();
                try {
                    reply.complete(ReplyCodec.read(allocated, get));
                } catch (TarnException damaged) {
                    fail(damaged);
                }
                allocated.release();
            }

            @Override
            public void fail(TarnException failure) {
                reply.completeExceptionally(failure);
            }
        });
        return reply;
    }

    /** Null for an absent key. A refusal fails the test. */
    byte @Nullable [] bytes(long version, String key) {
        GetReply reply = read(version, key);
        assertThat(reply.outcomes()[0]).as("%s on %s", key, this).isIn(Outcome.FOUND, Outcome.ABSENT);
        return reply.values()[0];
    }

    @Nullable
    String text(long version, String key) {
        byte[] value = bytes(version, key);
        return value == null ? null : new String(value, UTF_8);
    }

    CompletableFuture<Reply> receive(Call call) {
        probesReceived += call.getFetchStream().getProbe() ? 1 : 0;
        chunksOfBasesSent += call.hasFetchBase() && !call.getFetchBase().getProbe() ? 1 : 0;
        if (process == null) {
            return CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "Connection refused"));
        }

        if (failsCopies != null
                && ((call.hasFetchBase() && !call.getFetchBase().getProbe())
                        || (call.hasFetchStream() && !call.getFetchStream().getProbe()))) {
            return CompletableFuture.failedFuture(new TarnException(failsCopies, "It can't send that"));
        }
        pollsReceived += call.hasPollStreams() || call.hasFetchStream() ? 1 : 0;
        return cutOff
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(call).thenComposeAsync(process.core()::handle, loop);
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        CompletableFuture<Reply> result = new CompletableFuture<>();
        Executor hop = arrival -> rig.loop.schedule(HOP_MS + (address.equals("w:1") ? rig.extraWayWestMs : 0), arrival);
        if (!cutOff && !(sendsNoQuestions && call.hasProveEnds())) {
            hop.execute(() -> rig.deliver(address, call)
                    .whenCompleteAsync(
                            (reply, failure) -> {
                                if (failure == null) {
                                    result.complete(reply);
                                } else {
                                    result.completeExceptionally(failure);
                                }
                            },
                            hop));
        }
        rig.loop.schedule(
                timeoutMs, () -> result.completeExceptionally(new TarnException(ErrorCode.UNAVAILABLE, "Timed out")));
        return result;
    }

    @Override
    public CompletableFuture<Reply> transfer(String address, Call call, long silenceMs, byte[] room) {
        CompletableFuture<Reply> sent = call(address, call, silenceMs);
        if (receivesPerSecond == 0 && sendsPerSecond(address) == 0) {
            return sent;
        }
        return sent.thenCompose(reply -> {
            CompletableFuture<Reply> arrived = new CompletableFuture<>();
            transferredBytes += reply.getSerializedSize();
            if (arrivals.isEmpty()) {
                rig.loop.schedule(LINK_TICK_MS, this::moveBytes);
            }
            arrivals.computeIfAbsent(address, _ -> new ArrayDeque<>())
                    .add(new Arrival(new AtomicLong(reply.getSerializedSize()), () -> arrived.complete(reply)));
            return arrived;
        });
    }

    private long sendsPerSecond(String address) {
        return rig.server(address.substring(0, address.indexOf(':'))).sendsPerSecond;
    }

    /** Each connection gets an equal share, and carries its replies in order. */
    private void moveBytes() {
        arrivals.forEach((address, replies) -> {
            long perSecond = receivesPerSecond == 0 ? sendsPerSecond(address) : receivesPerSecond / arrivals.size();
            if (replies.element().bytesLeft().addAndGet(-perSecond * LINK_TICK_MS / 1000) <= 0) {
                rig.loop.execute(replies.remove().done());
            }
        });
        arrivals.values().removeIf(Queue::isEmpty);
        if (!arrivals.isEmpty()) {
            rig.loop.schedule(LINK_TICK_MS, this::moveBytes);
        }
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new AssertionError("Servers don't send gets");
    }

    private Incarnation process() {
        return Objects.requireNonNull(process, "The server is down");
    }

    @Override
    public String toString() {
        return node.name();
    }
}
