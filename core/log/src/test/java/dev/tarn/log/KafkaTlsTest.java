package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.security.Authority;
import dev.tarn.security.Engines;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import dev.tarn.security.Rights;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ByteBufferSend;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.network.SslChannelBuilder;
import org.apache.kafka.common.network.SslTransportLayer;
import org.apache.kafka.common.network.TransferableChannel;
import org.apache.kafka.common.record.internal.MultiRecordsSend;
import org.apache.kafka.common.security.ssl.SslFactory;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Kafka's selectors at both ends of real sockets, on one thread. */
class KafkaTlsTest {
    private static final String HOST = "127.0.0.1";
    private static final int SMALL_SOCKET_BYTES = 32 << 10;

    enum Kind {
        OURS,
        /** Kafka's transport with our engines, as an admin has it. */
        ADMIN,
        /** Kafka's transport with the JDK's engines, as release 0.6.0 has it. */
        STOCK
    }

    @TempDir
    Path dir;

    private final Closer open = Closer.create();
    private final List<End> ends = new ArrayList<>();
    private ClusterConfig cluster;

    private final class End {
        final Selector selector;
        final Map<String, Queue<ByteBuffer>> received = new HashMap<>();
        final Map<String, ChannelState.State> lost = new HashMap<>();

        End(ChannelBuilder channels, MemoryPool pool) {
            selector = new Selector(
                    NetworkReceive.UNLIMITED,
                    Selector.NO_IDLE_TIMEOUT_MS,
                    open.register(new Metrics()),
                    Time.SYSTEM,
                    "test",
                    Map.of(),
                    false,
                    false,
                    channels,
                    pool,
                    new LogContext());
            open.register(selector::close);
            ends.add(this);
        }

        void poll() throws IOException {
            selector.poll(0);
            selector.completedReceives()
                    .forEach(message -> inbox(message.source()).add(message.payload()));
            selector.disconnected().forEach((id, state) -> lost.put(id, state.state()));
        }

        Queue<ByteBuffer> inbox(String id) {
            return received.computeIfAbsent(id, unused -> new ArrayDeque<>());
        }

        void send(String id, Send message) throws IOException {
            until(() -> !selector.channel(id).hasSend());
            selector.send(new NetworkSend(id, message));
        }

        void send(String id, ByteBuffer message) throws IOException {
            send(id, ByteBufferSend.sizePrefixed(message.duplicate()));
        }

        ByteBuffer take(String id) throws IOException {
            until(() -> !inbox(id).isEmpty());
            return inbox(id).remove();
        }

        ChannelState.State awaitLoss(String id) throws IOException {
            until(() -> lost.containsKey(id));
            return lost.get(id);
        }
    }

    @BeforeEach
    void makeCertificates() throws Exception {
        cluster = secured("ours");
    }

    @AfterEach
    void close() throws IOException {
        open.close();
    }

    @ParameterizedTest
    @CsvSource({"OURS,OURS", "ADMIN,OURS", "STOCK,OURS", "OURS,STOCK", "ADMIN,STOCK"})
    void messagesOfAnySizePassBothWaysThroughFullSockets(Kind calling, Kind accepting) throws IOException {
        End caller = end(calling, cluster.asUser("admin"), true);
        End node = end(accepting, cluster.asNode("here"), false);
        List<String> ids = List.of("0", "1", "2");
        for (String id : ids) {
            connect(id, caller, node);
        }
        for (int size : List.of(1, 100, 16_379, 16_380, 16_381, 65_532, 65_533, 1 << 20)) {
            for (End from : List.of(caller, node)) {
                // All at once, since they share buffers.
                for (String id : ids) {
                    from.send(id, bytes(id, size));
                }
                for (String id : ids) {
                    assertThat((from == caller ? node : caller).take(id)).isEqualTo(bytes(id, size));
                }
            }
        }
        assertThat(node.selector.channel("0").principal().getName())
                .isEqualTo(keys(cluster.asUser("admin")).own().toString());
        caller.selector.close("0");
        assertThat(node.awaitLoss("0")).isEqualTo(ChannelState.State.READY);
    }

