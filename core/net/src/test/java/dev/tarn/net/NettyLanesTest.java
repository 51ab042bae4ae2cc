package dev.tarn.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server echoes a request's version, and holds back its answer to version 0. */
@Timeout(120)
class NettyLanesTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final BlockingQueue<Exchange> heldBack = new LinkedBlockingQueue<>();
    private final Set<Thread> listeners = ConcurrentHashMap.newKeySet();
    private final RpcServer server = RpcServer.start(
            CLUSTER,
            "127.0.0.1",
            0,
            new RpcServer.Services(call -> new CompletableFuture<>(), this::serve, id -> null),
            2,
            Capacity.forThisProcess(2));
    private final NettyTransport transport = new NettyTransport(CLUSTER, 1);
    private final NettyLanes lanes = new NettyLanes(transport, 2);
    private final Lane lane = lanes.lanes().get(0);

    private void serve(ByteBuf bytes, Exchange exchange) {
        listeners.add(Thread.currentThread());
        RequestCodec request = new RequestCodec();
        request.read(bytes);
        if (request.version() == 0) {
            heldBack.add(exchange);
        } else {
            answer(exchange, request.version());
        }
    }

    private static void answer(Exchange exchange, long version) {
        ByteBuf out = exchange.allocate(ReplyCodec.HEADER_BYTES);
        ReplyCodec.writeHeader(out, version, 0, 0, 0);
        exchange.reply(out);
    }

    private CompletableFuture<GetReply> get(Lane on, long version) {
        GetRequest request = new GetRequest(1, version, new byte[0][], new long[0], 0, null);
        return on.get("127.0.0.1:" + server.port(), request, PATIENCE.toMillis());
    }

    /** As a blocking read does. The result is the thread that received the reply. */
    private CompletableFuture<Thread> getAwaiting(long version) {
        CompletableFuture<Thread> done = new CompletableFuture<>();
        lane.executeAwaiting(
                () -> get(lane, version)
                        .thenAccept(reply ->
                                done.complete(reply.currentVersion() == version ? Thread.currentThread() : null)),
                done);
        return done;
    }

    @AfterEach
    void stop() {
        lanes.close();
        transport.close();
        server.close();
    }

    @Test
    void largeReadsGetOneMoreThread() {
        Lane apart = lanes.lanes().get(0).forLargeReads();
        assertThat(lanes.lanes().get(1).forLargeReads()).isSameAs(apart);
        assertThat(CompletableFuture.supplyAsync(() -> lanes.lanes().stream().anyMatch(Lane::isCurrent), apart)
                        .join())
                .isFalse();
    }

    @Test
    void aCallerOfAnIdleLaneReceivesItsOwnReply() {
        long own = IntStream.rangeClosed(1, 2000)
                .filter(version -> getAwaiting(version).join() == Thread.currentThread())
                .count();
        assertThat(own).isPositive();
    }

    @Test
    void aTimerThatABorrowerLeavesBehindStillFires() {
        for (int i = 0; i < 50; i++) {
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            CompletableFuture<Boolean> fired = new CompletableFuture<>();
            lane.executeAwaiting(
                    () -> {
                        lane.schedule(2, () -> fired.complete(lane.isCurrent()));
                        done.complete(true);
                    },
                    done);
            assertThat(fired).succeedsWithin(PATIENCE).isEqualTo(true);
        }
    }

    @Test
    void callersThatContendAllGetTheirAnswersAndNoTwoRunTheLaneAtOnce() throws InterruptedException {
        AtomicInteger answered = new AtomicInteger();
        int[] unguarded = {0};
        List<Thread> callers = IntStream.range(0, 4)
                .mapToObj(caller -> new Thread(() -> {
                    for (int version = 1; version <= 1000; version++) {
                        CompletableFuture<Integer> counted = new CompletableFuture<>();
                        lane.executeAwaiting(() -> counted.complete(unguarded[0]++), counted);
                        counted.join();
                        answered.addAndGet(getAwaiting(version).join() == null ? 0 : 1);
                    }
                }))
                .toList();
        callers.forEach(Thread::start);
        for (Thread caller : callers) {
            caller.join();
        }
        assertThat(answered).hasValue(4000);
        assertThat(unguarded).containsExactly(4000);
    }

    @Test
    void aBorrowerThatIsInterruptedLeavesItsRequestToTheLane() throws Exception {
        getAwaiting(1).join();
        CompletableFuture<CompletableFuture<Thread>> left = new CompletableFuture<>();
        Thread caller = new Thread(() -> left.complete(getAwaiting(0)));
        caller.start();
        Exchange exchange = heldBack.take();
        caller.interrupt();
        CompletableFuture<Thread> received = left.get(60, SECONDS);
        answer(exchange, 0);
        assertThat(received).succeedsWithin(PATIENCE).isNotNull().isNotSameAs(caller);
    }

    @Test
    void closingFailsWhatIsAwaitedAndFreesABorrower() throws InterruptedException {
        CompletableFuture<CompletableFuture<GetReply>> sent = new CompletableFuture<>();
        Thread caller =
                new Thread(() -> lane.executeAwaiting(() -> sent.complete(get(lane, 0)), new CompletableFuture<>()));
        caller.start();
        heldBack.take();
        lanes.close();
        caller.join();
        assertThat(sent.join()).failsWithin(PATIENCE);
        assertThat(get(lane, 1)).failsWithin(PATIENCE);
    }

    @Test
    void aClientsLanesReachSeveralListeners() {
        lanes.lanes().forEach(each -> get(each, 1).join());
        assertThat(listeners).hasSize(2);
    }
}
