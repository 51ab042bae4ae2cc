package dev.tarn.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tarn.proto.Call;
import dev.tarn.proto.Erase;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.security.Authority;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import dev.tarn.security.Rights;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path dir;

    private ClusterConfig cluster;
    private Authority authority;

    @BeforeEach
    void makeCertificates() throws Exception {
        cluster = secured("ours");
        authority = new Authority(cluster);
    }

    @Test
    void aNodeMustProveToBeTheHostThatWasCalled() {
        try (RpcServer right = listen(cluster.asNode("here"));
                RpcServer wrong = listen(cluster.asNode("elsewhere"));
                NettyTransport caller = new NettyTransport(cluster.asUser("admin"), 1)) {
            call(caller, right);
            assertThatThrownBy(() -> call(caller, wrong)).hasMessageContaining("No subject alternative names matching");
        }
    }

    @Test
    void aUserCantPoseAsANode() {
        try (RpcServer impostor = listen(cluster.asUser("admin"));
                NettyTransport caller = new NettyTransport(cluster.asNode("here"), 1)) {
            assertThatThrownBy(() -> call(caller, impostor)).hasMessageContaining("Extended key usage");
        }
    }

    @Test
    void aCertificateFromAnotherAuthorityIsRefused() throws Exception {
        ClusterConfig theirs = secured("theirs");
        Files.copy(dir.resolve("ours/ca.pem"), dir.resolve("theirs/ca.pem"), StandardCopyOption.REPLACE_EXISTING);
        try (RpcServer server = listen(cluster.asNode("here"));
                NettyTransport stranger = new NettyTransport(theirs.asNode("here"), 1)) {
            assertThatThrownBy(() -> call(stranger, server)).hasMessageContaining("Can't reach");
        }
    }

    @Test
    void aRetiredCertificateIsRefusedWhileItsUserGoesOn() throws Exception {
        authority.setUser("alice", Rights.ALL);
        Files.copy(dir.resolve("ours/users/alice.pem"), dir.resolve("ours/users/leaked.pem"));
        try (RpcServer server = listen(cluster.asNode("here"));
                NettyTransport alice = new NettyTransport(cluster.asUser("alice"), 1);
                NettyTransport leaked = new NettyTransport(cluster.asUser("leaked"), 1)) {
            call(alice, server);
            call(leaked, server);
            authority.renew(List.of("alice"), Authority.USUAL_LIFE);
            authority.retire();
            await().untilAsserted(
                            () -> assertThatThrownBy(() -> call(leaked, server)).hasMessageContaining("withdrawn"));
            await().ignoreExceptions().untilAsserted(() -> call(alice, server));
        }
    }

    @Test
    void getsNameTheConnectionWhoseWritesTheyCanShare() throws Exception {
        BlockingQueue<GetService.Exchange> gets = new LinkedBlockingQueue<>();
        RpcServer.Services services = new RpcServer.Services(
                call -> new CompletableFuture<>(), (request, exchange) -> gets.add(exchange), id -> "people");
        try (RpcServer server = RpcServer.start(cluster.asNode("here"), HOST, 0, services);
                NettyTransport one = new NettyTransport(cluster.asUser("admin"), 1);
                NettyTransport other = new NettyTransport(cluster.asUser("admin"), 1)) {
            List<Object> connections = new ArrayList<>();
            for (NettyTransport caller : List.of(one, other, one)) {
                GetRequest get = new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null);
                var unused = caller.get(HOST + ":" + server.port(), get, 60_000);
                connections.add(gets.poll(1, TimeUnit.MINUTES).connection());
            }
            assertThat(connections.get(0)).isSameAs(connections.get(2)).isNotSameAs(connections.get(1));
        }
    }

    /** S1907. */
    @Test
    void aReadThatHasWaitedNeedsItsRightStillAndAChangeIsAnswered() throws Exception {
        authority.setUser("alice", new Rights(List.of(), List.of(), List.of("people"), List.of("people")));
        CompletableFuture<Reply> later = new CompletableFuture<>();
        CompletableFuture<GetService.Exchange> get = new CompletableFuture<>();
        CountDownLatch arrived = new CountDownLatch(2);
        RpcServer.Services services = new RpcServer.Services(
                call -> {
                    arrived.countDown();
                    return later;
                },
                (request, exchange) -> get.complete(exchange),
                id -> "people");
        try (RpcServer server = RpcServer.start(cluster.asNode("here"), HOST, 0, services);
                NettyTransport alice = new NettyTransport(cluster.asUser("alice"), 1)) {
            String address = HOST + ":" + server.port();
            var stream = alice.call(
                    address,
                    Call.newBuilder()
                            .setFetchStream(FetchStream.getDefaultInstance())
                            .build(),
                    60_000);
            var erasure = alice.call(
                    address,
                    Call.newBuilder().setErase(Erase.getDefaultInstance()).build(),
                    60_000);
            var unused = alice.get(address, new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null), 60_000);
            assertThat(arrived.await(1, TimeUnit.MINUTES)).isTrue();
            GetService.Exchange exchange = get.get(1, TimeUnit.MINUTES);

            Keyring keyring = Keyring.of(cluster.asNode("here").security());
            Keys before = keyring.keys();
            authority.setUser("alice", new Rights(List.of("others"), List.of(), List.of(), List.of()));
            await().atMost(Duration.ofMinutes(1)).until(() -> !keyring.keys().equals(before));
            later.complete(Reply.getDefaultInstance());

            assertThatThrownBy(stream::join).hasMessageContaining("lacks the read right");
            assertThatThrownBy(() -> exchange.allocate(1)).hasMessageContaining("lacks the read right");
            assertThat(erasure).succeedsWithin(Duration.ofMinutes(1));
        }
    }

    /** The get arrives with the end of its handshake. */
    @Test
    void handshakesAndGetsShareNoThread() throws Exception {
        CompletableFuture<Thread> serving = new CompletableFuture<>();
        CompletableFuture<Void> done = new CompletableFuture<>();
        RpcServer.Services services = new RpcServer.Services(
                call -> completedFuture(Reply.getDefaultInstance()),
                (request, exchange) -> {
                    serving.complete(Thread.currentThread());
                    done.join();
                },
                id -> "people");
        ClusterConfig admin = cluster.asUser("admin");
        try (RpcServer server =
                        RpcServer.start(cluster.asNode("here"), HOST, 0, services, 1, Capacity.forThisProcess(2));
                NettyTransport reader = new NettyTransport(admin, 1);
                SSLSocket newcomer = (SSLSocket) Keyring.of(admin.security())
                        .keys()
                        .context()
                        .getSocketFactory()
                        .createSocket()) {
            try {
                var unused = reader.get(
                        HOST + ":" + server.port(),
                        new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null),
                        60_000);
                assertThat(serving.get(1, TimeUnit.MINUTES).getName()).startsWith("tarn-listener");
                newcomer.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
                newcomer.setSoTimeout(30_000);
                assertThatCode(newcomer::startHandshake).doesNotThrowAnyException();
            } finally {
                done.complete(null);
            }
        }
    }

    /** Calls that time out for over 3 s would end an open connection. */
    @Test
    void aLateHandshakeIsNotRepeated() throws Exception {
        try (ServerSocket busy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                NettyTransport caller = new NettyTransport(cluster.asUser("admin"), 1)) {
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(4)) {
                assertThat(caller.call(HOST + ":" + busy.getLocalPort(), Call.getDefaultInstance(), 100))
                        .failsWithin(Duration.ofMinutes(1));
            }
            busy.setSoTimeout(100);
            try (Socket first = busy.accept()) {
                assertThatThrownBy(busy::accept)
                        .as("a connection after %s", first)
                        .isInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    @Test
    void keysAreForTheirOwnerAlone() throws Exception {
        Path key = authority.folder().identity("admin", false);
        assertThat(Files.getPosixFilePermissions(key)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> Tls.of(cluster.asUser("admin"))).hasMessageContaining("chmod 600");
    }

    private ClusterConfig secured(String folder) throws Exception {
        List<NodeConfig> nodes = List.of(
                new NodeConfig("here", Role.SERVER, "east", "a", HOST, HOST, 1, "unused"),
                new NodeConfig("elsewhere", Role.SERVER, "east", "a", "other.invalid", HOST, 1, "unused"));
        ClusterConfig config = new ClusterConfig("one", nodes).securedBy(dir.resolve(folder));
        new Authority(config).init();
        return config;
    }

    private static RpcServer listen(ClusterConfig as) {
        return RpcServer.start(as, HOST, 0, call -> completedFuture(Reply.getDefaultInstance()));
    }

    private static void call(NettyTransport caller, RpcServer server) {
        Call call =
                Call.newBuilder().setSyncState(SyncState.getDefaultInstance()).build();
        caller.call(HOST + ":" + server.port(), call, 30_000).join();
    }
}
