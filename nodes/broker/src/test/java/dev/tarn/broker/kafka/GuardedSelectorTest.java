package dev.tarn.broker.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.when;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.Authenticator;
import org.apache.kafka.common.network.ByteBufferSend;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.PlaintextTransportLayer;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real sockets, and a clock that the test moves. A connection whose name begins with "shy" never ends its handshake. */
@Timeout(120)
class GuardedSelectorTest {
    private static final int ROOM_BYTES = 1 << 20;
    private static final int CONNECTIONS = 16;
    private static final int LARGE_BYTES = 20_000;

    private long nowMs;
    private final RequestRoom room = new RequestRoom(ROOM_BYTES);
    private final Map<String, SocketChannel> callers = new HashMap<>();
    private final List<String> received = new ArrayList<>();
    private final List<String> closed = new ArrayList<>();
    private final List<String> greeted = new ArrayList<>();
    private ServerSocketChannel port;
    private GuardedSelector selector;

    @BeforeEach
    void listen() throws IOException {
        port = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        Time time = mock(Time.class);
        when(time.nanoseconds()).thenAnswer(_ -> TimeUnit.MILLISECONDS.toNanos(nowMs));
        selector = new GuardedSelector(new Channels(), room, CONNECTIONS, 40 << 20, 600_000, time);
    }

    @AfterEach
    void close() throws IOException {
        selector.close();
        port.close();
        for (SocketChannel caller : callers.values()) {
            caller.close();
        }
    }

    @Test
    void aHandshakeHasTenSecondsAndAnIdleCallerLonger() throws IOException {
        connect("shy");
        greet("idle");
        pass(9_000);
        assertThat(closed).isEmpty();
        pass(2_000);
        assertThat(closed).containsExactly("shy");
    }

    @Test
    void aCrowdOfHandshakesDisplacesOnlyItsOwn() throws IOException {
        for (int i = 0; i < CONNECTIONS / 2; i++) {
            greet("writer" + i);
        }
        for (int i = 0; i < 100; i++) {
            connect("shy" + i);
            assertThat(selector.channels()).hasSizeLessThanOrEqualTo(CONNECTIONS);
        }
        greet("newcomer");
        assertThat(closed).allMatch(name -> name.startsWith("shy"));
    }

    @Test
    void aCrowdShakesHandsNewestFirstAndBetweenOtherRequests() throws IOException {
        greet(GuardedSelector.FOLLOWER);
        for (int i = 0; i < 10; i++) {
            accept("shy" + i);
            callers.get("shy" + i).write(ByteBuffer.allocate(1));
        }
        send(GuardedSelector.FOLLOWER, 100, 100);
        pollUntil(() -> received.contains(GuardedSelector.FOLLOWER));
        assertThat(greeted).contains("shy9").doesNotContain("shy0");
        pollUntil(() -> greeted.contains("shy0"));
    }

    @Test
    void aCrowdOfIdleCallersDisplacesTheIdlestAndNoFollower() throws IOException {
        greet(GuardedSelector.FOLLOWER);
        for (int i = 0; i < 30; i++) {
            greet("writer" + i);
        }
        assertThat(closed).contains("writer0").doesNotContain(GuardedSelector.FOLLOWER, "writer29");
    }

    @Test
    void unfinishedRequestsKeepOutNeitherSmallOnesNorFollowersAndSoonLoseTheirRoom() throws IOException {
        for (String name : List.of("vanished", "writer", GuardedSelector.FOLLOWER)) {
            greet(name);
        }
        send("vanished", ROOM_BYTES, 100);
        pollUntil(room::isOutOfMemory);
        send("writer", LARGE_BYTES, LARGE_BYTES);
        send(GuardedSelector.FOLLOWER, LARGE_BYTES, LARGE_BYTES);
        pollUntil(() -> received.contains(GuardedSelector.FOLLOWER));
        assertThat(received).doesNotContain("writer");
        greet("heartbeat");

        pass(3_000);
        assertThat(closed).containsExactly("vanished");
        pollUntil(() -> received.contains("writer"));
        assertThat(room.availableMemory()).isEqualTo(ROOM_BYTES);
    }

    @Test
    void aSlowRequestKeepsItsRoomWhileItsBytesMoveButATrickleDoesNot() throws IOException {
        connect("slow");
        send("slow", ROOM_BYTES, 0);
        pollUntil(room::isOutOfMemory);
        for (int second = 1; second <= 20; second++) {
            callers.get("slow").write(ByteBuffer.allocate(LARGE_BYTES));
            int expected = second * LARGE_BYTES;
            pollUntil(() -> selector.channel("slow").currentReceive().bytesRead() >= expected);
            pass(1_000);
        }
        assertThat(closed).isEmpty();
        for (int second = 0; second < 3 && closed.isEmpty(); second++) {
            callers.get("slow").write(ByteBuffer.allocate(1));
            pass(1_000);
        }
        assertThat(closed).containsExactly("slow");
    }

    @Test
    void aReplyThatNobodyReadsIsGivenUp() throws IOException {
        greet("deaf");
        selector.send(new NetworkSend("deaf", new ByteBufferSend(ByteBuffer.allocate(32 << 20))));
        pass(25_000);
        assertThat(closed).isEmpty();
        for (int i = 0; i < 100 && closed.isEmpty(); i++) {
            pass(10_000);
        }
        assertThat(closed).containsExactly("deaf");
        assertThat(nowMs).as("before Kafka's own limit").isLessThan(600_000);
    }

    private void connect(String name) throws IOException {
        accept(name);
        poll();
    }

    private void accept(String name) throws IOException {
        callers.put(name, SocketChannel.open(port.getLocalAddress()));
        SocketChannel accepted = port.accept();
        accepted.configureBlocking(false);
        selector.register(name, accepted);
        nowMs++;
    }

    private void greet(String name) throws IOException {
        connect(name);
        send(name, 100, 100);
        pollUntil(() -> received.remove(name));
    }

    /** The start of a request of that size, whose client id is the name. */
    private void send(String name, int size, int sent) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + size).putInt(size);
        bytes.put(Integer.BYTES + 10, name.getBytes(US_ASCII));
        callers.get(name).write(bytes.position(0).limit(Integer.BYTES + sent));
    }

    private void pass(long ms) throws IOException {
        for (long end = nowMs + ms; nowMs < end; ) {
            nowMs += 250;
            poll();
        }
    }

    private void pollUntil(BooleanSupplier done) throws IOException {
        while (!done.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            poll();
        }
    }

    private void poll() throws IOException {
        selector.poll(0);
        for (var request : selector.completedReceives()) {
            received.add(request.source());
            request.close();
        }
        closed.addAll(selector.disconnected().keySet());
    }

    private final class Channels implements ChannelBuilder {
        @Override
        public KafkaChannel buildChannel(
                String id, SelectionKey key, int largest, MemoryPool pool, ChannelMetadataRegistry registry) {
            Authenticator greeter = mock(Authenticator.class);
            when(greeter.complete()).thenReturn(!id.startsWith("shy"));
            PlaintextTransportLayer transport = new PlaintextTransportLayer(key);
            return new KafkaChannel(id, transport, () -> greeter, largest, pool, registry) {
                @Override
                public void prepare() {
                    greeted.add(id);
                }
            };
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}
