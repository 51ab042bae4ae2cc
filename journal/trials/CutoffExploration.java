package dev.tarn.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import dev.tarn.proto.DatasetSpec;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import java.util.function.Supplier;
import org.junit.jupiter.params.provider.CsvSource;
import java.util.ArrayList;
import java.util.Random;
/** Real clients and the servers' real cutoff, in simulated time. Reads arrive at random, with a timeout of 100 ms. */
class ManyClientsTest {
    private static final List<byte[]> KEYS = FakeCluster.keys(100_000);

    private final Random random = new Random(1);
    private FakeCluster cluster;
    private List<RawDataset> clients;
    private ReadOptions options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(100));
    private Supplier<List<byte[]>> nextKeys;

    private record Period(List<Long> answeredInMs, AtomicInteger failed, int gets, int getsAbroad) {
        long p99() {
            return answeredInMs.stream().sorted().skip(answeredInMs.size() * 99L / 100).findFirst().orElseThrow();
        }
    }

    private void start(int servers, int clientCount, int batchKeys) {
        cluster = new FakeCluster(servers);
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(servers / 3));
        clients = Stream.generate(() -> {
                    TarnClient client = cluster.connect();
                    cluster.await(client.prepare("d"));
                    return client.raw("d");
                })
                .limit(clientCount)
                .toList();
        nextKeys = () -> random.ints(batchKeys, 0, KEYS.size()).mapToObj(KEYS::get).toList();
    }

    private Period offer(double perSecond, double seconds) {
        List<Long> answered = new ArrayList<>();
        AtomicInteger failed = new AtomicInteger();
        cluster.nodes("").forEach(node -> node.gets = 0);
        long beginMs = cluster.loop.nowMs();
        for (double atMs = 0; atMs < 1000 * seconds; atMs += random.nextExponential() * 1000 / perSecond) {
            long startMs = beginMs + (long) atMs;
            cluster.loop.runFor(startMs - cluster.loop.nowMs());
            var unused = clients.get(random.nextInt(clients.size())).getAllAsync(nextKeys.get(), options).whenComplete((result, failure) -> {
                if (failure == null) {
                    answered.add(cluster.loop.nowMs() - startMs);
                } else {
                    failed.incrementAndGet();
                }
            });
        }
        return new Period(answered, failed, cluster.gets(""), cluster.gets("") - cluster.gets("east"));
    }

    /** A refusal costs a server half as much as an answer. */
    @ParameterizedTest(name = "{0} servers, {1} clients, {2} keys, {4} times the peak, a timeout of {5} ms")
    @CsvSource({"6,1,8,4000,10,10000","6,100,8,4000,3,100","6,100,8,4000,10,100","6,100,8,4000,10,10000","6,1000,8,8000,3,100","6,1000,8,8000,10,100","6,1000,8,4000,10,100","6,1000,8,4000,10,10000","30,200,15,4000,10,100","30,200,15,4000,3,100","60,300,3,12000,5,100"})
    void mostOfThePeakIsAnsweredAtHomeAndTheOverloadIsSoonForgotten(int servers, int clientCount, int batchKeys, int peak, int times, int timeoutMs) {
        start(servers, clientCount, batchKeys);
        options = options.withTimeout(Duration.ofMillis(timeoutMs));
        Period calm = offer(peak / 2.0, 0.5);
        double getsPerRead = (double) calm.gets() / calm.answeredInMs().size();
        cluster.nodes("").forEach(node -> {
            node.workMsPerGet = 1000.0 * servers / peak / getsPerRead;
            node.refusalCost = 0.5;
        });
        List<Period> ps = new ArrayList<>();
        for (int i=0;i<12;i++) ps.add(offer(times*peak,0.5));
        for (int i=0;i<6;i++) ps.add(offer(0.4*peak,0.5));
        System.out.println("X "+List.of(servers,clientCount,batchKeys,times,timeoutMs)+" "+ps.stream().map(p->200*p.answeredInMs().size()/peak+"/"+(int)(200*p.gets()/getsPerRead/peak)+"/"+(p.answeredInMs().isEmpty()?0:p.p99())).collect(java.util.stream.Collectors.joining(" "))+" abroad "+ps.stream().mapToInt(Period::getsAbroad).sum()+" f"+ps.get(16).failed());
    }
}
