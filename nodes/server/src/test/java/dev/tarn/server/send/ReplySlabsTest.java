package dev.tarn.server.send;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.rules.ControlFold;
import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A get's version stands for its value's size here, and the value follows from the size. */
@EnabledOnOs(OS.LINUX)
class ReplySlabsTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final int SLABS = 4;
    private static final int HELLO = 1;
    private static final int GET = 3;
    private static final int RECEIPT = 4;

    /** A get of this dataset asks for less room than its reply takes. */
    private static final long UNDERSTATED = 2;

    private final ReplySlabs slabs = new ReplySlabs(SLABS);
    private final AtomicInteger served = new AtomicInteger();
    private final RpcServer server = RpcServer.start(
            CLUSTER,
            "127.0.0.1",
            0,
            new RpcServer.Services(_ -> new CompletableFuture<>(), this::serve, _ -> null, slabs));
    private final NettyTransport transport = new NettyTransport(CLUSTER, 1);

    private void serve(ByteBuf request, Exchange exchange) {
        long dataset = RequestCodec.datasetIdOf(request);
        byte[] value = valueOf((int) request.getLong(request.readerIndex() + Long.BYTES));
        ByteBuf out = exchange.allocate(dataset == UNDERSTATED ? 30_000 : value.length + 100);
        ReplyCodec.writeHeader(out, 1, 0, 1, 0);
        ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, value.length);
        exchange.reply(out.writeBytes(value));
        served.incrementAndGet();
    }

    private static byte[] valueOf(int size) {
        byte[] value = new byte[size];
        new SplittableRandom(size).nextBytes(value);
        return value;
    }

    @AfterEach
    void stop() {
        transport.close();
        server.close();
    }

    @Test
    void aCallerThatPausesStillGetsItsOwnBytes() throws IOException {
        try (Caller paused = new Caller(true)) {
            // More than the socket holds, so that some are lent, one in part, and the rest copied.
            paused.ask(IntStream.range(400_000, 400_020).toArray());
            await().until(() -> served.get() >= 5);
            useEverySlab();

            for (int i = 0; i < 20; i++) {
                assertThat(paused.nextValue()).isEqualTo(valueOf(400_000 + i));
            }
            assertThat(paused.receipts).isPositive();
        }
    }

    @Test
    void aReplyThatIsStillOnItsWayOutlivesItsConnection() throws IOException {
        try (Caller late = new Caller(true)) {
            // The second needs another slab, so only the loan still holds the first.
            late.ask(50_000, 500_000);
            await().until(() -> served.get() == 2);
            late.socket.shutdownOutput();
            useEverySlab();

            assertThat(late.nextValue()).isEqualTo(valueOf(50_000));
        }
    }

    @Test
    void aCallerThatOffersNoReceiptsGetsNone() throws IOException {
        try (Caller old = new Caller(false)) {
            for (int size : new int[] {50_000, 60_000}) {
                old.ask(size);
                assertThat(old.nextValue()).isEqualTo(valueOf(size));
            }
            assertThat(old.receipts).isZero();
            assertThat(slabs.freeSlabs()).isEqualTo(SLABS);
        }
    }

    @Test
    void aQuietCallerIsLentNothingMore() throws IOException, InterruptedException {
        try (Caller quiet = new Caller(true)) {
            for (int size = 50_000; size < 50_005; size++) {
                quiet.ask(size);
                assertThat(quiet.nextValue()).isEqualTo(valueOf(size));
                Thread.sleep(30);
            }
            assertThat(quiet.receipts).isEqualTo(1);
        }
    }

    @Test
    void anIdleCallerGivesEverythingBack() {
        read(1, 400_000);
        read(1, 400_001);
        assertThat(slabs.freeSlabs()).isLessThan(SLABS);
        // Its event loop keeps the slab that it was filling.
        useEverySlab();
        await().until(() -> slabs.freeSlabs() == SLABS - 1);
    }

    @Test
    void aReplyMayOutgrowItsSlab() {
        for (int size : new int[] {100_000, 3_000_000, ReplySlabs.SLAB_BYTES - 35, 100_001}) {
            read(UNDERSTATED, size);
        }
    }

    private void useEverySlab() {
        for (int i = 0; i < 20 * SLABS; i++) {
            read(1, 170_000 + i);
        }
    }

    private void read(long dataset, int size) {
        GetRequest request = new GetRequest(dataset, size, new byte[][] {{1}}, new long[1], 0, null);
        byte[][] values = transport
                .get("127.0.0.1:" + server.port(), request, 60_000)
                .join()
                .values();
        assertThat(values[0]).isEqualTo(valueOf(size));
    }

    /** Returns no receipt, and reads only when it is told to. */
    private final class Caller implements AutoCloseable {
        final Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        final DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        final DataOutputStream out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        int receipts;

        Caller(boolean offersReceipts) throws IOException {
            socket.setSoTimeout(60_000);
            begin(Integer.BYTES + CLUSTER.id().length(), HELLO, ControlFold.FORMAT);
            out.writeInt(1);
            out.write(CLUSTER.id().getBytes(US_ASCII));
            if (offersReceipts) {
                begin(0, RECEIPT, -1);
            }
        }

        private void begin(int length, int type, int id) throws IOException {
            out.writeInt(length);
            out.writeByte(type);
            out.writeInt(id);
        }

        /** In one write, so that the server sees no pause between them. */
        void ask(int... sizes) throws IOException {
            for (int size : sizes) {
                begin(2 * Long.BYTES, GET, size);
                out.writeLong(1);
                out.writeLong(size);
            }
            out.flush();
        }

        byte[] nextValue() throws IOException {
            while (true) {
                int length = in.readInt();
                int type = in.readByte();
                int size = in.readInt();
                byte[] body = in.readNBytes(length);
                if (type == GET) {
                    return Arrays.copyOfRange(body, length - size, length);
                }
                receipts++;
            }
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
