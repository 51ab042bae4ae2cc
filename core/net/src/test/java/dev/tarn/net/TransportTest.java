package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final long NEVER_ANSWERED = -1;
    private static final long REFUSED = -2;

    private RpcServer server = RpcServer.start(CLUSTER, "127.0.0.1", 0, TransportTest::answerWithThatManyBytes);
    private final int port = server.port();
    private final NettyTransport transport = new NettyTransport(CLUSTER, 1);

    private static CompletableFuture<Reply> answerWithThatManyBytes(Call call) {
        long size = call.getFetchStream().getFrom();
        if (size == REFUSED) {
            throw new TarnException(ErrorCode.CONFLICT, "no");
        }
        return size == NEVER_ANSWERED
                ? new CompletableFuture<>()
                : CompletableFuture.supplyAsync(() -> Reply.newBuilder()
                        .setStreamReply(StreamReply.newBuilder().setChunk(noise((int) size)))
                        .build());
    }

    private static ByteString noise(int size) {
        byte[] bytes = new byte[size];
        new SplittableRandom(size).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private CompletableFuture<Integer> ask(NettyTransport caller, long size, long timeoutMs) {
        return fetch(caller, size, timeoutMs).thenApply(ByteString::size);
    }

    private CompletableFuture<ByteString> fetch(NettyTransport caller, long size, long timeoutMs) {
        Call call = Call.newBuilder()
                .setFetchStream(FetchStream.newBuilder().setFrom(size))
                .build();
        return caller.call("127.0.0.1:" + port, call, timeoutMs)
                .thenApply(reply -> reply.getStreamReply().getChunk());
    }

    private static TarnException failureOf(CompletableFuture<?> future) {
        return TarnException.from(catchThrowable(future::join));
    }

    @AfterEach
    void stop() {
        transport.close();
        server.close();
    }

    @Test
    void aSlowNameLookUpHoldsUpNoOtherNode() {
        CompletableFuture<InetAddress> lookUp = new CompletableFuture<>();
        try (NettyTransport caller = new NettyTransport(CLUSTER, 1, host -> lookUp.join())) {
            CompletableFuture<Reply> byName = caller.call("slow.invalid:" + port, Call.getDefaultInstance(), 30_000);
            assertThat(ask(caller, 7, 30_000))
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(7);
            assertThat(byName).isNotDone();

            lookUp.complete(InetAddress.getLoopbackAddress());
            assertThat(byName).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void anIdleConnectionKeepsSendingReceiptsThatFreeNothing() throws IOException {
        EventLoopGroup loops = Sockets.eventLoops("test", 1);
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + listener.getLocalPort();
            new Connection(address, "one", null, new HostNames(InetAddress::getByName), loops.next(), 10).wake();
            ByteBuf expected = Unpooled.buffer();
            Frames.writeHello(expected, "one");
            for (int receipt = 0; receipt < 4; receipt++) {
                Frames.writeReceipt(expected, Frames.FIRST_RECEIPT);
            }
            try (Socket idle = listener.accept()) {
                idle.setSoTimeout(30_000);
                assertThat(idle.getInputStream().readNBytes(expected.readableBytes()))
                        .isEqualTo(ByteBufUtil.getBytes(expected));
            }
        } finally {
            Sockets.stop(loops);
        }
    }

    @Test
    void anUnknownNameIsUnavailable() {
        HostNames.Lookup failing = host -> {
            throw new UnknownHostException(host);
        };
        try (NettyTransport caller = new NettyTransport(CLUSTER, 1, failing)) {
            TarnException failure = failureOf(caller.call("gone.invalid:" + port, Call.getDefaultInstance(), 30_000));
            assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(failure).hasMessageEndingWith(": gone.invalid");
        }
    }

    @Test
    void concurrentCallsEachGetTheirOwnReply() {
        List<CompletableFuture<Integer>> replies = IntStream.range(0, 2000)
                .parallel()
                .mapToObj(size -> ask(transport, size, 30_000))
                .toList();
        assertThat(replies.stream().map(CompletableFuture::join))
                .isEqualTo(IntStream.range(0, 2000).boxed().toList());
        assertThat(ask(transport, 20 << 20, 30_000).join()).isEqualTo(20 << 20);
    }

    @Test
    void largeRepliesAmongSmallOnesArriveWholeAndKeepTheirBytes() {
        List<Integer> sizes = List.of(3 << 20, 5, 64 << 10, (64 << 10) - 20, 1 << 20, 0, 700_000, 9);
        List<CompletableFuture<ByteString>> replies =
                sizes.stream().map(size -> fetch(transport, size, 30_000)).toList();
        assertThat(replies.stream().map(CompletableFuture::join).toList())
                .isEqualTo(sizes.stream().map(TransportTest::noise).toList());
    }

    @Test
    void aLargeReplyIsReceivedIntoTheCallersArrayIfItFits() {
        byte[] room = new byte[1 << 20];
        for (int size : new int[] {900_000, 100_000, 2 << 20}) {
            Call call = Call.newBuilder()
                    .setFetchStream(FetchStream.newBuilder().setFrom(size))
                    .build();
            ByteString chunk = transport
                    .call("127.0.0.1:" + port, call, 30_000, room)
                    .join()
                    .getStreamReply()
                    .getChunk();
            assertThat(chunk.equals(noise(size))).isTrue();
            Arrays.fill(room, (byte) 0);
            assertThat(chunk.equals(noise(size))).isEqualTo(size > room.length);
        }
    }

    @Test
    void failuresKeepTheirCode() {
        assertThat(failureOf(ask(transport, REFUSED, 30_000)).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(failureOf(ask(transport, NEVER_ANSWERED, 50)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void reconnectsAfterARestart() {
        ask(transport, 1, 30_000).join();
        CompletableFuture<Integer> inFlight = ask(transport, NEVER_ANSWERED, 600_000);
        server.close();
        assertThat(failureOf(inFlight).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        server = RpcServer.start(CLUSTER, "127.0.0.1", port, TransportTest::answerWithThatManyBytes);
        await().ignoreExceptions().until(() -> ask(transport, 7, 30_000).join() == 7);
    }

    @Test
    void refusesAnotherCluster() {
        try (NettyTransport stranger = new NettyTransport(new ClusterConfig("two", List.of()), 1)) {
            assertThat(failureOf(ask(stranger, 1, 30_000))).hasMessageContaining("another cluster");
        }
    }

    /** W666, W667 and S636. A hello of release 0.3.0 has the id 0. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 5})
    void refusesAProgramWhoseHelloNamesNoFormatOrAnOldOne(int format) throws IOException {
        ByteBuf out = Unpooled.buffer();
        Frames.writeHello(out, CLUSTER.id());
        out.setInt(Frames.HEADER_BYTES - Integer.BYTES, format);
        Frames.writeCall(
                out,
                1,
                Call.newBuilder()
                        .setFetchStream(FetchStream.getDefaultInstance())
                        .build());
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write(ByteBufUtil.getBytes(out));
            int length = ByteBuffer.wrap(socket.getInputStream().readNBytes(Frames.HEADER_BYTES))
                    .getInt();
            assertThat(Reply.parseFrom(socket.getInputStream().readNBytes(length))
                            .getFailure()
                            .getMessage())
                    .contains("release 0.5.0 or earlier");
        }
    }

    @Test
    void randomFramesLeaveTheServerAnswering() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            ByteBuf out = Unpooled.buffer();
            if (round % 4 != 0) {
                Frames.writeHello(out, CLUSTER.id());
            }
            byte[] noise = new byte[random.nextInt(64)];
            random.nextBytes(noise);
            int start = Frames.begin(out, (byte) random.nextInt(5), 1);
            Frames.end(out.writeBytes(noise), start);
            out.writeBytes(noise);
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.setSoTimeout(30_000);
                socket.getOutputStream().write(ByteBufUtil.getBytes(out));
                assertThat(socket.getInputStream().read()).isNotNegative();
            } catch (SocketException reset) {
                // Hanging up is a fair answer to noise too.
            }
        }
        assertThat(ask(transport, 3, 30_000).join()).isEqualTo(3);
    }
}
