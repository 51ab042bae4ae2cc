package dev.tarn.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.security.Authority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes between the two ends, and between each end and TLS that is not Tarn's. A call asks for so many bytes of noise. */
class LinkTest {
    private static final String HOST = "127.0.0.1";
    private static final int TIMEOUT_MS = 120_000;
    private static final int HELD = -1;
    private static final int[] SIZES = {0, 7, 15_360, 16_384, 100_000, Scratch.BYTES - 20, 700_000};

    @TempDir
    Path dir;

    private final Closer open = Closer.create();
    private final AtomicInteger handled = new AtomicInteger();
    private final CompletableFuture<Reply> held = new CompletableFuture<>();
    private ClusterConfig secure;

    @BeforeEach
    void makeCertificates() throws Exception {
        NodeConfig node = new NodeConfig("here", Role.SERVER, "east", "a", HOST, HOST, 1, "unused");
        ClusterConfig cluster = new ClusterConfig("one", List.of(node)).securedBy(dir.resolve("keys"));
        new Authority(cluster).init();
        secure = cluster.asNode("here");
    }

    @AfterEach
    void stop() throws IOException {
        open.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void connectionsThatShareALoopGetTheirOwnBytesHoweverTheyAreSplit(boolean tls) throws IOException {
        ClusterConfig cluster = tls ? secure : new ClusterConfig("one", List.of());
        Relay relay = open.register(new Relay(listen(cluster).port(), Relay.Damage.NONE));
        List<Transport> callers =
                Stream.generate(transport(cluster)::sibling).limit(6).toList();
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 4; round++) {
            List<CompletableFuture<?>> checked = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                int size = SIZES[random.nextInt(SIZES.length)] + random.nextInt(40);
                checked.add(ask(callers.get(random.nextInt(callers.size())), relay.port(), size));
            }
            checked.forEach(CompletableFuture::join);
        }
        assertThat(relay.connections).hasValue(callers.size());
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIP", "CUT"})
    void aDamagedOrCutRecordFailsItsCallAndTheNextCallWorks(Relay.Damage damage) throws IOException {
        Relay relay = open.register(new Relay(listen(secure).port(), damage));
        NettyTransport caller = transport(secure);
        assertThatThrownBy(ask(caller, relay.port(), 2 * Relay.DAMAGE_AT)::join)
                .hasMessageContaining("Can't reach")
                .hasMessageNotContaining("in time");
        ask(caller, relay.port(), 2 * Relay.DAMAGE_AT).join();
    }

