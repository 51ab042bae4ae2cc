package dev.tarn.bench;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.net.HostAndPort;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetRequest;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Fans a batch-get out over {@link EchoServer}s as the client would over servers: each key has three to choose from,
 * and goes to the one that has most of the request already. There are no hedges and no retries.
 */
final class EchoTarget implements Target, AutoCloseable {
    private static final int REPLICAS = 3;
    private static final long TIMEOUT_MS = 10_000;
    private static final Answer NOTHING = new Answer(List.of(), 0, 0);

    private final List<String> addresses;
    private final int[][] replicas;
    private final long valueBytes;
    private final List<NettyTransport> transports;
    private final List<Reader> readers;

    EchoTarget(Workload workload, ClusterConfig cluster, String region, int clients) {
        addresses = cluster.nodes(Role.SERVER, region).stream()
                .map(node -> HostAndPort.fromParts(node.host(), EchoServer.port(node))
                        .toString())
                .toList();
        Workload.require(!addresses.isEmpty(), "The region has no servers");
        replicas = place(workload, addresses.size());
        valueBytes = Math.round(workload.valueBytes().mean());
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
        transports = Stream.generate(() -> new NettyTransport(cluster, threads))
                .limit(clients)
                .toList();
        transports.forEach(transport -> addresses.forEach(transport::warm));
        readers = transports.stream()
                .<Reader>map(transport -> keys -> read(transport, keys))
                .toList();
    }

    /** Each replica's place is a shuffle of its own, so that all servers get the same share. */
    private static int[][] place(Workload workload, int servers) {
        int[][] replicas = new int[workload.partitions() > 0 ? workload.partitions() : REPLICAS * servers][REPLICAS];
        Random random = new Random(workload.seed());
        for (int replica = 0; replica < REPLICAS; replica++) {
            int[] order = random.ints(0, servers).distinct().limit(servers).toArray();
            for (int partition = 0; partition < replicas.length; partition++) {
                replicas[partition][replica] = order[(partition + replica * (partition / servers)) % servers];
            }
        }
        return replicas;
    }

    private CompletableFuture<Answer> read(NettyTransport transport, List<byte[]> keys) {
        ListMultimap<Integer, byte[]> parts = ArrayListMultimap.create();
        int[] counts = new int[addresses.size()];
        for (byte[] key : keys) {
            int[] candidates = replicas[KeyHash.partition(KeyHash.of(key), replicas.length)];
            int best = candidates[ThreadLocalRandom.current().nextInt(REPLICAS)];
            for (int server : candidates) {
                best = counts[server] > counts[best] ? server : best;
            }
            counts[best]++;
            parts.put(best, key);
        }
        return CompletableFuture.allOf(parts.keySet().stream()
                        .map(server -> transport.get(addresses.get(server), request(parts.get(server)), TIMEOUT_MS))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> NOTHING);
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
