package dev.tarn.bench.peers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.Target;
import dev.tarn.local.Poll;
import dev.tarn.net.Sockets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tuned Valkey: one instance per core, sharded by the client. That is its best case, since a cluster's hash slots would
 * split an MGET further.
 */
final class ValkeyTarget implements Target, AutoCloseable {
    private static final String SETTINGS = """
            bind 127.0.0.1
            save ""
            prefetch-batch-max-size 128
            min-string-size-avoid-copy-reply 8192
            disable-thp no
            """;
    private static final int LOAD_PIPELINE = 32;
    private static final int KEYS_PER_MSET = 100;

    private final List<Process> processes = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final EventLoopGroup loops;
    private final int readers;
    private final Thread killer = new Thread(() -> processes.forEach(Process::destroyForcibly));

    ValkeyTarget(int readers) {
        loops = Sockets.eventLoops("valkey-client", readers + 1);
        Runtime.getRuntime().addShutdownHook(killer);
        this.readers = readers;
    }

    void start(Path server, List<Integer> cpus, Path dir) throws IOException {
        for (int cpu : cpus) {
            int port = freePort();
            Path settings = Files.writeString(dir.resolve("valkey-" + port + ".conf"), SETTINGS + "port " + port);
            Path log = dir.resolve("valkey-" + port + ".log");
            ProcessBuilder builder = new ProcessBuilder("taskset", "-c", "" + cpu, "" + server, "" + settings)
                    .directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile());
            // Huge pages, under the names that Valkey's own jemalloc and a system one read.
            builder.environment().put("JE_MALLOC_CONF", "thp:always,metadata_thp:always");
            builder.environment().put("MALLOC_CONF", "thp:always,metadata_thp:always");
            processes.add(builder.start());
            ports.add(port);
            if (!Poll.until(Duration.ofSeconds(10), () -> textOf(log).contains("Ready to accept"))) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "Valkey did not start: " + textOf(log));
            }
        }
        Stream.generate(() -> new Client(loops.next())).limit(readers + 1L).forEach(clients::add);
    }

    void load(Corpus corpus) {
        Queue<CompletableFuture<?>> pipeline = new ArrayDeque<>();
        for (int first = 0; first < corpus.keys(); first += KEYS_PER_MSET) {
            ListMultimap<Integer, byte[]> byShard = ArrayListMultimap.create();
            for (int number = first; number < Math.min(first + KEYS_PER_MSET, corpus.keys()); number++) {
                byte[] key = Corpus.key(number);
                byShard.putAll(shardOf(key), List.of(key, corpus.value(number, 1)));
            }
            for (int shard : byShard.keySet()) {
                pipeline.add(clients.getLast().shards.get(shard).mset(byShard.get(shard)));
            }
            while (pipeline.size() > LOAD_PIPELINE) {
                pipeline.remove().join();
            }
        }
        pipeline.forEach(CompletableFuture::join);
    }

    @Override
    public List<? extends Reader> readers() {
        return clients.subList(0, readers);
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return clients.getLast().shards.get(shardOf(key)).mset(List.of(key, value));
    }

    @Override
    public long serverCpuNanos() {
        return processes.stream().map(Process::toHandle).mapToLong(Cpu::nanosOf).sum();
    }

    @Override
    public void close() {
        Sockets.stop(loops);
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        Runtime.getRuntime().removeShutdownHook(killer);
    }

    private int shardOf(byte[] key) {
        return KeyHash.partition(KeyHash.of(key), ports.size());
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private static String textOf(Path log) {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Client implements Reader {
        private final List<ValkeyConnection> shards;

        Client(EventLoop loop) {
            shards =
                    ports.stream().map(port -> new ValkeyConnection(loop, port)).toList();
        }

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            CompletableFuture<byte[][]> values =
                    shards.size() == 1 ? shards.getFirst().mget(keys) : scatter(keys);
            return values.thenApply(found -> new Answer(Arrays.asList(found), 1, 0));
        }

        private CompletableFuture<byte[][]> scatter(List<byte[]> keys) {
            int[] shardOfKey = new int[keys.size()];
            List<List<byte[]>> parts = new ArrayList<>();
            shards.forEach(shard -> parts.add(new ArrayList<>()));
            for (int i = 0; i < shardOfKey.length; i++) {
                shardOfKey[i] = shardOf(keys.get(i));
                parts.get(shardOfKey[i]).add(keys.get(i));
            }
            List<CompletableFuture<byte[][]>> replies = new ArrayList<>();
            for (int shard = 0; shard < shards.size(); shard++) {
                replies.add(
                        parts.get(shard).isEmpty()
                                ? CompletableFuture.completedFuture(new byte[0][])
                                : shards.get(shard).mget(parts.get(shard)));
            }
            return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> {
                        int[] taken = new int[shards.size()];
                        byte[][] values = new byte[shardOfKey.length][];
                        Arrays.setAll(values, i -> replies.get(shardOfKey[i]).join()[taken[shardOfKey[i]]++]);
                        return values;
                    });
        }
    }
}
