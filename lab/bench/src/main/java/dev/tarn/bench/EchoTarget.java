package dev.tarn.bench;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.net.HostAndPort;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Fans a batch-get out over {@link EchoServer}s as the client would over a dataset that is cut into slices: one message
 * to any one of each slice's servers. There are no hedges and no retries.
 */
final class EchoTarget implements Target, AutoCloseable {
    private static final long TIMEOUT_MS = 10_000;
    private static final Answer NOTHING = new Answer(List.of(), 0, 0);

    private final List<String> addresses;
    private final int slices;
    private final long valueBytes;
    private final boolean byPrefix;
    private final List<NettyTransport> transports;
    private final List<Reader> readers;

    EchoTarget(Workload workload, ClusterConfig cluster, String region, int clients, int replicas) {
        addresses = cluster.nodes(Role.SERVER, region).stream()
                .map(node -> HostAndPort.fromParts(node.host(), EchoServer.port(node))
                        .toString())
                .toList();
        Workload.require(!addresses.isEmpty(), "The region has no servers");
        slices = Math.max(1, addresses.size() / replicas);
        valueBytes = Math.round(workload.valueBytes().mean());
        byPrefix = workload.byPrefix();
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        transports = Stream.generate(() -> new NettyTransport(cluster, threads))
                .limit(clients)
                .toList();
        transports.forEach(transport -> addresses.forEach(transport::warm));
        readers = transports.stream()
                .<Reader>map(transport -> keys -> read(transport, keys))
                .toList();
    }

    private CompletableFuture<Answer> read(NettyTransport transport, List<byte[]> keys) {
        ListMultimap<Integer, byte[]> parts = parts(keys, slices, byPrefix);
        return CompletableFuture.allOf(parts.keySet().stream()
                        .map(slice -> transport.get(anyServerOf(slice), request(parts.get(slice)), TIMEOUT_MS))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> NOTHING);
    }

    /** The keys by slice. Those of one prefix lie together. */
    static ListMultimap<Integer, byte[]> parts(List<byte[]> keys, int slices, boolean byPrefix) {
        return Multimaps.index(keys, key -> KeyHash.partition(KeyHash.of(byPrefix ? keys.getFirst() : key), slices));
    }

    private String anyServerOf(int slice) {
        return addresses.get(slice + slices * ThreadLocalRandom.current().nextInt(addresses.size() / slices));
    }

    private GetRequest request(List<byte[]> keys) {
        return new GetRequest(0, valueBytes, keys.toArray(byte[][]::new), new long[keys.size()], 0, null);
    }

    @Override
    public List<Reader> readers() {
        return readers;
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long serverCpuNanos() {
        return 0;
    }

    @Override
    public boolean holdsCorpus() {
        return false;
    }

    @Override
    public void close() {
        transports.forEach(NettyTransport::close);
    }
}
