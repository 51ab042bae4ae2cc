package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetService;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class UnreadRepliesTest {
    private static final ClusterConfig CLUSTER = new ClusterConfig("one", List.of());
    private static final int READS = 32;
    private static final int REPLY_BYTES = 8 << 20;

    /** A server sets large reads aside, so all may have arrived before the first reply is made. */
    @Test
    void readsThatWereSetAsideTakeBoundedMemory() throws IOException {
        List<GetService.Exchange> setAside = new CopyOnWriteArrayList<>();
        var services = new RpcServer.Services(
                call -> new CompletableFuture<>(), (request, exchange) -> setAside.add(exchange), id -> null);
        Capacity capacity = new Capacity(new ConnectionLimit(10, Duration.ZERO), new Buffers(1 << 20));
        try (RpcServer server = RpcServer.start(CLUSTER, "127.0.0.1", 0, services, 1, capacity);
                Socket deaf = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            ByteBuf hello = Unpooled.buffer();
            Frames.writeHello(hello, CLUSTER.id());
            deaf.getOutputStream().write(ByteBufUtil.getBytes(hello));
            // One at a time, so that none is shed on a busy machine.
            for (int id = 1; id <= READS; id++) {
                ByteBuf get = Unpooled.buffer();
                Frames.end(get, Frames.begin(get, Frames.GET, id));
                deaf.getOutputStream().write(ByteBufUtil.getBytes(get));
                await().pollInterval(Duration.ofMillis(2))
                        .atMost(Duration.ofMinutes(1))
                        .until(setAside::size, Predicate.isEqual(id));
            }

            long bytes = 0;
            for (GetService.Exchange exchange : setAside) {
                try {
                    exchange.reply(exchange.allocate(REPLY_BYTES).writeZero(REPLY_BYTES));
                    bytes += REPLY_BYTES;
                } catch (TarnException refused) {
                    exchange.fail(refused);
                }
            }

            assertThat(bytes)
                    .as("bytes of replies to a caller that doesn't read")
                    .isLessThan(2L * Limits.REQUEST_BYTES);
        }
    }
}
