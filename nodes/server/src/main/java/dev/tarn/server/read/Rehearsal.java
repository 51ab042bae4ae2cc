package dev.tarn.server.read;

import static dev.tarn.server.read.RehearsalData.CLOSED_VERSION;
import static dev.tarn.server.read.RehearsalData.DATASET;
import static dev.tarn.server.read.RehearsalData.KEYS;
import static dev.tarn.server.read.RehearsalData.VERSION;
import static dev.tarn.server.read.RehearsalData.key;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.net.Lender;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.Replica;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a small, private dataset over loopback for the first seconds of a server's life, so that the read path is
 * compiled before traffic comes. It takes the rare branches too, those of a backlog above all. Each would otherwise
 * throw compiled code away when first met, and so turn a short backlog into a long one. It uses TLS and direct reads if real
 * reads will.
 */
public final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final int[] BATCH_KEYS = {1, 1, 1, 1, 2, 3, 10, 100};
    private static final int REQUESTS_PER_ROUND = 100;
    private static final int FLUSHES_PER_FRESH_START = 100;
    private static final int BURST = 2;
    private static final int ROUNDS_PER_ACT = 10;
    private static final int ROUNDS_PER_BACKLOG = 10;
    /** Their replies are more than a socket and its channel hold. */
    private static final int REQUESTS_PER_BACKLOG = 2000;

    /** With these the queue grows for long enough that the server sheds. */
    private static final int REQUESTS_PER_OVERLOAD = 300;

    private static final long OVERLOADED_NANOS_PER_GET = 1_100_000;
    private static final int SHORT_TIMEOUT_MS = 100;

    private static final long TIMEOUT_MS = 60_000;
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final SplittableRandom random = new SplittableRandom(1);

    private final Stage stage;
    private volatile boolean overloaded;

    /**
     * What a rehearsal shares with the real server.
     *
     * @param dir a folder of its own on the server's disk
     * @param host the name in the server's certificate
     * @param wrapping what stands between the server's sockets and its reads
     */
    public record Stage(
            ClusterConfig cluster,
            String host,
            Path dir,
            Loop loop,
            Lender lender,
            UnaryOperator<GetService> wrapping) {}

    public Rehearsal(Stage stage) {
        this.stage = stage;
    }

    /**
     * Blocks.
     *
     * @param avoided whether clients avoid the server meanwhile. If not, it is brief, and ends at the first real read
     * @param starting whether the server has work that ends an outage
     */
    public void run(Catalog held, ReadService real, boolean avoided, BooleanSupplier starting) {
        Intervals intervals = new Intervals(
                starting, stage.loop::nowMs, ms -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ms)));
        intervals.sitOut();
        try {
            CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
            IntPredicate needed = avoided && compiler != null
                    ? new WarmUp(intervals::nowMs, compiler::getTotalCompilationTime, real::keysRead)
                    : round -> round < WarmUp.FEWEST_ROUNDS && real.keysRead() == 0;
            IntPredicate goesOn = round -> {
                intervals.sitOut();
                return needed.test(round);
            };
            // It can take the server a few seconds to find that its files don't fit in memory.
            BooleanSupplier direct = () -> held.replicas().stream().anyMatch(Replica::isCold);
            if (!direct.getAsBoolean()) {
                runWhile(false, goesOn.and(_ -> !direct.getAsBoolean()));
            }
            if (direct.getAsBoolean()) {
                runWhile(true, goesOn);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("The first reads will be slow, as they could not be rehearsed", e);
        }
    }

    /** Returns the meters of its reads. */
    MeterRegistry runWhile(boolean direct, IntPredicate goesOn) throws IOException {
        MeterRegistry meters = new SimpleMeterRegistry();
        try (RehearsalData data = new RehearsalData(direct);
                ExecutorService aside =
                        ThreadRank.INHERITED.pool(1, new DefaultThreadFactory("tarn-rehearsal", true))) {
            data.createIn(stage.dir);
            GetService reads =
                    stage.wrapping.apply(startingAfresh(new ReadService(data.catalog, stage.loop, aside, meters)));
            RpcServer.Services services = new RpcServer.Services(_ -> answerLate(), reads, _ -> null, stage.lender);
            for (int round = 0; goesOn.test(round); round += ROUNDS_PER_ACT) {
                act(services, data);
            }
        }
        return meters;
    }

    /** Connections and threads come and go. If they ended only with the rehearsal, that would undo it just as traffic came. */
    private void act(RpcServer.Services services, RehearsalData data) {
        try (NettyTransport caller = NettyTransport.overLoopback(stage.cluster);
                RpcServer server = RpcServer.forRehearsal(stage.cluster, services)) {
            String address = HostAndPort.fromParts(stage.host, server.port()).toString();
            hangUpOn(address);
            for (int round = 0; round < ROUNDS_PER_ACT; round++) {
                data.moveOn();
                read(caller, address, round % ROUNDS_PER_BACKLOG == 1);
            }
            overloaded = true;
            // From the caller's network thread, so that all leave in one write however busy the machine is.
            send(caller, address, 1)
                    .getFirst()
                    .thenApply(_ -> send(caller, address, REQUESTS_PER_OVERLOAD))
                    .join()
                    .forEach(CompletableFuture::join);
            overloaded = false;
            read(caller, address, false);
        }
    }

    /** As a neighbour does that stops, which is just when its reads come here. */
    private void hangUpOn(String address) {
        try (NettyTransport leaving = NettyTransport.overLoopback(stage.cluster)) {
            var _ = leaving.call(
                    address,
                    Call.newBuilder()
                            .setSyncState(SyncState.getDefaultInstance())
                            .build(),
                    TIMEOUT_MS);
            leaving.get(address, GetRequest.PROBE, TIMEOUT_MS)
                    .handle((_, _) -> true)
                    .join();
        }
    }

    private CompletableFuture<Reply> answerLate() {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        stage.loop.execute(
                () -> stage.loop.schedule(PAUSE.toMillis(), () -> reply.complete(Reply.getDefaultInstance())));
        return reply;
    }

    /** A real thread's first reads make its buffers grow, so that must not be a branch that was never taken. */
    private GetService startingAfresh(ReadService reads) {
        AtomicInteger flushes = new AtomicInteger();
        return new GetService() {
            @Override
            public void serve(ByteBuf request, Exchange exchange) {
                LockSupport.parkNanos(overloaded ? OVERLOADED_NANOS_PER_GET : 0);
                reads.serve(request, exchange);
            }

            @Override
            public void flush() {
                reads.flush();
                if (flushes.incrementAndGet() % FLUSHES_PER_FRESH_START == 0) {
                    reads.forgetThisThread();
                }
            }
        };
    }

    private void read(NettyTransport caller, String address, boolean withBacklog) {
        long startMs = stage.loop.nowMs();
        if (withBacklog) {
            List<CompletableFuture<?>> replies = send(caller, address, REQUESTS_PER_BACKLOG);
            // Holds up the caller's network thread, so that the replies pile up.
            replies.getFirst()
                    .thenRun(() -> Uninterruptibles.sleepUninterruptibly(PAUSE))
                    .join();
            replies.forEach(CompletableFuture::join);
        }
        for (int sent = 0; sent < REQUESTS_PER_ROUND; sent += BURST) {
            send(caller, address, 1 + random.nextInt(2 * BURST)).forEach(CompletableFuture::join);
        }
        // The compiler gets half of the time.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(stage.loop.nowMs() - startMs));
    }

    private List<CompletableFuture<?>> send(NettyTransport caller, String address, int requests) {
        List<GetRequest> all =
                Stream.generate(this::nextRequest).limit(requests).toList();
        return all.stream()
                .<CompletableFuture<?>>map(
                        request -> caller.get(address, request, TIMEOUT_MS).handle(Rehearsal::wasAnswered))
                .toList();
    }

    /** Some of a backlog may be shed, which is rehearsed too. */
    private static boolean wasAnswered(@Nullable GetReply reply, @Nullable Throwable failure) {
        if (failure != null && TarnException.from(failure).code() != ErrorCode.OVERLOADED) {
            throw TarnException.from(failure);
        }
        return reply != null;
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
                kind == 1 ? CLOSED_VERSION - 1 + random.nextInt(4) : VERSION,
                keys,
                minPositions,
                0,
                null,
                true,
                overloaded && kind % 4 != 0 ? SHORT_TIMEOUT_MS : GetRequest.NO_TIMEOUT,
                0,
                false,
                held,
                Priority.draw(random.nextInt()),
                kind == 2);
    }
}
