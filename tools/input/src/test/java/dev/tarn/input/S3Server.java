package dev.tarn.input;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** SeaweedFS, behind a proxy that can break connections. This process's AWS settings point at that proxy from now on. */
final class S3Server implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    final S3Client direct;
    final AtomicInteger cuts = new AtomicInteger();
    /** How much of its replies a connection carries before it breaks. */
    volatile long cutAfterBytes = Long.MAX_VALUE;

    /** So many of the next requests have their connections closed. */
    final AtomicInteger outage = new AtomicInteger();

    private final ServerSocket proxy = new ServerSocket(0, 100, LOOPBACK);
    private final Process server;
    private final int port;

    S3Server(Path dir) throws IOException {
        Files.writeString(dir.resolve("users.json"), """
                {"identities": [{"name": "a", "credentials": [{"accessKey": "a", "secretKey": "b"}], "actions": ["Admin"]}]}""");
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-dir=" + dir,
                "-s3.config=users.json",
                "-s3.port.iceberg=0",
                "-master.telemetry=false",
                "-master.peers=none",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-master.volumeSizeLimitMB=64"));
        List<ServerSocket> free = new ArrayList<>();
        for (String part : List.of("s3", "master", "volume", "filer")) {
            for (String kind : List.of("port", "port.grpc")) {
                free.add(new ServerSocket(0, 1, LOOPBACK));
                command.add("-" + part + "." + kind + "=" + free.getLast().getLocalPort());
            }
        }
        port = free.getFirst().getLocalPort();
        for (ServerSocket socket : free) {
            socket.close();
        }
        System.getProperties()
                .putAll(Map.of(
                        "aws.endpointUrl", "http://localhost:" + proxy.getLocalPort(),
                        "aws.region", "us-east-1",
                        "aws.accessKeyId", "a",
                        "aws.secretAccessKey", "b",
                        "aws.disableEc2Metadata", "true"));
        server = start(new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile()));
        Runtime.getRuntime().addShutdownHook(new Thread(server::destroyForcibly));
        direct = S3Client.builder()
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .endpointOverride(URI.create("http://127.0.0.1:" + port))
                .build();
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> {
            if (direct.listBuckets().buckets().isEmpty()) {
                direct.createBucket(request -> request.bucket("lake"));
            }
            put("ready", new byte[10_000]);
            return true;
        });
        Thread.startVirtualThread(this::accept);
    }

    private static Process start(ProcessBuilder command) {
        try {
            return command.start();
        } catch (IOException e) {
            return abort("SeaweedFS's weed is not on the PATH");
        }
    }

    void put(String key, byte[] content) {
        // SeaweedFS has answered a burst of uploads with 500. These only set a test up.
        await().pollInSameThread()
                .pollDelay(Duration.ZERO)
                .atMost(Duration.ofSeconds(30))
                .ignoreException(S3Exception.class)
                .until(() ->
                        direct.putObject(request -> request.bucket("lake").key(key), RequestBody.fromBytes(content))
                                != null);
    }

    private void accept() {
        try {
            while (true) {
                Socket caller = proxy.accept();
                Socket callee = new Socket(LOOPBACK, port);
                Thread.startVirtualThread(() -> pass(caller, callee, false));
                Thread.startVirtualThread(() -> pass(callee, caller, true));
            }
        } catch (IOException closed) {
            // The test has ended.
        }
    }

    private void pass(Socket from, Socket to, boolean isReply) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[16 << 10];
            long passed = 0;
            for (int read; (read = from.getInputStream().read(buffer)) > 0; passed += read) {
                if (!isReply && outage.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
                    return;
                }
                if (isReply && passed > cutAfterBytes) {
                    cuts.incrementAndGet();
                    return;
                }
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException closed) {
            // The other direction has ended.
        }
    }

    @Override
    public void close() throws IOException {
        direct.close();
        proxy.close();
        server.destroyForcibly().onExit().join();
    }
}
