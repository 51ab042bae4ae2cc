package dev.tarn.bench.peers;

import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a {@link RocksDbServer} through Tarn's network code. */
final class RocksDbTarget extends DensePeer {
    private static final int TIMEOUT_MS = 10_000;

    private final List<Reader> readers = new ArrayList<>();

    RocksDbTarget(DenseShape shape, Cores cores, Path dir) throws IOException {
        super(
                List.of(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xms1g",
                        "-Xmx1g",
                        "-XX:+AlwaysPreTouch",
                        "-XX:+UseTransparentHugePages",
                        "-Dio.netty.allocator.type=pooled",
                        "-Dio.netty.buffer.checkAccessible=false",
                        "-Dio.netty.leakDetection.level=disabled",
                        "-cp",
                        System.getProperty("java.class.path"),
                        RocksDbServer.class.getName(),
                        dir.toString(),
                        "" + shape.gigabytes(),
                        "" + shape.valueBytes(),
                        "" + shape.cores()),
                cores,
                dir);
    }

    @Override
    void load() throws IOException {
        String address = server.inputReader().readLine();
        if (address == null) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "RocksDB did not start");
        }
        for (int i = 0; i < DenseShape.CLIENTS; i++) {
            NettyTransport transport = new NettyTransport(RocksDbServer.CLUSTER, 1);
            parts.register(transport::close);
            readers.add(keys -> transport
                    .get(
                            address,
                            new GetRequest(1, 1, keys.toArray(byte[][]::new), new long[keys.size()], 0, null),
                            TIMEOUT_MS)
                    .thenApply(reply -> new Answer(Arrays.asList(reply.values()), 1, 0)));
        }
    }

    @Override
    public List<Reader> readers() {
        return readers;
    }

    /** The server makes its own updates, which spares it the network and the log. */
    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return CompletableFuture.completedFuture(null);
    }
}
