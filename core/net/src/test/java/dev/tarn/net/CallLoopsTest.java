package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchBase;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every answer here names the thread that took the request. */
class CallLoopsTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final int LISTENERS = 4;
    private static final long TIMEOUT_MS = 60_000;
    private static final Call FEED =
            Call.newBuilder().setFetchStream(FetchStream.newBuilder()).build();
    private static final Call COPY =
            Call.newBuilder().setFetchBase(FetchBase.newBuilder()).build();

    private static final RpcServer.Services SERVICES = new RpcServer.Services(
            call -> {
                String name = Thread.currentThread().getName();
                return CompletableFuture.supplyAsync(() -> Reply.newBuilder()
                        .setStreamReply(
                                StreamReply.newBuilder().setChunk(ByteString.copyFromUtf8(name + " ".repeat(300_000))))
                        .build());
            },
            (request, exchange) -> exchange.fail(new TarnException(
                    ErrorCode.NOT_FOUND, Thread.currentThread().getName())),
            id -> null);

    private final RpcServer server =
            RpcServer.start(CLUSTER, "127.0.0.1", 0, SERVICES, LISTENERS, Capacity.forThisProcess(2));
    private final NettyTransport transport = new NettyTransport(CLUSTER, 1);
    private String address = "127.0.0.1:" + server.port();

    @AfterEach
    void stop() {
        transport.close();
        server.close();
    }

    @Test
    void callsLeaveTheReadThreadsAndGetsStay() {
        assertThat(threadAfterABurstOf(FEED)).startsWith("tarn-serve-live");
        assertThat(threadAfterABurstOf(COPY)).startsWith("tarn-serve-bulk");
        GetRequest get = new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null);
        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(transport.get(address, get, TIMEOUT_MS)::join).hasMessageContaining("tarn-listener");
        }
    }

    @Test
    void onFewCoresCallsGoStraightToTheLoopThatAnswersThemUntilTheListenerCloses() {
        try (NettyTransport sockets = new NettyTransport(CLUSTER, 1, "answering", ThreadRank.INHERITED)) {
            try (RpcServer small = RpcServer.start(
                    CLUSTER,
                    "127.0.0.1",
                    0,
                    SERVICES,
                    1,
                    Capacity.forThisProcess(2),
                    sockets.loopOnSockets(failure -> {}).sockets(),
                    ThreadRank.READS,
                    channel -> {})) {
                address = "127.0.0.1:" + small.port();
                transport.call(address, FEED, TIMEOUT_MS).join();

                assertThat(threadAfterABurstOf(FEED)).startsWith("answering");
                assertThat(threadAfterABurstOf(COPY)).startsWith("tarn-serve-bulk");
            }
            assertThatThrownBy(transport.call(address, FEED, TIMEOUT_MS)::join).hasMessageContaining("Can't reach");
        }
    }

    @Test
    void noCallIsLostWhileItsConnectionMoves() {
        for (int connection = 0; connection < 100; connection++) {
            assertThat(threadAfterABurstOf(FEED)).startsWith("tarn-serve-live");
        }
    }

    @Test
    void clientsThatEachCallBeforeTheyReadAreSpreadOverAllReadThreads() {
        GetRequest get = new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null);
        Set<String> threads = new HashSet<>();
        for (int client = 0; client < LISTENERS; client++) {
            threadAfterABurstOf(FEED);
            threads.add(transport
                    .sibling()
                    .get(address, get, TIMEOUT_MS)
                    .handle((reply, failure) -> failure.getMessage())
                    .join());
        }
        assertThat(threads).hasSize(LISTENERS);
    }

    private String threadAfterABurstOf(Call call) {
        Transport connection = transport.sibling();
        Stream.generate(() -> connection.call(address, call, TIMEOUT_MS))
                .limit(5)
                .toList()
                .forEach(CompletableFuture::join);
        return connection
                .call(address, call, TIMEOUT_MS)
                .join()
                .getStreamReply()
                .getChunk()
                .toStringUtf8()
                .strip();
    }
}
