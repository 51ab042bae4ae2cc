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
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A peer with one server on each core, sharded by the client, with as many copies of a shard as Tarn keeps. That is its
 * best case, since the hash slots of a Valkey cluster would split a read further.
 */
final class PeerTarget implements Target, Contender {
    private static final int TARN_COPIES = 3;
    private static final int LOAD_PIPELINE = 32;
    private static final int MOST_KEYS_PER_SET = 100;
    /** A larger write would hold the server's reads up. */
    private static final int MOST_BYTES_PER_SET = 100 << 10;

    private final List<Process> processes = new ArrayList<>();
    private final List<Integer> ports = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final LongAdder readMessages = new LongAdder();
    private final EventLoopGroup loops;
    private final int readers;
    private final Corpus corpus;
    private final int connections;
    private final Peer peer;
    private final Thread killer = new Thread(() -> processes.forEach(Process::destroyForcibly));

    /** @param connections from each reader to each server */
    PeerTarget(Peer peer, Corpus corpus, int readers, int connections) {
        this.peer = peer;
        this.corpus = corpus;
        this.connections = connections;
        loops = Sockets.eventLoops("peer-client", readers + 1);
        Runtime.getRuntime().addShutdownHook(killer);
        this.readers = readers;
    }

    /** Servers that don't divide into Tarn's number of copies all hold everything, since a smaller group would set the limit. */
    static int copiesOn(int servers) {
        return servers % TARN_COPIES == 0 ? TARN_COPIES : servers;
    }

    void start(List<Integer> cpus, Path dir, IntSupplier freePorts, ReaderThreads threads) throws IOException {
        for (int cpu : cpus) {
            int port = freePorts.getAsInt();
            int copy = ports.size() % copiesOn(cpus.size());
            Path log = dir.resolve(port + ".log");
            ProcessBuilder builder = peer.server(port, copy == 0 ? port : ports.get(ports.size() - copy), dir)
                    .directory(dir.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile());
            builder.command().addAll(0, List.of("taskset", "-c", "" + cpu));
            processes.add(builder.start());
            ports.add(port);
            if (!Poll.until(
                    Duration.ofSeconds(10), () -> textOf(log).contains(peer.readyText(copy == 0)) && listens(port))) {
                throw new TarnException(ErrorCode.UNAVAILABLE, name() + " did not start: " + textOf(log));
            }
            // As Tarn's servers ask for, and likewise only where it is allowed.
            Linux.setCongestionControl(processes.getLast().toHandle(), "cubic");
        }
        for (int i = 0; i < readers; i++) {
            EventLoop loop = loops.next();
            threads.add(loop);
            clients.add(threads.connect(() -> new Client(loop, connections)));
        }
        clients.add(new Client(loops.next(), 1));
    }

    private static boolean listens(int port) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public String name() {
        return peer.name();
    }

    @Override
    public Target target() {
        return this;
    }

    @Override
    public List<ProcessHandle> servers() {
        return processes.stream().map(Process::toHandle).toList();
    }

    /** A peer has no versions, so the rows are the same each time: a reader would otherwise see two pushes at once. */
    @Override
    public void reload(IntConsumer pace) {
        Queue<CompletableFuture<?>> pipeline = new ArrayDeque<>();
        int keysPerSet = Math.clamp(MOST_BYTES_PER_SET / corpus.value(0, 1).length, 1, MOST_KEYS_PER_SET);
        for (int first = 0; first < corpus.keys(); first += keysPerSet) {
            pace.accept(keysPerSet);
            ListMultimap<Integer, byte[]> byShard = ArrayListMultimap.create();
            for (int number = first; number < Math.min(first + keysPerSet, corpus.keys()); number++) {
                byte[] key = Corpus.key(number);
                byShard.putAll(shardOf(key), List.of(key, corpus.value(number, 1)));
            }
            for (int shard : byShard.keySet()) {
                pipeline.add(set(shard, byShard.get(shard)));
            }
            while (pipeline.size() > LOAD_PIPELINE) {
                pipeline.remove().join();
            }
        }
        pipeline.forEach(CompletableFuture::join);
        if (peer.replicates()) {
            clients.getLast()
                    .shards
                    .forEach(copies ->
                            copies.getFirst().awaitReplicas(copies.size() - 1).join());
        }
    }

    @Override
    public long readMessages() {
        return readMessages.sum();
    }

    private CompletableFuture<?> set(int shard, List<byte[]> keysAndValues) {
        List<PeerConnection> copies = clients.getLast().shards.get(shard);
        return CompletableFuture.allOf(copies.stream()
                .limit(peer.replicates() ? 1 : copies.size())
                .map(copy -> copy.set(keysAndValues))
                .toArray(CompletableFuture[]::new));
    }

    private int shards() {
        return ports.size() / copiesOn(ports.size());
    }

    @Override
    public List<? extends Reader> readers() {
        return clients.subList(0, readers);
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return set(shardOf(key), List.of(key, value));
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
        private final List<List<PeerConnection>> shards;

        /** Those connections, and as many more sets of them as this client stands for other clients. */
        private final List<List<List<PeerConnection>>> sets;

        private final @Nullable TrackedValues tracked;
        private int turn;

        Client(EventLoop loop, int connections) {
            tracked = peer.cacheBytes() > 0 ? new TrackedValues(peer.cacheBytes()) : null;
            PeerCertificate certificate = peer.certificate();
            SslContext tls = certificate == null ? null : certificate.forClient();
            sets = Stream.generate(() -> connectToAll(loop, tls))
                    .limit(connections)
                    .toList();
            shards = sets.getFirst();
        }

        private List<List<PeerConnection>> connectToAll(EventLoop loop, @Nullable SslContext tls) {
            List<PeerConnection> all = new ArrayList<>();
            for (int port : ports) {
                all.add(peer.connection(tracked));
                all.getLast().connect(loop, port, tls);
            }
            return Lists.partition(all, copiesOn(all.size()));
        }

        /** The copy that owes this client the least; idle ones take turns. */
        private PeerConnection copyOf(int shard) {
            List<PeerConnection> copies =
                    sets.get(ThreadLocalRandom.current().nextInt(sets.size())).get(shard);
            PeerConnection best = copies.get(turn % copies.size());
            for (int i = 1; i < copies.size(); i++) {
                PeerConnection other = copies.get((turn + i) % copies.size());
                best = other.unanswered() < best.unanswered() ? other : best;
            }
            readMessages.increment();
            return best;
        }

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            turn = (turn + 1) % copiesOn(ports.size());
            CompletableFuture<byte[][]> values = tracked == null ? fetch(keys) : tracked.read(keys, this::fetch);
            return values.thenApply(found -> new Answer(Arrays.asList(found), 1, 0));
        }

        private CompletableFuture<byte[][]> fetch(List<byte[]> keys) {
            return shards.size() == 1 ? copyOf(0).get(keys) : scatter(keys);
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
                                : copyOf(shard).get(parts.get(shard)));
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
