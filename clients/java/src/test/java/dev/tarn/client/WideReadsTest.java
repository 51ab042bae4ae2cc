package dev.tarn.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Placement;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client reads 100 keys at a time from 150 servers, each with 16 neighbours. All times are simulated. */
class WideReadsTest {
    private static final int SERVERS = 150;
    private static final int ZONE = SERVERS / 3;
    private static final int WAYS = 8;
    private static final List<byte[]> KEYS = FakeCluster.keys(100_000);

    private final FakeCluster cluster = new FakeCluster(SERVERS);
    private final Random random = new Random(1);
    private final List<FakeNode> servers =
            IntStream.range(0, SERVERS).mapToObj(i -> cluster.node("east-" + i)).toList();
    private final List<Long> answeredInMs = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();
    private final TarnClient client;
    private ReadOptions options = ReadOptions.DEFAULT;

    WideReadsTest() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(WAYS * ZONE));
        RegionPlacement.Builder scattered = RegionPlacement.newBuilder();
        for (int way = 0; way < WAYS; way++) {
            List<List<String>> zones =
                    IntStream.range(0, 3).mapToObj(this::shuffledZone).toList();
            IntStream.range(0, ZONE)
                    .forEach(place -> scattered.addPartitions(Placement.newBuilder()
                            .addAllReplicas(
                                    zones.stream().map(zone -> zone.get(place)).toList())));
        }
        cluster.changeDataset("d", dataset -> dataset.putPlacements("east", scattered.build()));
        client = cluster.connect();
        cluster.await(client.prepare("d"));
    }

    private List<String> shuffledZone(int zone) {
        List<String> names = new ArrayList<>(servers.subList(zone * ZONE, (zone + 1) * ZONE).stream()
                .map(node -> node.name)
                .toList());
        Collections.shuffle(names, random);
        return names;
    }

    /** Returns the calls that a read took. */
    private double offer(int reads, long gapMs) {
        answeredInMs.clear();
        servers.forEach(node -> node.gets = 0);
        for (int i = 0; i < reads; i++) {
            long startMs = cluster.loop.nowMs();
            var unused = client.raw("d")
                    .getViewsAsync(
                            random.ints(100, 0, KEYS.size()).mapToObj(KEYS::get).toList(), options)
                    .handle((views, failure) ->
                            failure == null ? answeredInMs.add(cluster.loop.nowMs() - startMs) : failures.add(failure));
            cluster.loop.runFor(gapMs);
        }
        return (double) cluster.gets("east") / reads;
    }

    private IntSummaryStatistics getsOf(List<FakeNode> some) {
        return some.stream().mapToInt(node -> node.gets).summaryStatistics();
    }

    @Test
    void aReadTakesFewerCallsThanInSlicesAndADeadServersNeighboursShareItsLoad() {
        assertThat(offer(1000, 5)).as("slices take 43").isLessThan(39);
        IntSummaryStatistics well = getsOf(servers);
        assertThat((double) well.getMax()).isLessThan(1.25 * well.getAverage());

        servers.get(0).failure = ErrorCode.UNAVAILABLE;
        offer(1000, 5);
        assertThat((double) getsOf(servers).getMax()).isLessThan(1.35 * well.getAverage());
        assertThat(failures).isEmpty();
    }

    @Test
    void theLastCallOfManyIsHedgedSoonerThanALoneOne() {
        servers.forEach(node -> node.delayMs = 9);
        double calm = offer(200, 50);
        cluster.loop.repeat(100, () -> servers.get(random.nextInt(SERVERS)).stall(80, cluster.loop.nowMs()));
        double stalled = offer(500, 50);
        Collections.sort(answeredInMs);
        assertThat(answeredInMs.get(450)).as("a tenth or more meet a stall").isGreaterThan(10);
        assertThat(answeredInMs.get(495)).as("where a call takes 10 ms").isLessThan(26);
        assertThat(stalled).isLessThan(calm + 1);
    }

    /** As when a machine with many servers, or a zone's network, stops. A read then needs more hedges than it earns. */
    @ParameterizedTest
    @ValueSource(ints = {SERVERS / 10, ZONE})
    void aQuietClientDoesNotWaitUntilManySilentServersCountAsDead(int silent) {
        double calm = offer(20, 1000);
        servers.subList(0, silent).forEach(node -> node.silent = true);
        double meanwhile = offer(20, 1000);
        assertThat(answeredInMs).hasSize(20).allMatch(ms -> ms < 60);
        assertThat(meanwhile).isLessThan(1.5 * calm);
    }

    /** A read then awaits little, though it lasts long. */
    @Test
    void aFewVerySlowCallsInEachReadDontCloseTheClientsWindow() {
        byte[] value = new byte[15_000];
        servers.forEach(node -> node.values = (key, version) -> value);
        options = options.withTimeout(Duration.ofSeconds(2));
        offer(50, 20);
        servers.subList(0, ZONE).forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        cluster.loop.repeat(10, () -> servers.forEach(node -> node.delayMs = random.nextInt(6) == 0 ? 900 : 50));
        offer(400, 20);
        cluster.loop.runFor(2000);
        assertThat(failures.stream().collect(groupingBy(Throwable::getMessage, counting())))
                .isEmpty();
    }

    @Test
    void serversThatHaveFailedGetFirstCallsOnlyWithinTheBudget() {
        double calm = offer(100, 10);
        cluster.nodes("").forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        options = options.withTimeout(Duration.ofMillis(100));
        offer(100, 10);
        assertThat(offer(300, 10)).isLessThan(0.15 * calm);
    }
}
