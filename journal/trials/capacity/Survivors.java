package dev.tarn.bench.clients;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.KeyPicker;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.Linux;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.runtime.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures what the servers that a fault will leave can answer. It keeps a few gets waiting at each, straight over connections of
 * its own. So the figure rests on no client's rules and on no shedding, and the crowd meets no fault before its test.
 */
final class Survivors implements AutoCloseable {
    /** To each server, with one get on each. That never lets it run dry, and is too short a line for a cutoff. */
    private static final int CONNECTIONS = 32;

    private static final Duration SETTLING = Duration.ofMillis(500);
    private static final Duration MEASURED = Duration.ofSeconds(3);
    private static final int BATCHES = 10_000;
    private static final int TIMEOUT_MS = 10_000;

    /**
     * The mean of one measurement.
     *
     * @param busy the share of their cores' time that the servers used
     * @param stolen the share that the host kept
     */
    public record Sustained(double perSecond, double microsPerGet, double busy, double stolen) {
        private static final double LEAST_BUSY = 0.95;

        /** Whether the servers stood idle at times, so that they could have answered more. */
        boolean doubtful() {
            return busy + stolen < LEAST_BUSY;
        }

        String text() {
            return String.format(
                    Locale.ROOT,
                    "the survivors sustained %,.0f/s at %.0f us a get, %.0f%% busy, stolen %.1f%%%s",
                    perSecond,
                    microsPerGet,
                    100 * busy,
                    100 * stolen,
                    doubtful() ? "; doubtful" : "");
        }
    }

    private final ClientRig rig;
    private final TarnClient client;
    private final List<NettyTransport> threads;
    private final List<Transport> connections;
    private final List<byte[][]> batches;
    private final LongAdder answered = new LongAdder();
    private volatile boolean running;

    Survivors(ClientRig rig) {
        this.rig = rig;
        client = rig.connect();
        threads = Stream.generate(() -> new NettyTransport(rig.cluster.config(), 1))
                .limit(rig.own.size())
                .toList();
        connections = IntStream.range(0, CONNECTIONS)
                .<Transport>mapToObj(i -> threads.get(i % threads.size()).sibling())
                .toList();
        Workload data = rig.workload();
        KeyPicker picker = new KeyPicker(
                data,
                new SplittableRandom(data.seed()),
                BATCHES * data.batchKeys().mean());
        batches = Stream.generate(() ->
                        Arrays.stream(picker.pickBatch()).mapToObj(Corpus::key).toArray(byte[][]::new))
                .limit(BATCHES)
                .toList();
    }

    /** Of all measured servers but the first. */
    Sustained measure() {
        List<LocalNode> servers = rig.servers.subList(1, rig.servers.size());
        List<Integer> cpus = servers.stream().map(rig::cpuOf).distinct().toList();
        long id = client.admin().state().getDatasetsOrThrow(ClientRig.DATASET).getId();
        long version = client.raw(ClientRig.DATASET).get(Corpus.key(0)).version();
        running = true;
        CompletableFuture<Void> ended = CompletableFuture.allOf(servers.stream()
                .flatMap(server -> connections.stream()
                        .map(connection ->
                                new Caller(connection, server.config().address(), id, version).start()))
                .toArray(CompletableFuture<?>[]::new));
        Uninterruptibles.sleepUninterruptibly(SETTLING);
        double stolenBefore = Linux.stolenSeconds(cpus);
        long cpuBefore = Cpu.nanosOf(servers);
        long startNanos = System.nanoTime();
        answered.reset();
        Uninterruptibles.sleepUninterruptibly(MEASURED);
        double gets = (double) answered.sum();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuSeconds = (Cpu.nanosOf(servers) - cpuBefore) / 1e9;
        double stolen = Linux.stolenSeconds(cpus) - stolenBefore;
        running = false;
        ended.join();
        double coreSeconds = seconds * cpus.size();
        return new Sustained(gets / seconds, 1e6 * cpuSeconds / gets, cpuSeconds / coreSeconds, stolen / coreSeconds);
    }

    /** Sends its next get as the last is answered. */
    private final class Caller {
        private final Transport connection;
        private final String address;
        private final long datasetId;
        private final long version;
        private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        Caller(Transport connection, String address, long datasetId, long version) {
            this.connection = connection;
            this.address = address;
            this.datasetId = datasetId;
            this.version = version;
        }

        CompletableFuture<Boolean> start() {
            send();
            return ended;
        }

        private void send() {
            byte[][] keys = batches.get(ThreadLocalRandom.current().nextInt(BATCHES));
            GetRequest get = new GetRequest(
                    datasetId,
                    version,
                    keys,
                    new long[keys.length],
                    0,
                    null,
                    true,
                    TIMEOUT_MS,
                    0,
                    false,
                    GetRequest.NONE_HELD,
                    Priority.CLOSED - 1,
                    false);
            var _ = connection
                    .get(address, get, TIMEOUT_MS)
                    .thenAccept(this::onReply)
                    .exceptionally(failure -> {
                        ended.completeExceptionally(failure);
                        return null;
                    });
        }

        private void onReply(GetReply reply) {
            if (Arrays.stream(reply.outcomes()).anyMatch(outcome -> outcome != GetReply.Outcome.FOUND)) {
                throw new TarnException(ErrorCode.UNAVAILABLE, address + " didn't answer every key");
            }
            reply.recycle();
            answered.increment();
            if (running) {
                send();
            } else {
                ended.complete(true);
            }
        }
    }

    @Override
    public void close() {
        threads.forEach(NettyTransport::close);
    }
}
