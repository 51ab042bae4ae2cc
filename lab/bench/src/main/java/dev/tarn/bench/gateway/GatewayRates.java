package dev.tarn.bench.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.RecordCorpus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.peers.ValkeyProgram;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads as fast as many connections can, through a gateway's two ports and from Valkey. Every value is compared. */
public final class GatewayRates {
    private static final int DATASET_KB = 150_000;
    private static final int CONNECTIONS = 32;
    private static final int REQUESTS = 20_000;

    /**
     * What one port achieved.
     *
     * @param cpuMicros of the gateway, or of Valkey, for each request
     * @param serverCpuMicros of Tarn's server behind the gateway
     */
    public record Rate(String shape, String port, long requestsPerSecond, double cpuMicros, double serverCpuMicros) {}

    /** Each key's value as the Redis protocol and as HTTP give it. */
    private record Data(String name, List<byte[]> redis, List<byte[]> json) {}

    private record Request(byte[] bytes, List<byte[]> values) {}

    private final LocalCluster cluster;
    private final NodeConfig gateway;
    private final Duration each;

    public GatewayRates(LocalCluster cluster, Duration each) {
        this.cluster = cluster;
        this.each = each;
        gateway = cluster.config().nodes(Role.GATEWAY).getFirst();
    }

    /** Goes through all shapes twice. The first pass only warms up. */
    public List<Rate> run() throws IOException {
        int port;
        try (ServerSocket free = new ServerSocket(0)) {
            port = free.getLocalPort();
        }
        Process valkey = new ProcessBuilder(
                        "" + ValkeyProgram.find(), "--bind", gateway.host(), "--port", "" + port, "--save", "")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(valkey::destroy));
        Data bytes = fill(false, 1, port);
        Data large = fill(false, 15, port);
        Data records = fill(true, 1, port);
        List<Rate> rates = new ArrayList<>();
        for (int pass = 0; pass < 2; pass++) {
            rates.clear();
            for (Data data : List.of(bytes, records)) {
                rates.addAll(compare(data, 1, valkey, port));
                rates.addAll(compare(data, 100, valkey, port));
            }
            rates.addAll(compare(large, 10, valkey, port));
        }
        return rates;
    }

    private Data fill(boolean records, int kb, int valkeyPort) throws IOException {
        String name = (records ? "records-" : "bytes-") + kb + "KB";
        int keys = DATASET_KB / kb;
        RecordCorpus corpus = new RecordCorpus(kb * 1024, 128, 1);
        try (TarnTarget target = new TarnTarget(cluster.config(), gateway.region(), name, 0, List.of())) {
            if (records) {
                corpus.load(target, keys, false);
            } else {
                target.create(0);
                target.push(keys, number -> corpus.value(number, 1), false);
            }
        }
        List<byte[]> stored =
                IntStream.range(0, keys).mapToObj(key -> corpus.value(key, 1)).toList();
        List<byte[]> json = stored.stream()
                .map(value -> records
                        ? corpus.codec().values().reader().toJson(value)
                        : ('"' + Base64.getEncoder().encodeToString(value) + '"').getBytes(US_ASCII))
                .toList();
        Data data = new Data(name, records ? json : stored, json);
        try (Caller valkey = new Caller(gateway, valkeyPort)) {
            for (int key = 0; key < keys; key++) {
                valkey.set(name + ":" + text(key), data.redis.get(key));
            }
        }
        return data;
    }

    private List<Rate> compare(Data data, int keys, Process valkey, int valkeyPort) {
        SplittableRandom random = new SplittableRandom();
        List<Request> redis = new ArrayList<>();
        List<Request> http = new ArrayList<>();
        for (int i = 0; i < REQUESTS / Math.sqrt(keys); i++) {
            // By Zipf's law, without a key twice.
            List<Integer> chosen = random.doubles()
                    .mapToInt(share -> (int) Math.pow(data.redis.size(), share))
                    .distinct()
                    .limit(keys)
                    .boxed()
                    .toList();
            List<String> names = chosen.stream().map(GatewayRates::text).toList();
            redis.add(new Request(
                    Caller.redisRequest(GatewayBench.Call.GET, data.name, names),
                    chosen.stream().map(data.redis::get).toList()));
            http.add(new Request(
                    Caller.httpRequest(GatewayBench.Call.GET, data.name, names),
                    chosen.stream().map(data.json::get).toList()));
        }
        String shape = keys + " of " + data.name;
        return List.of(
                measure(shape, "Valkey", valkeyPort, redis, () -> Cpu.nanosOf(valkey.toHandle())),
                measure(shape, "Redis", gateway.redisPort(), redis, () -> cpuNanos(Role.GATEWAY)),
                measure(shape, "HTTP", gateway.port(), http, () -> cpuNanos(Role.GATEWAY)));
    }

    private Rate measure(String shape, String name, int port, List<Request> requests, LongSupplier cpuNanos) {
        long ownBefore = cpuNanos.getAsLong();
        long serverBefore = cpuNanos(Role.SERVER);
        long end = System.nanoTime() + each.toNanos();
        List<CompletableFuture<Long>> callers = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> call(port, requests, end), task -> new Thread(task).start()))
                .limit(CONNECTIONS)
                .toList();
        long done = callers.stream().mapToLong(TarnClient::await).sum();
        long serverNanos = name.equals("Valkey") ? 0 : cpuNanos(Role.SERVER) - serverBefore;
        return new Rate(
                shape,
                name,
                done * 1000 / each.toMillis(),
                micros(cpuNanos.getAsLong() - ownBefore, done),
                micros(serverNanos, done));
    }

    private long call(int port, List<Request> requests, long endNanos) {
        SplittableRandom random = new SplittableRandom();
        try (Caller caller = new Caller(gateway, port)) {
            long done = 0;
            for (; System.nanoTime() < endNanos; done++) {
                Request request = requests.get(random.nextInt(requests.size()));
                if (port == gateway.port()) {
                    caller.expectOverHttp(request.bytes, request.values);
                } else {
                    caller.expectOverRedis(request.bytes, request.values);
                }
            }
            return done;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long cpuNanos(Role role) {
        List<LocalNode> nodes = cluster.config().nodes(role, gateway.region()).stream()
                .map(node -> cluster.node(node.name()))
                .toList();
        return Cpu.nanosOf(nodes);
    }

    private static double micros(long nanos, long requests) {
        return Math.round(nanos / 100.0 / requests) / 10.0;
    }

    private static String text(int key) {
        return new String(Corpus.key(key), US_ASCII);
    }
}
