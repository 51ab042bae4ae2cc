package dev.tarn.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.config.ClusterConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int NEVER_ANSWERED = -1;

    private final Closer open = Closer.create();
    private final NettyTransport transport = new NettyTransport(CLUSTER, 1);
    private final AtomicInteger handled = new AtomicInteger();
    private ConnectionLimit limit;
    private int port;

    @AfterEach
    void stop() throws IOException {
        transport.close();
        open.close();
    }

    @Test
    void stalledUploadsGiveWay() throws IOException {
        listen(100, Duration.ZERO);
        for (int i = 0; i < 20; i++) {
            stall(out ->
                    out.writeInt(900_000).writeByte(Frames.CALL).writeInt(1).writeZero(400_000));
        }
        await().until(() -> limit.count() <= 2);
        assertThat(ask(5)).isEqualTo(5);
    }

    @Test
    void callersThatDontReadGiveWay() throws IOException {
        listen(100, Duration.ZERO);
        for (int i = 0; i < 4; i++) {
            stall(out -> Frames.writeCall(out, 1, callFor(40 << 20)));
        }
        await().until(() -> handled.get() == 4 && limit.count() == 1);
        assertThat(ask(20 << 20)).isEqualTo(20 << 20);
    }

    @Test
    void unansweredCallsCount() throws IOException {
        listen(100, Duration.ZERO);
        stall(out -> {
            for (int id = 1; id < 5000; id++) {
                Frames.writeCall(out, id, callFor(NEVER_ANSWERED));
            }
        });
        await().until(() -> handled.get() > 0 && limit.count() == 0);
    }

    @Test
    void aRequestThatCouldNeverFitIsRefusedAtItsHeader() throws IOException {
        listen(100, Duration.ZERO);
        Socket socket = stall(
                out -> out.writeInt(BUFFER_BYTES + 1).writeByte(Frames.CALL).writeInt(1));
        assertThat(socket.getInputStream().readAllBytes()).asString().contains("TOO_LARGE");
    }

    @Test
    void anIdleConnectionGivesItsPlaceToANewOne() throws IOException {
        listen(1, Duration.ZERO);
        Socket idle = stall(out -> {});
        await().until(() -> limit.count() == 1);
        assertThat(ask(5)).isEqualTo(5);
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void aBusyConnectionKeepsItsPlace() throws IOException {
        listen(1, Duration.ofHours(1));
        stall(out -> {});
        await().until(() -> limit.count() == 1);
        assertThatThrownBy(() -> ask(5)).hasMessageContaining("Can't reach");
    }

    @Test
    void aMachineThatKeepsEveryConnectionBusyGivesWayToAnother() throws IOException {
        listen(3, Duration.ofHours(1));
        for (int i = 0; i < 3; i++) {
            open.register(new Socket("127.0.0.1", port, InetAddress.getByName("127.0.0.2"), 0));
        }
        await().until(() -> limit.count() == 3);
        assertThat(ask(5)).isEqualTo(5);
        assertThat(limit.count()).isEqualTo(3);
    }

    private void listen(int connections, Duration minIdle) {
        limit = new ConnectionLimit(connections, minIdle);
        RpcServer.Services services = new RpcServer.Services(this::answer, (request, exchange) -> {}, id -> null);
        RpcServer server =
                RpcServer.start(CLUSTER, "127.0.0.1", 0, services, 1, new Capacity(limit, new Buffers(BUFFER_BYTES)));
        open.register(server::close);
        port = server.port();
    }

    private CompletableFuture<Reply> answer(Call call) {
        handled.incrementAndGet();
        int size = (int) call.getFetchStream().getFrom();
        return size == NEVER_ANSWERED
                ? new CompletableFuture<>()
                : completedFuture(Reply.newBuilder()
                        .setStreamReply(StreamReply.newBuilder().setChunk(ByteString.copyFrom(new byte[size])))
                        .build());
    }

    private static Call callFor(int replyBytes) {
        return Call.newBuilder()
                .setFetchStream(FetchStream.newBuilder().setFrom(replyBytes))
                .build();
    }

    private int ask(int replyBytes) {
        Reply reply =
                transport.call("127.0.0.1:" + port, callFor(replyBytes), 30_000).join();
        return reply.getStreamReply().getChunk().size();
    }

    /** Says hello, sends this, and then does nothing. */
    private Socket stall(Consumer<ByteBuf> input) throws IOException {
        ByteBuf out = Unpooled.buffer();
        Frames.writeHello(out, CLUSTER.id());
        input.accept(out);
        Socket socket = open.register(new Socket(InetAddress.getLoopbackAddress(), port));
        socket.setSoTimeout(30_000);
        try {
            socket.getOutputStream().write(ByteBufUtil.getBytes(out));
        } catch (SocketException alreadyDropped) {
            socket.close();
        }
        return socket;
    }
}
