package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every answer here names the thread that took the request. */
class ListenerLoopsTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final GetRequest GET = new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null);

    private volatile String slowThread = "";
    private final RpcServer server = RpcServer.start(
            CLUSTER,
            "127.0.0.1",
            0,
            new RpcServer.Services(
                    call -> new CompletableFuture<>(), (request, exchange) -> answer(exchange), id -> null),
            2,
            Capacity.forThisProcess(2));
    private final NettyTransport transport = new NettyTransport(CLUSTER, 1);

    @AfterEach
    void stop() {
        transport.close();
        server.close();
    }

    private void answer(GetService.Exchange exchange) {
        String name = Thread.currentThread().getName();
        LockSupport.parkNanos(slowThread.endsWith(name) ? 1_000_000 : 0);
        Runnable reply = () -> exchange.fail(new TarnException(ErrorCode.NOT_FOUND, name));
        if (ThreadLocalRandom.current().nextInt(4) == 0) {
            CompletableFuture.runAsync(reply);
        } else {
            reply.run();
        }
    }

    @Test
    void connectionsLeaveWhicheverThreadIsBehindAndLoseNoReply() {
        var clients = Stream.generate(transport::sibling).limit(12).toList();
        List<List<String>> rounds = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            List<CompletableFuture<String>> replies = clients.stream()
                    .map(client -> client.get("127.0.0.1:" + server.port(), GET, 60_000)
                            .handle((reply, failure) -> failure.getMessage()))
                    .toList();
            List<String> threads = replies.stream().map(CompletableFuture::join).toList();
            assertThat(threads).allMatch(name -> name.contains("tarn-listener"));
            rounds.add(threads);
            if (round % 15 == 0) {
                slowThread = threads.stream().sorted().toList().get(6);
            }
        }
        assertThat(IntStream.range(1, 300).filter(round -> !rounds.get(round).equals(rounds.get(round - 1))))
                .hasSizeGreaterThan(3);
    }

    @Test
    void aConnectionThatMakesMostOfTheQueueStaysAndOthersLeaveForAThreadThatIsNotStuck() {
        List<LoopQueue> queues = new ArrayList<>();
        Stream.generate(() -> new LoopQueue(null, queues)).limit(3).forEach(queues::add);
        LoopQueue.Part heavy = new LoopQueue.Part();
        LoopQueue.Part light = new LoopQueue.Part();
        long startNanos = System.nanoTime();
        long nowNanos = startNanos;
        queues.get(1).onGet(new LoopQueue.Part(), 0, nowNanos);
        for (LoopQueue.Part last : List.of(heavy, light)) {
            LoopQueue better = null;
            for (LoopQueue.Part part : List.of(heavy, heavy, light, last)) {
                queues.get(0).onGet(part, 5_000_000, nowNanos);
                nowNanos += 5_000_000;
                better = queues.get(0).betterFor(part, nowNanos - startNanos, nowNanos);
            }
            assertThat(better).isEqualTo(last.equals(light) ? queues.get(2) : null);
        }
    }
}
