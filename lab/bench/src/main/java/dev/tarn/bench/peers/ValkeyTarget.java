package dev.tarn.bench.peers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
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
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tuned Valkey: one instance per core, sharded by the client, with as many copies of a shard as Tarn keeps. That is its
 * best case, since a cluster's hash slots would split an MGET further.
 */
final class ValkeyTarget implements Target, Contender {
    static final int COPIES = 3;

    private static final String ALLOCATOR = "thp:always,metadata_thp:always,dirty_decay_ms:-1,muzzy_decay_ms:-1";
    private static final int LOAD_PIPELINE = 32;
    private static final int KEYS_PER_MSET = 100;

    private final List<Process> processes = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final LongAdder readMessages = new LongAdder();
    private final EventLoopGroup loops;
    private final int readers;
    private final Corpus corpus;
    private final int valueBytes;
    private final ValkeySetup setup;
    private final Thread killer = new Thread(() -> processes.forEach(Process::destroyForcibly));

    ValkeyTarget(int readers, Corpus corpus, int valueBytes, ValkeySetup setup) {
        this.setup = setup;
        this.corpus = corpus;
        this.valueBytes = valueBytes;
        loops = Sockets.eventLoops("valkey-client", readers + 1);
        Runtime.getRuntime().addShutdownHook(killer);
        this.readers = readers;
    }

    void start(Path server, List<Integer> cpus, Path dir, IntSupplier freePorts) throws IOException {
        for (int cpu : cpus) {
            int port = freePorts.getAsInt();
            int copy = ports.size() % COPIES;
            String source = copy == 0 ? "" : "replicaof 127.0.0.1 " + ports.get(ports.size() - copy);
            Path settings = Files.writeString(dir.resolve("valkey-" + port + ".conf"), setup.settings(port) + source);
            Path log = dir.resolve("valkey-" + port + ".log");
            ProcessBuilder builder = new ProcessBuilder("taskset", "-c", "" + cpu, "" + server, "" + settings)
                    .directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile());
            // Huge pages, under the names that Valkey's own jemalloc and a system one read.
            builder.environment().put("JE_MALLOC_CONF", ALLOCATOR);
            builder.environment().put("MALLOC_CONF", ALLOCATOR);
            processes.add(builder.start());
            ports.add(port);
            String ready = copy == 0 ? "Ready to accept" : "Finished with success";
            if (!Poll.until(Duration.ofSeconds(10), () -> textOf(log).contains(ready))) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "Valkey did not start: " + textOf(log));
            }
            // As Tarn's servers ask for, and likewise only where it is allowed.
            Linux.setCongestionControl(processes.getLast().toHandle(), "cubic");
        }
        Stream.generate(() -> new Client(loops.next())).limit(readers + 1L).forEach(clients::add);
    }

    @Override
    public String name() {
        return setup.cacheBytes() > 0 ? "cached" : "Valkey";
    }

    @Override
    public Target target() {
        return this;
    }

    @Override
    public List<ProcessHandle> servers() {
        return processes.stream().map(Process::toHandle).toList();
    }

    /** Valkey has no versions, so the rows are the same each time: a reader would otherwise see two pushes at once. */
    @Override
    public void reload(IntConsumer pace) {
        Queue<CompletableFuture<?>> pipeline = new ArrayDeque<>();
        for (int first = 0; first < corpus.keys(); first += KEYS_PER_MSET) {
            pace.accept(KEYS_PER_MSET);
            ListMultimap<Integer, byte[]> byShard = ArrayListMultimap.create();
            for (int number = first; number < Math.min(first + KEYS_PER_MSET, corpus.keys()); number++) {
                byte[] key = Corpus.key(number);
                byShard.putAll(shardOf(key), List.of(key, corpus.value(number, 1)));
            }
            for (int shard : byShard.keySet()) {
                pipeline.add(primary(shard).mset(byShard.get(shard)));
            }
            while (pipeline.size() > LOAD_PIPELINE) {
                pipeline.remove().join();
            }
        }
        pipeline.forEach(CompletableFuture::join);
        for (int shard = 0; shard < shards(); shard++) {
            primary(shard)
                    .awaitReplicas(Math.min(COPIES, ports.size() - shard * COPIES) - 1)
                    .join();
        }
    }

    @Override
    public long readMessages() {
        return readMessages.sum();
    }

    private ValkeyConnection primary(int shard) {
        return clients.getLast().shards.get(shard).getFirst();
    }

    private int shards() {
        return Math.ceilDiv(ports.size(), COPIES);
    }

    @Override
    public List<? extends Reader> readers() {
        return clients.subList(0, readers);
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return primary(shardOf(key)).mset(List.of(key, value));
    }

    @Override
    public long serverCpuNanos() {
        return servers().stream().mapToLong(Cpu::nanosOf).sum();
    }

    @Override
    public void close() {
        Sockets.stop(loops);
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        Runtime.getRuntime().removeShutdownHook(killer);
    }

    private int shardOf(byte[] key) {
        return KeyHash.partition(KeyHash.of(key), shards());
    }

    private static String textOf(Path log) {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Client implements Reader {
        /** The copies of each, the primary first. */
        private final List<List<ValkeyConnection>> shards;

        private final @Nullable TrackedValues tracked;
        private int turn;

        Client(EventLoop loop) {
            tracked = setup.cacheBytes() > 0 ? new TrackedValues(setup.cacheBytes()) : null;
            SslContext tls = setup.clientTls();
            shards = Lists.partition(
                    ports.stream()
                            .map(port -> new ValkeyConnection(loop, port, valueBytes, tls, tracked))
                            .toList(),
                    COPIES);
        }

        /** The copy that owes this client the least; idle ones take turns. */
        private ValkeyConnection copyOf(int shard) {
            List<ValkeyConnection> copies = shards.get(shard);
            ValkeyConnection best = copies.get(turn % copies.size());
            for (int i = 1; i < copies.size(); i++) {
                ValkeyConnection other = copies.get((turn + i) % copies.size());
                best = other.unanswered() < best.unanswered() ? other : best;
            }
            readMessages.increment();
            return best;
        }

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            turn = (turn + 1) % COPIES;
            CompletableFuture<byte[][]> values = tracked == null ? fetch(keys) : tracked.read(keys, this::fetch);
            return values.thenApply(found -> new Answer(Arrays.asList(found), 1, 0));
        }

        private CompletableFuture<byte[][]> fetch(List<byte[]> keys) {
            return shards.size() == 1 ? copyOf(0).mget(keys) : scatter(keys);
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
                                : copyOf(shard).mget(parts.get(shard)));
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
