package dev.tarn.bench.clients;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import dev.tarn.bench.EchoServer;
import dev.tarn.bench.Workload;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Server;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.state.StateRelay;
import dev.tarn.security.Authority;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * A new client in a cluster of 3 x 1,500 servers and 7,500 partitions, with TLS. It has a real connection for each server, but
 * all lead to two stand-in processes, and its control state is dictated.
 */
final class LargeRegion {
    private static final int SERVERS = 1500;
    private static final String DATASET = DictatedClient.DATASET;

    private final StateRelay feed;
    private volatile boolean changesEnded;

    private LargeRegion(StateRelay feed) {
        this.feed = feed;
    }

    /** The stand-in. It prints its port, and ends with its input. */
    static void main(String[] args) throws IOException {
        RpcServer.Services services =
                new RpcServer.Services(_ -> new CompletableFuture<>(), EchoServer::serve, _ -> DATASET);
        try (RpcServer server = RpcServer.start(
                DictatedClient.config(Path.of(args[0])).asNode(DictatedClient.NODE), "127.0.0.1", 0, services)) {
            System.out.println(server.port());
            System.in.transferTo(OutputStream.nullOutputStream());
        }
    }

    static void run(Path dir, Consumer<String> out) throws IOException, GeneralSecurityException {
        ClusterConfig cluster = DictatedClient.config(dir);
        new Authority(cluster).init();
        Process standIn = startStandIn(dir);
        Process zone = startStandIn(dir);
        String address = "127.0.0.1:" + standIn.inputReader().readLine();
        String zoneAddress = "127.0.0.1:" + zone.inputReader().readLine();
        Set<String> inZone = IntStream.range(0, SERVERS / 3)
                .mapToObj(i -> "east-" + 3 * i + ":1")
                .collect(toSet());
        // The echo takes the version for the size of its values.
        ClusterState state = DictatedClient.state(Layout.REGIONS, new WideRegion(SERVERS, false), 100);
        try (DictatedClient dictated =
                new DictatedClient(cluster, state, 2, server -> inZone.contains(server) ? zoneAddress : address)) {
            LargeRegion region = new LargeRegion(dictated.feed);
            region.measure(dictated.client, dictated.control, out);
            region.lose(zone, dictated.client, out);
        } finally {
            standIn.destroy();
            zone.destroy();
        }
    }

    private static Process startStandIn(Path dir) throws IOException {
        return new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx2g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeRegion.class.getName(),
                        dir.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** The control state never tells of it. One read is under way at a time, so slow ones count by their time. */
    private void lose(Process zone, TarnClient client, Consumer<String> out) {
        changesEnded = true;
        ReadCost cost = new ReadCost(client.raw(DATASET), Workload.of(ClientRig.DATA));
        cost.blockingMicros(20, Duration.ofSeconds(2));
        Histogram before = cost.blockingMicros(20, Duration.ofSeconds(5));
        zone.destroyForcibly();
        Histogram after = cost.blockingMicros(20, Duration.ofSeconds(5));
        out.accept("  Reads of 20 keys in 5 s: %s when calm; %s once 500 servers are killed"
                .formatted(describeStalls(before), describeStalls(after)));
    }

    private static String describeStalls(Histogram micros) {
        long slowMicros = 0;
        for (HistogramIterationValue value : micros.recordedValues()) {
            slowMicros += value.getValueIteratedTo() > 5000
                    ? value.getValueIteratedTo() * value.getCountAtValueIteratedTo()
                    : 0;
        }
        return "%d ms in reads over 5 ms, the slowest %d".formatted(slowMicros / 1000, micros.getMaxValue() / 1000);
    }

    private void measure(TarnClient client, Loop control, Consumer<String> out) {
        ReadCost cost = new ReadCost(client.raw(DATASET), Workload.of(ClientRig.DATA));
        Stopwatch watch = Stopwatch.createStarted();
        TarnClient.await(client.prepare(DATASET));
        long preparedMs = watch.elapsed().toMillis();
        client.raw(DATASET).getAll(cost.nextKeys(100));
        out.accept("1,500 servers: prepared in %d ms, first read of 100 keys in %d"
                .formatted(preparedMs, watch.elapsed().toMillis() - preparedMs));

        cost.nanosPerKey(100, 1, Duration.ofSeconds(6));
        long perKey = cost.nanosPerKey(100, 1, Duration.ofSeconds(3));
        cost.blockingMicros(5, Duration.ofSeconds(2));
        Histogram calm = cost.blockingMicros(5, Duration.ofSeconds(4));
        control.repeat(250, this::changeOneServer);
        Histogram changing = cost.blockingMicros(5, Duration.ofSeconds(4));
        out.accept("  %d ns of CPU a key. Reads of 5 keys: %s when calm; %s in 16 changes of a server; %d abroad"
                .formatted(
                        perKey,
                        describe(calm),
                        describe(changing),
                        requireNonNull(client.metrics().get(DATASET)).remoteCalls()));
    }

    private static String describe(Histogram micros) {
        return "p99 %d us, %d of %d over 5 ms"
                .formatted(
                        micros.getValueAtPercentile(99),
                        micros.getTotalCount() - micros.getCountBetweenValues(0, 5000),
                        micros.getTotalCount());
    }

    /** The client gets a whole new state, which costs it more than a real change does. */
    private void changeOneServer() {
        if (changesEnded) {
            return;
        }
        Server server = Servers.named(feed.state(), "east-0");
        feed.reset(Servers.put(
                        feed.state().toBuilder(),
                        server.getName(),
                        server.toBuilder().setWarming(!server.getWarming()).build())
                .setNextOffset(feed.state().getNextOffset() + 1)
                .build());
    }
}