    @Test
    void theJdksClientMayUpdateKeysAndSendAByteInEachRecord() throws IOException {
        SSLSocket socket = connect(jdk(), listen(secure).port());
        socket.getOutputStream().write(hello());
        for (int size : SIZES) {
            for (byte one : frameFor(size)) {
                socket.getOutputStream().write(one);
            }
            assertThat(chunkOf(nextFrame(socket.getInputStream())).equals(noise(size)))
                    .isTrue();
            // Once TLS 1.3 is established, this sends a KeyUpdate and asks for one.
            socket.startHandshake();
        }
        socket.shutdownOutput();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void aCallerThatDoesntReadIsNotReadAndThenGetsEveryReplyInOrder() throws IOException {
        int size = 20 << 20;
        SSLSocket socket = connect(jdk(), listen(secure).port());
        socket.getOutputStream().write(hello());
        socket.getOutputStream().write(frameFor(size));
        await().atMost(Duration.ofMillis(TIMEOUT_MS)).until(() -> handled.get() == 1);
        socket.getOutputStream().write(frameFor(8));
        await().atMost(Duration.ofMillis(TIMEOUT_MS))
                .during(Duration.ofMillis(500))
                .until(() -> handled.get() == 1);
        for (int expected : new int[] {size, 8}) {
            assertThat(chunkOf(nextFrame(socket.getInputStream())).equals(noise(expected)))
                    .isTrue();
        }
    }

    @Test
    void theJdksServerMayUpdateKeysAndSayGoodbyeWithItsLastReply() throws IOException {
        SSLServerSocket listener = open.register((SSLServerSocket)
                jdk().getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        listener.setNeedClientAuth(true);
        NettyTransport caller = transport(secure);
        CompletableFuture<?> answered = ask(caller, listener.getLocalPort(), SIZES[0]);
        try (SSLSocket socket = (SSLSocket) listener.accept()) {
            socket.setSoTimeout(TIMEOUT_MS);
            for (int call = 0; call < SIZES.length; call++) {
                if (call > 0) {
                    answered.join();
                    socket.startHandshake();
                    answered = ask(caller, listener.getLocalPort(), SIZES[call]);
                }
                Frame frame;
                do {
                    frame = nextFrame(socket.getInputStream());
                } while (frame.type != Frames.CALL);
                ByteBuf reply = Unpooled.buffer();
                Frames.writeCall(reply, frame.id, replyTo(Call.parseFrom(frame.body.toByteArray())));
                socket.getOutputStream().write(ByteBufUtil.getBytes(reply));
            }
        }
        answered.join();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"})
    void openSslIsAnsweredAndToldOfTheEnd(String suite) throws Exception {
        Path messages = dir.resolve("messages");
        Process client = new ProcessBuilder(
                        "openssl",
                        "s_client",
                        "-quiet",
                        "-verify_return_error",
                        "-connect",
                        HOST + ":" + listen(secure).port(),
                        "-ciphersuites",
                        suite,
                        "-CAfile",
                        "" + dir.resolve("keys/ca.pem"),
                        "-cert",
                        "" + dir.resolve("keys/nodes/here.pem"),
                        "-msg",
                        "-msgfile",
                        "" + messages)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        open.register(client::destroy);
        OutputStream out = client.getOutputStream();
        out.write(hello());
        for (int size : SIZES) {
            out.write(frameFor(size));
            out.flush();
            assertThat(chunkOf(nextFrame(client.getInputStream())).equals(noise(size)))
                    .isTrue();
        }
        out.write(new byte[] {-1, -1, -1, -1, Frames.CALL, 0, 0, 0, 1});
        out.flush();
        assertThat(nextFrame(client.getInputStream()).body.toStringUtf8()).contains("TOO_LARGE");
        assertThat(client.waitFor()).isZero();
        assertThat(Files.readAllLines(messages)).anyMatch(line -> line.matches("<<<.*close_notify.*"));
    }

    @Test
    void nothingIsHandledWithoutACertificateOrWithoutTls() throws Exception {
        int port = listen(secure).port();
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        KeyStore authorities = KeyStore.getInstance("JKS");
        authorities.load(null, null);
        authorities.setCertificateEntry(
                "ca", Tls.of(secure).keyring().keys().authorities().get(0));
        trust.init(authorities);
        SSLContext nameless = SSLContext.getInstance("TLSv1.3");
        nameless.init(null, trust.getTrustManagers(), null);
        Socket plain = open.register(new Socket(InetAddress.getLoopbackAddress(), port));
        plain.setSoTimeout(TIMEOUT_MS);
        for (Socket socket : List.of(connect(nameless, port), plain)) {
            Throwable refusal = catchThrowable(() -> {
                socket.getOutputStream().write(hello());
                socket.getOutputStream().write(frameFor(7));
                nextFrame(socket.getInputStream());
            });
            assertThat(refusal).isInstanceOf(IOException.class).isNotInstanceOf(SocketTimeoutException.class);
        }
        assertThat(handled).hasValue(0);
    }

    @Test
    void aConnectionIsReplacedBeforeItsKeysWearOutAndLosesNoCall() throws IOException {
        Relay relay = open.register(new Relay(listen(secure).port(), Relay.Damage.NONE));
        EventLoopGroup loops = Sockets.eventLoops("test", 1);
        open.register(() -> Sockets.stop(loops));
        Connection connection = new Connection(
                HOST + ":" + relay.port(),
                secure.id(),
                Tls.of(secure).wearingOutAfter(1 << 20),
                new HostNames(InetAddress::getByName),
                loops.next(),
                Connection.KEEP_ALIVE_MS);
        CompletableFuture<Reply> poll = connection.send(Request.of(callFor(HELD), TIMEOUT_MS));
        for (int i = 0; i < 14; i++) {
            Reply reply =
                    connection.send(Request.of(callFor(300_000), TIMEOUT_MS)).join();
            assertThat(reply.getStreamReply().getChunk().equals(noise(300_000))).isTrue();
        }
        assertThat(relay.connections).hasValue(4);
        held.complete(replyTo(callFor(7)));
        assertThat(poll.join()).isEqualTo(held.join());
    }

    @Test
    void aReplyThatIsLeftUnfinishedCantReachAnotherCaller() throws IOException {
        ClusterConfig cluster = new ClusterConfig("one", List.of());
        AtomicReference<ByteBuf> kept = new AtomicReference<>();
        GetService gets = (request, exchange) -> {
            ByteBuf out = exchange.allocate(100);
            if (!kept.compareAndSet(null, out)) {
                out.writeCharSequence("mine", UTF_8);
                kept.get().setZero(0, 100).release();
                exchange.reply(out);
            }
        };
        RpcServer.Services services = new RpcServer.Services(this::answer, gets, id -> null);
        RpcServer server = RpcServer.start(cluster, HOST, 0, services, 1, Capacity.forThisProcess(2));
        open.register(server::close);
        var unused = transport(cluster).get(HOST + ":" + server.port(), GetRequest.PROBE, TIMEOUT_MS);
        await().atMost(Duration.ofMillis(TIMEOUT_MS)).until(() -> kept.get() != null);

        Socket other = open.register(new Socket(InetAddress.getLoopbackAddress(), server.port()));
        other.setSoTimeout(TIMEOUT_MS);
        other.getOutputStream().write(hello());
        other.getOutputStream().write(new byte[] {0, 0, 0, 0, Frames.GET, 0, 0, 0, 5});
        assertThat(nextFrame(other.getInputStream()))
                .isEqualTo(new Frame(Frames.GET, 5, ByteString.copyFromUtf8("mine")));
    }

    /** As on a system for which Netty has no native code. It chooses once for each JVM. */
    @Test
    void theJdksOwnSocketsAndTlsWorkToo() throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-ea",
                        "-Dio.netty.transport.noNative=true",
                        "-Dio.netty.handler.ssl.noOpenSsl=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LinkTest.class.getName(),
                        "" + dir.resolve("child"))
                .redirectErrorStream(true)
                .start();
        open.register(child::destroy);
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertThat(child.waitFor()).as(output).isZero();
    }

    @SuppressWarnings("JUnitMethodInvoked")
    public static void main(String[] arguments) throws Exception {
        assertThat(Epoll.isAvailable() || OpenSsl.isAvailable()).isFalse();
        LinkTest test = new LinkTest();
        test.dir = Files.createDirectory(Path.of(arguments[0]));
        test.makeCertificates();
        test.connectionsThatShareALoopGetTheirOwnBytesHoweverTheyAreSplit(true);
        test.connectionsThatShareALoopGetTheirOwnBytesHoweverTheyAreSplit(false);
        test.aDamagedOrCutRecordFailsItsCallAndTheNextCallWorks(Relay.Damage.FLIP);
        test.theJdksClientMayUpdateKeysAndSendAByteInEachRecord();
        test.theJdksServerMayUpdateKeysAndSayGoodbyeWithItsLastReply();
        test.openSslIsAnsweredAndToldOfTheEnd("TLS_AES_128_GCM_SHA256");
        test.stop();
    }

    private RpcServer listen(ClusterConfig cluster) {
        RpcServer server = RpcServer.start(cluster, HOST, 0, this::answer);
        open.register(server::close);
        return server;
    }

    private NettyTransport transport(ClusterConfig cluster) {
        NettyTransport transport = new NettyTransport(cluster, 1);
        open.register(transport::close);
        return transport;
    }

    /** Odd sizes are answered from another thread. */
    private CompletableFuture<Reply> answer(Call call) {
        handled.incrementAndGet();
        if (call.getFetchStream().getFrom() == HELD) {
            return held;
        }
        return call.getFetchStream().getFrom() % 2 == 0
                ? completedFuture(replyTo(call))
                : CompletableFuture.supplyAsync(() -> replyTo(call));
    }

    private static Reply replyTo(Call call) {
        return Reply.newBuilder()
                .setStreamReply(StreamReply.newBuilder()
                        .setChunk(noise((int) call.getFetchStream().getFrom())))
                .build();
    }

    private static CompletableFuture<?> ask(Transport caller, int port, int size) {
        return caller.call(HOST + ":" + port, callFor(size), TIMEOUT_MS)
                .thenAccept(
                        reply -> assertThat(reply.getStreamReply().getChunk().equals(noise(size)))
                                .isTrue());
    }

    private static Call callFor(int size) {
        return Call.newBuilder()
                .setFetchStream(FetchStream.newBuilder().setFrom(size))
                .build();
    }

    private static ByteString noise(int size) {
        byte[] bytes = new byte[size];
        new SplittableRandom(size).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private SSLContext jdk() {
        return Tls.of(secure).keyring().keys().newContext();
    }

    private SSLSocket connect(SSLContext context, int port) throws IOException {
        SSLSocket socket = open.register((SSLSocket) context.getSocketFactory().createSocket(HOST, port));
        socket.setSoTimeout(TIMEOUT_MS);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static byte[] hello() {
        ByteBuf out = Unpooled.buffer();
        Frames.writeHello(out, "one");
        return ByteBufUtil.getBytes(out);
    }

    private static byte[] frameFor(int size) {
        ByteBuf out = Unpooled.buffer();
        Frames.writeCall(out, 1, callFor(size));
        return ByteBufUtil.getBytes(out);
    }

    private record Frame(byte type, int id, ByteString body) {}

    private static Frame nextFrame(InputStream from) throws IOException {
        DataInputStream in = new DataInputStream(from);
        int length = in.readInt();
        return new Frame(in.readByte(), in.readInt(), ByteString.copyFrom(in.readNBytes(length)));
    }

    private static ByteString chunkOf(Frame frame) throws IOException {
        return Reply.parseFrom(frame.body).getStreamReply().getChunk();
    }
}