    /** A follower's first request is a fetch, and arrives with the end of its handshake. */
    @ParameterizedTest
    @EnumSource
    void aFirstRequestIsAnsweredFromFiles(Kind calling) throws IOException {
        End caller = end(calling, cluster.asNode("here"), true);
        End node = end(Kind.OURS, cluster.asNode("here"), false);
        connect("0", caller, node);
        ends.remove(node);
        caller.send("0", bytes("fetch", 50));
        until(() -> !caller.selector.channel("0").hasSend());
        ends.add(node);
        assertThat(node.take("0")).isEqualTo(bytes("fetch", 50));

        ByteBuffer all = bytes("records", 1 << 20);
        FileChannel file = open.register(FileChannel.open(Files.write(dir.resolve("segment"), Utils.toArray(all))));
        Queue<Send> pieces = new ArrayDeque<>(
                List.of(new ByteBufferSend(ByteBuffer.allocate(4).putInt(0, all.limit()))));
        Random random = new Random(1);
        for (int at = 0, size; at < all.limit(); at += size) {
            size = Math.min(all.limit() - at, 1 + random.nextInt(1 << random.nextInt(18)));
            pieces.add(random.nextBoolean() ? new ByteBufferSend(all.slice(at, size)) : new FilePiece(file, at, size));
        }
        node.send("0", new MultiRecordsSend(pieces));
        assertThat(caller.take("0")).isEqualTo(all);
    }

    @Test
    void aReplyThatFailsPartOfTheWayLeavesNothingForTheNextCaller() throws IOException {
        End caller = end(Kind.OURS, cluster.asUser("admin"), true);
        End node = end(Kind.OURS, cluster.asNode("here"), false);
        connect("0", caller, node);
        connect("1", caller, node);
        FileChannel deleted = FileChannel.open(Files.createFile(dir.resolve("segment")));
        deleted.close();
        node.send(
                "0",
                new MultiRecordsSend(new ArrayDeque<>(
                        List.of(ByteBufferSend.sizePrefixed(bytes("secret", 99)), new FilePiece(deleted, 0, 1)))));
        node.awaitLoss("0");

        node.send("1", bytes("own", 10));
        assertThat(caller.take("1")).isEqualTo(bytes("own", 10));
    }

