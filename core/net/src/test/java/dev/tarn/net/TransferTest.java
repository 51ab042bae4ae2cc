package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.config.ClusterConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test is the node, and sends its replies as a slow link would. A connection numbers its requests from 1. */
class TransferTest {
    private static final long SILENCE_MS = 3_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Reply LARGE = Reply.newBuilder()
            .setStreamReply(StreamReply.newBuilder().setChunk(ByteString.copyFrom(new byte[100_000])))
            .build();

    private final NettyTransport transport = new NettyTransport(new ClusterConfig("one", List.of()), 1);
    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    TransferTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        transport.close();
        listener.close();
    }

    private CompletableFuture<Reply> transfer(long silenceMs) {
        return transport.transfer(
                "127.0.0.1:" + listener.getLocalPort(), Call.getDefaultInstance(), silenceMs, new byte[0]);
    }

    private Socket accept() throws IOException {
        Socket socket = listener.accept();
        socket.setSoTimeout((int) PATIENCE.toMillis());
        assertThat(socket.getInputStream().read()).isNotNegative();
        return socket;
    }

    private static void reply(Socket socket, int id, int pieces) throws IOException, InterruptedException {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeCall(frame, id, LARGE);
        for (int left = pieces; left > 0; left--) {
            Thread.sleep(100);
            frame.readBytes(socket.getOutputStream(), frame.readableBytes() / left);
        }
    }

    @Test
    void aTransferOutlastsItsTimeoutWhileItsReplyOrOneAheadOfItArrives() throws Exception {
        List<CompletableFuture<Reply>> replies = List.of(transfer(SILENCE_MS), transfer(SILENCE_MS));
        try (Socket socket = accept()) {
            reply(socket, 1, 45);
            reply(socket, 2, 1);
            replies.forEach(reply -> assertThat(reply).succeedsWithin(PATIENCE).isEqualTo(LARGE));
        }
    }

    @Test
    void repliesToMuchLaterRequestsDontKeepATransferWaiting() {
        Request<Reply> request = Request.of(Call.getDefaultInstance(), SILENCE_MS);
        request.isTransfer = true;
        request.sawBytes(request.madeMs + 5_000, request.madeMs + 1_000);
        request.sawBytes(request.madeMs + 7_000, request.madeMs + 4_000);
        assertThat(request.deadlineMs).isEqualTo(request.madeMs + 5_000 + SILENCE_MS);
    }

    @Test
    void aTransferThatItsCallerHasGivenUpEndsThoughItTrickles() {
        Request<Reply> request = Request.of(Call.getDefaultInstance(), SILENCE_MS);
        request.isTransfer = true;
        request.cancel(false);
        long hourLaterMs = request.madeMs + Duration.ofHours(1).toMillis();
        for (long nowMs = request.madeMs; nowMs < Math.min(hourLaterMs, request.deadlineMs); nowMs += 1_000) {
            request.sawBytes(nowMs, request.madeMs);
        }
        assertThat(request.deadlineMs).as("a trickle is given up").isLessThan(hourLaterMs);
    }

    @Test
    void aSilentTransferTakesItsConnectionWithItSoThatNoStaleReplyFillsTheLink() throws Exception {
        CompletableFuture<Reply> reply = transfer(SILENCE_MS);
        try (Socket socket = accept()) {
            assertThatThrownBy(reply::join).hasMessageContaining("no answer in time");
            socket.setSoTimeout(Connection.KEEP_ALIVE_MS / 2);
            assertThat(socket.getInputStream().readAllBytes())
                    .as("up to its end")
                    .isNotEmpty();
        }
    }
}