    @Test
    void requestsThatArrivedTogetherAreReadOnceThereIsRoom() throws IOException {
        MemoryPool pool = new SimpleMemoryPool(100, 100, true, null);
        End caller = end(Kind.OURS, cluster.asUser("admin"), true);
        End node = new End(channels(Kind.OURS, cluster.asNode("here"), false), pool);
        connect("0", caller, node);
        ends.remove(node);
        for (int i = 0; i < 50; i++) {
            caller.send("0", bytes("request" + i, 60));
        }
        until(() -> !caller.selector.channel("0").hasSend());
        caller.selector.close("0");
        ends.add(node);
        for (int i = 0; i < 50; i++) {
            ByteBuffer request = node.take("0");
            assertThat(request).isEqualTo(bytes("request" + i, 60));
            pool.release(request);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OURS", "ADMIN"})
    void aNodeMustProveToBeTheHostThatWasCalled(Kind calling) throws IOException {
        for (ClusterConfig impostor : List.of(cluster.asNode("elsewhere"), cluster.asUser("admin"))) {
            End caller = end(calling, cluster.asNode("here"), true);
            dial("0", caller, end(Kind.OURS, impostor, false));
            assertThat(caller.awaitLoss("0")).isEqualTo(ChannelState.State.AUTHENTICATION_FAILED);
        }
    }

    @ParameterizedTest
    @CsvSource({"OURS,OURS", "ADMIN,OURS", "STOCK,OURS", "OURS,STOCK", "ADMIN,STOCK"})
    void aStrangerHearsThatItIsRefused(Kind calling, Kind accepting) throws Exception {
        ClusterConfig theirs = secured("theirs");
        Files.copy(dir.resolve("ours/ca.pem"), dir.resolve("theirs/ca.pem"), StandardCopyOption.REPLACE_EXISTING);
        End caller = end(calling, theirs.asNode("here"), true);
        End node = end(accepting, cluster.asNode("here"), false);
        dial("0", caller, node);
        assertThat(node.awaitLoss("0")).isEqualTo(ChannelState.State.AUTHENTICATION_FAILED);
        assertThat(caller.awaitLoss("0")).isEqualTo(ChannelState.State.AUTHENTICATION_FAILED);
    }

    /** Kafka's clients would give up after a refusal. */
    @ParameterizedTest
    @CsvSource({"OURS,OURS", "ADMIN,OURS", "STOCK,OURS", "OURS,STOCK", "ADMIN,STOCK"})
    void aNodeThatClosesAtAnyStepRefusesNobody(Kind calling, Kind accepting) throws IOException {
        End caller = end(calling, cluster.asUser("admin"), true);
        End node = end(accepting, cluster.asNode("here"), false);
        for (int steps = 0; steps < 8; steps++) {
            String id = String.valueOf(steps);
            dial(id, caller, node);
            for (int i = 0; i < steps; i++) {
                (i % 2 == 0 ? node : caller).poll();
            }
            node.selector.close(id);
            assertThat(caller.awaitLoss(id)).isNotEqualTo(ChannelState.State.AUTHENTICATION_FAILED);
        }
    }

    @Test
    void aRetiredCertificateEndsItsConnection() throws Exception {
        Authority authority = new Authority(cluster);
        authority.setUser("alice", Rights.ALL);
        Files.copy(dir.resolve("ours/users/alice.pem"), dir.resolve("ours/users/leaked.pem"));
        End caller = end(Kind.OURS, cluster.asUser("leaked"), true);
        End node = end(Kind.OURS, cluster.asNode("here"), false);
        connect("0", caller, node);
        Keys before = keys(cluster.asNode("here"));

        authority.renew(List.of("alice"), Authority.USUAL_LIFE);
        authority.retire();
        until(() -> keys(cluster.asNode("here"))
                .holderOf(keys(cluster.asUser("leaked")).own().certificate())
                .isEmpty());

        assertThat(before).isNotEqualTo(keys(cluster.asNode("here")));
        caller.send("0", bytes("late", 10));
        node.awaitLoss("0");
        assertThat(node.inbox("0")).isEmpty();
    }

    /** A resumed session would skip the check of an expired certificate. */
    @Test
    void aCallerThatKeepsSessionsResumesNone() throws IOException {
        Keys admin = keys(cluster.asUser("admin"));
        End node = end(Kind.OURS, cluster.asNode("here"), false);
        long earlierMs = 0;
        for (String id : List.of("0", "1")) {
            SSLEngine engine = ofJdk(admin.context().createSSLEngine(HOST, 1), true);
            End caller = new End(stock(true, () -> engine), MemoryPool.NONE);
            connect(id, caller, node);
            until(() -> node.selector.isChannelReady(id));
            node.send(id, bytes("reply", 10));
            caller.take(id);

            // A resumed session is as old as the first.
            long madeMs = engine.getSession().getCreationTime();
            assertThat(madeMs).isNotEqualTo(earlierMs);
            earlierMs = madeMs;
            until(() -> System.currentTimeMillis() != madeMs);
        }
    }

    @Test
    void wornKeysEndAConnectionBetweenTwoMessages() throws IOException {
        End caller = new End(new TlsChannels(keyring(cluster.asUser("admin")), true, 100_000), MemoryPool.NONE);
        End node = end(Kind.OURS, cluster.asNode("here"), false);
        connect("0", caller, node);
        caller.send("0", bytes("first", 300_000));
        assertThat(node.take("0")).isEqualTo(bytes("first", 300_000));

        caller.send("0", bytes("second", 1));
        assertThat(caller.awaitLoss("0")).isEqualTo(ChannelState.State.READY);
        node.awaitLoss("0");
        assertThat(node.inbox("0")).isEmpty();
    }

    /** The JDK replaces its keys after 128 GiB. */
    @Test
    void aPeerMayReplaceItsKeys() throws IOException {
        SSLEngine engine = ofJdk(keys(cluster.asUser("admin")).newContext().createSSLEngine(HOST, 1), true);
        End caller = new End(stock(true, () -> engine), MemoryPool.NONE);
        End node = end(Kind.OURS, cluster.asNode("here"), false);
        connect("0", caller, node);
        for (int i = 0; i < 3; i++) {
            engine.beginHandshake();
            caller.send("0", bytes("request", 100_000));
            assertThat(node.take("0")).isEqualTo(bytes("request", 100_000));
            node.send("0", bytes("reply", 100_000));
            assertThat(caller.take("0")).isEqualTo(bytes("reply", 100_000));
        }
    }

    /** As Kafka sends a partition's records. */
    private static final class FilePiece implements Send {
        private final FileChannel file;
        private final long start;
        private final long size;
        private long sent;

        FilePiece(FileChannel file, long start, long size) {
            this.file = file;
            this.start = start;
            this.size = size;
        }

        @Override
        public boolean completed() {
            return sent == size;
        }

        @Override
        public long writeTo(TransferableChannel channel) throws IOException {
            long bytes = channel.transferFrom(file, start + sent, size - sent);
            sent += bytes;
            return bytes;
        }

        @Override
        public long size() {
            return size;
        }
    }

    private static ByteBuffer bytes(String seed, int size) {
        byte[] bytes = new byte[size];
        new Random(seed.hashCode() + 31L * size).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    private void until(BooleanSupplier done) throws IOException {
        long start = System.nanoTime();
        while (!done.getAsBoolean()) {
            assertThat(System.nanoTime() - start).isLessThan(TimeUnit.MINUTES.toNanos(1));
            for (End end : ends) {
                end.poll();
            }
        }
    }

    /** Returns as soon as the caller is ready, which may be before the node is. */
    private void connect(String id, End caller, End node) throws IOException {
        dial(id, caller, node);
        long start = System.nanoTime();
        while (!caller.selector.isChannelReady(id)) {
            assertThat(System.nanoTime() - start).isLessThan(TimeUnit.MINUTES.toNanos(1));
            node.poll();
            caller.poll();
        }
    }

    private void dial(String id, End caller, End node) throws IOException {
        try (ServerSocketChannel listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            caller.selector.connect(id, (InetSocketAddress) listener.getLocalAddress(), SMALL_SOCKET_BYTES, -1);
            SocketChannel socket = listener.accept();
            socket.setOption(StandardSocketOptions.TCP_NODELAY, true)
                    .setOption(StandardSocketOptions.SO_SNDBUF, SMALL_SOCKET_BYTES)
                    .configureBlocking(false);
            node.selector.register(id, socket);
        }
        caller.poll();
    }

    private End end(Kind kind, ClusterConfig as, boolean calls) {
        return new End(channels(kind, as, calls), calls ? new DirectPool() : MemoryPool.NONE);
    }

    /** As a fetcher has. */
    private static final class DirectPool extends SimpleMemoryPool {
        DirectPool() {
            super(Long.MAX_VALUE, Integer.MAX_VALUE, false, null);
        }

        @Override
        public ByteBuffer tryAllocate(int bytes) {
            return ByteBuffer.allocateDirect(bytes);
        }
    }

    private static ChannelBuilder channels(Kind kind, ClusterConfig as, boolean calls) {
        KafkaTls factory = new KafkaTls();
        factory.configure(KafkaTls.settings(as.security()));
        return switch (kind) {
            case OURS -> new TlsChannels(keyring(as), calls, Engines.BYTES_PER_KEY);
            case ADMIN -> stock(true, () -> factory.createClientSslEngine(HOST, 1, "https"));
            case STOCK -> stock(calls, () -> ofJdk(keys(as).newContext().createSSLEngine(HOST, 1), calls));
        };
    }

    private static SSLEngine ofJdk(SSLEngine engine, boolean calls) {
        engine.setUseClientMode(calls);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setNeedClientAuth(true);
        parameters.setProtocols(new String[] {Keys.PROTOCOL});
        engine.setSSLParameters(parameters);
        return engine;
    }

    private static ChannelBuilder stock(boolean calls, Supplier<SSLEngine> engines) {
        ChannelBuilder builder =
                new SslChannelBuilder(
                        calls ? ConnectionMode.CLIENT : ConnectionMode.SERVER, new ListenerName("test"), false) {
                    @Override
                    protected SslTransportLayer buildTransportLayer(
                            SslFactory unused, String id, SelectionKey key, ChannelMetadataRegistry registry)
                            throws IOException {
                        return SslTransportLayer.create(id, key, engines.get(), registry);
                    }
                };
        builder.configure(new HashMap<>(Map.of(
                "ssl.protocol",
                Keys.PROTOCOL,
                "ssl.enabled.protocols",
                List.of(Keys.PROTOCOL),
                "ssl.cipher.suites",
                List.of(),
                "ssl.principal.mapping.rules",
                "DEFAULT")));
        return builder;
    }

    private static Keyring keyring(ClusterConfig as) {
        return Keyring.of(as.security());
    }

    private static Keys keys(ClusterConfig as) {
        return keyring(as).keys();
    }

    private ClusterConfig secured(String folder) throws Exception {
        List<NodeConfig> nodes = List.of(
                new NodeConfig("here", Role.LOG, "east", "a", HOST, HOST, 1, "unused"),
                new NodeConfig("elsewhere", Role.LOG, "east", "a", "other.invalid", HOST, 1, "unused"));
        ClusterConfig config = new ClusterConfig("one", nodes).securedBy(dir.resolve(folder));
        new Authority(config).init();
        return config;
    }
}
