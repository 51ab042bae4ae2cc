package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            return answeredInMs.stream()
                    .sorted()
                    .skip(answeredInMs.size() * 99L / 100)
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void start(int servers, int clientCount, int batchKeys) {
        cluster = new FakeCluster(servers);
        cluster.nodes("central").forEach(node -> node.delayMs = 40);
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(servers / 3));
        clients = Stream.generate(() -> {
                    TarnClient client = cluster.connect();
                    cluster.await(client.prepare("d"));
                    return client.raw("d");
                })
                .limit(clientCount)
                .toList();
        nextKeys =
                () -> random.ints(batchKeys, 0, KEYS.size()).mapToObj(KEYS::get).toList();
    }

    private Period offer(double perSecond, double seconds) {
        List<Long> answered = new ArrayList<>();
        AtomicInteger failed = new AtomicInteger();
        cluster.nodes("").forEach(node -> node.gets = 0);
        long beginMs = cluster.loop.nowMs();
        for (double atMs = 0; atMs < 1000 * seconds; atMs += random.nextExponential() * 1000 / perSecond) {
            long startMs = beginMs + (long) atMs;
            cluster.loop.runFor(startMs - cluster.loop.nowMs());
            var unused = clients.get(random.nextInt(clients.size()))
                    .getAllAsync(nextKeys.get(), options)
                    .whenComplete((result, failure) -> {
                        if (failure == null) {
                            answered.add(cluster.loop.nowMs() - startMs);
                        } else {
                            failed.incrementAndGet();
                        }
                    });
        }
        return new Period(answered, failed, cluster.gets(""), cluster.gets("") - cluster.gets("east"));
    }

    /** Returns the gets that a read takes. A refusal costs a server half as much as an answer. */
    private double limitServersTo(int peak, int servers) {
        Period calm = offer(peak / 2.0, 0.5);
        double getsPerRead = (double) calm.gets() / calm.answeredInMs().size();
        cluster.nodes("").forEach(node -> {
            node.workMsPerGet = 1000.0 * servers / peak / getsPerRead;
            node.refusalCost = 0.5;
        });
        return getsPerRead;
    }

    @ParameterizedTest(name = "{0} servers, {1} clients, {2} keys, {4} times the peak, a timeout of {5} ms")
    @CsvSource({"6,100,8,3000,10,100", "6,1000,8,6000,3,100", "30,100,10,4000,3,100", "6,100,8,3000,3,2000"})
    void mostOfThePeakIsAnsweredAtHomeAndTheOverloadIsSoonForgotten(
            int servers, int clientCount, int batchKeys, int peak, int times, int timeoutMs) {
        start(servers, clientCount, batchKeys);
        options = options.withTimeout(Duration.ofMillis(timeoutMs));
        double getsPerRead = limitServersTo(peak, servers);
        Period onset = offer(times * peak, 2.5);
        Period lasting = offer(times * peak, 2);
        offer(0.4 * peak, 2);
        Period after = offer(0.4 * peak, 1);

        assertThat(lasting.answeredInMs().size() / 2.0)
                .as("reads answered a second")
                .isGreaterThan(0.85 * peak);
        assertThat(onset.gets() / getsPerRead).isLessThan(1.2 * times * peak * 2.5);
        assertThat(lasting.gets() / getsPerRead).as("reads that were sent").isLessThan(1.2 * peak * 2);
        assertThat(onset.getsAbroad() + lasting.getsAbroad()).isZero();
        assertThat(after.failed()).hasValue(0);
        assertThat(after.p99()).isLessThan(10);
    }

    @ParameterizedTest(name = "{0} clients, a timeout of {2} ms")
    @CsvSource({"100,4000,100", "1000,8000,100", "1000,4000,10000"})
    void aSuddenTenfoldOverloadIsUnderControlInHalfASecondAndStaysAtHome(int clientCount, int peak, int timeoutMs) {
        start(6, clientCount, 8);
        options = options.withTimeout(Duration.ofMillis(timeoutMs));
        limitServersTo(peak, 6);
        cluster.nodes("").forEach(node -> node.queuesProbes = true);

        Period onset = offer(10 * peak, 0.5);
        Period next = offer(10 * peak, 0.5);
        Period later = offer(10 * peak, 1.5);

        assertThat(onset.getsAbroad() + next.getsAbroad() + later.getsAbroad())
                .as("calls abroad")
                .isZero();
        assertThat(next.answeredInMs().size() / 0.5)
                .as("reads answered a second")
                .isGreaterThan(0.6 * peak);
    }

    @ParameterizedTest(name = "{0} clients, {1} times the peak, a timeout of {2} ms, and then {3} of the peak")
    @CsvSource({"1000,10,100,0.8", "8,3,10000,0.1"})
    void noReadFailsFromTwoSecondsAfterAnOverload(int clientCount, int times, int timeoutMs, double share) {
        start(6, clientCount, 8);
        options = options.withTimeout(Duration.ofMillis(timeoutMs));
        limitServersTo(4000, 6);
        cluster.nodes("").forEach(node -> node.queuesProbes = true);

        offer(times * 4000, 4);
        offer(share * 4000, 2);
        Period after = offer(share * 4000, 4);
        cluster.loop.runFor(timeoutMs);

        assertThat(after.failed()).hasValue(0);
    }

    /** The overload is as old as the clients, so it is no surge, and its reads wait until after its end. */
    @ParameterizedTest(name = "{0} clients, for {1} s")
    @CsvSource({"8,3", "8,4.5", "40,3"})
    void thePileThatAnOverloadLeavesFailsNoLaterRead(int clientCount, double seconds) {
        start(6, clientCount, 8);
        options = ReadOptions.DEFAULT;
        cluster.nodes("").forEach(node -> node.workMsPerGet = 6);

        offer(1500, seconds);
        offer(100, 1);
        Period after = offer(100, 8);
        cluster.loop.runFor(10_000);

        assertThat(after.failed()).hasValue(0);
    }

    /** The servers can answer about 1,000 reads a second, so what has piled up could keep them overloaded for long. */
    @ParameterizedTest(name = "{0} clients, for {1} s")
    @CsvSource({"4,1", "40,1", "40,2", "40,3"})
    void aPileGivesWayToTheReadsThatComeAfterItsOverload(int clientCount, double seconds) {
        start(6, clientCount, 24);
        options = ReadOptions.DEFAULT;
        cluster.nodes("").forEach(node -> node.workMsPerGet = 3);

        offer(3000, seconds);
        offer(800, 2);
        Period after = offer(800, 8);
        cluster.loop.runFor(10_000);

        assertThat(after.failed()).hasValue(0);
    }

    @Test
    void halfOfThePeakIsAnsweredEvenAsATenfoldOverloadBegins() {
        start(6, 300, 8);
        limitServersTo(4000, 6);
        cluster.nodes("").forEach(node -> node.queuesProbes = true);
        Period onset = offer(40_000, 0.5);
        offer(40_000, 0.1);
        assertThat(onset.answeredInMs().size() / 0.5)
                .as("reads answered a second")
                .isGreaterThan(2000);
    }

    /** Each of three servers can answer 8,700 reads a second, but for a cold one. */
    private void startThreeWithOneCold() {
        start(3, 100, 1);
        cluster.nodes("").forEach(node -> {
            node.workMsPerGet = 1000.0 / 8700;
            node.refusalCost = 0.2;
            node.queuesProbes = true;
        });
        cluster.node("east-2").workMsPerGet *= 10;
        setWarming("east-2", true);
        offer(12_600, 1);
    }

    private void setWarming(String name, boolean warming) {
        cluster.change(state -> Servers.put(
                state,
                name,
                Servers.named(state.build(), name).toBuilder()
                        .setWarming(warming)
                        .build()));
    }

    /** The two others are asked for a little more than they can answer. */
    @ParameterizedTest(name = "it is {0} times as slow")
    @ValueSource(ints = {1, 3, 5})
    void aServerThatIsBeingEasedInRelievesNeighboursThatHaveQueues(int times) {
        startThreeWithOneCold();
        cluster.node("east-2").workMsPerGet = times * 1000.0 / 8700;
        setWarming("east-2", false);
        Period period = offer(18_500, 2);
        assertThat(period.failed()).hasValue(0);
        assertThat(period.p99()).isLessThan(30);
    }

    @Test
    void theFirstOfThreeColdServersToEndItsWarmUpDoesntGetAllReads() {
        start(3, 100, 1);
        cluster.nodes("east").forEach(node -> {
            node.workMsPerGet = 0.25;
            setWarming(node.name, true);
        });
        offer(7000, 2);
        setWarming("east-0", false);
        Period period = offer(7000, 2);
        assertThat(period.failed()).hasValue(0);
        assertThat(period.p99()).isLessThan(5);
    }

    @ParameterizedTest(name = "{0} times as slow for {1} ms")
    @CsvSource({"10,70", "3,150"})
    void aBriefSlowdownOfTheTwoServersThatAreLeftIsNotTakenForAnOverload(int times, long forMs) {
        startThreeWithOneCold();
        cluster.nodes("").forEach(node -> node.slowDown(times, forMs, cluster.loop.nowMs()));
        assertThat(offer(12_600, 1.5).failed()).hasValueLessThan(600);
    }

    @Test
    void aQueueThatDrainsByItselfFailsNoRead() {
        startThreeWithOneCold();

        cluster.nodes("").forEach(node -> node.slowDown(10, 50, cluster.loop.nowMs()));

        assertThat(offer(12_600, 1.5).failed())
                .as("the reads that a hiccup failed")
                .hasValue(0);
    }

    @Test
    void afterAHiccupClientsDontAllCrowdOnTheOneOtherServer() {
        startThreeWithOneCold();
        cluster.loop.repeat(1000, () -> cluster.node("east-0").stall(8, cluster.loop.nowMs()));
        assertThat(offer(12_600, 7.9).p99()).isLessThan(5);
    }

    @Test
    void aBacklogThatSetsNoCutoffIsSharedWithTheOtherServer() {
        startThreeWithOneCold();
        cluster.node("east-0").workMsPerGet *= 2;
        cluster.node("east-0").stall(30, cluster.loop.nowMs());
        Period period = offer(11_000, 1);
        assertThat(period.failed()).hasValue(0);
        assertThat(period.answeredInMs().stream().filter(ms -> ms > 10).count())
                .as("the reads that took over 10 ms")
                .isLessThan(1000);
    }

    @Test
    void hedgesDontMultiplyTheHiccupOfAServerWhoseNeighbourIsNearlyFull() {
        startThreeWithOneCold();
        offer(15_400, 1);
        cluster.loop.repeat(1000, () -> cluster.node("east-0").stall(8, cluster.loop.nowMs()));
        Period period = offer(15_400, 3.9);
        assertThat(period.gets() - period.answeredInMs().size())
                .as("the calls beyond one a read")
                .isLessThan(150);
    }

    @Test
    void callsLeaveASilentServerThoughItsNeighboursHaveQueues() {
        start(3, 50, 1);
        cluster.nodes("").forEach(node -> {
            node.workMsPerGet = 1000.0 / 8700;
            node.queuesProbes = true;
        });
        offer(14_000, 1);
        cluster.node("east-0").silent = true;
        cluster.nodes("east").forEach(node -> node.stall(30, cluster.loop.nowMs()));
        Period period = offer(14_000, 1);
        cluster.loop.runFor(100);
        assertThat(period.failed()).hasValue(0);
        assertThat(period.getsAbroad()).isZero();
    }

    @Test
    void aDeadZoneIsProbedAFewServersAtATimeAndSoonUsedAgain() {
        start(300, 1, 100);
        List<FakeNode> zone = IntStream.range(0, 100)
                .mapToObj(i -> cluster.node("east-" + 3 * i))
                .toList();
        offer(100, 1);
        zone.forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        int probesBefore = zone.stream().mapToInt(node -> node.probes).sum();
        assertThat(offer(100, 1).failed()).hasValue(0);
        assertThat(zone.stream().mapToInt(node -> node.probes).sum() - probesBefore)
                .isLessThan(110);

        zone.forEach(node -> node.failure = null);
        offer(100, States.EASING_IN_MS / 1000.0);
        offer(100, 1);
        assertThat(zone).extracting(node -> node.gets).doesNotContain(0);
    }

    @Test
    void readsWithShortTimeoutsLeaveASilentSliceInTime() {
        start(30, 10, 1);
        options = options.withTimeout(Duration.ofMillis(250));
        offer(2000, 2);
        List.of("east-3", "east-4", "east-5").forEach(name -> cluster.node(name).silent = true);
        Period outage = offer(2000, 2);
        assertThat(outage.failed()).hasValue(0);
        assertThat(outage.getsAbroad() / 4000.0).isBetween(0.08, 0.12);
    }

    @ParameterizedTest(
            name = "{0} servers, {1} clients, {2} keys, {3} reads a second, a timeout of {4} ms, queues: {5}")
    @CsvSource({
        "3,1,1,2,700,false",
        "3,1,8,5000,700,false",
        "6,100,8,2000,300,false",
        "6,100,8,2000,1000,false",
        "6,10,8,2000,700,true",
        "6,10,8,2000,2500,true",
        "300,10,20,100,700,false"
    })
    void readsWithShortTimeoutsLeaveASilentRegionInTime(
            int servers, int clientCount, int batchKeys, int perSecond, int timeoutMs, boolean queues) {
        start(servers, clientCount, batchKeys);
        options = options.withTimeout(Duration.ofMillis(timeoutMs));
        offer(perSecond, 3);
        cluster.nodes("east").forEach(node -> node.stall(queues ? 15 : 0, cluster.loop.nowMs()));
        offer(perSecond, 1);

        cluster.nodes("east").forEach(node -> node.silent = true);
        Period outage = offer(perSecond, 6);
        cluster.nodes("east").forEach(node -> node.silent = false);
        Period healing = offer(perSecond, 8);
        Period after = offer(perSecond, 1);

        assertThat(outage.failed()).hasValue(0);
        assertThat(healing.failed()).hasValue(0);
        assertThat(after.getsAbroad()).isZero();
    }

    @ParameterizedTest(name = "{0} clients, a timeout of {1} ms")
    @CsvSource({"100,300", "1000,700"})
    void anOverloadThatLooksLikeSilenceStaysAtHome(int clientCount, int timeoutMs) {
        start(6, clientCount, 8);
        options = options.withTimeout(Duration.ofMillis(timeoutMs));
        limitServersTo(4000, 6);
        cluster.nodes("").forEach(node -> node.queuesProbes = true);

        assertThat(offer(40_000, 1.5).getsAbroad()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyADeadSlicesKeysLeaveAndGoToTheNearestRegion(boolean silently) {
        start(30, 100, 1);

        options = ReadOptions.DEFAULT;
        offer(2000, 2);
        for (String name : List.of("east-3", "east-4", "east-5")) {
            cluster.node(name).silent = silently;
            cluster.node(name).failure = ErrorCode.UNAVAILABLE;
        }
        Period outage = offer(2000, 8);
        assertThat(outage.failed()).hasValue(0);
        assertThat(outage.getsAbroad() / 16_000.0).isBetween(0.08, 0.12);
        assertThat(cluster.gets("central")).isZero();
        assertThat(outage.gets() / 16_000.0).isLessThan(1.2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsThatNoReplicaCanServeAddFewCalls(boolean down) {
        start(6, 4, 8);
        options = options.withTimeout(Duration.ofSeconds(1));
        offer(1000, 1);
        cluster.nodes("").forEach(node -> {
            node.serving = false;
            node.failure = down ? ErrorCode.UNAVAILABLE : null;
        });
        assertThat(offer(1000, 5).gets() / 10_000.0)
                .as("calls for each of a healthy read's")
                .isLessThan(1.2);

        cluster.nodes("").forEach(node -> {
            node.serving = true;
            node.failure = null;
        });
        offer(1000, 1.5);
        Period after = offer(1000, 1);
        assertThat(after.failed()).hasValue(0);
        assertThat(after.getsAbroad()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 100})
    void aKeyThatIsInMostReadsGivesNoServerOfThreeHundredTwiceTheMeanLoad(int batchKeys) {
        start(300, 10, batchKeys - 1);
        Supplier<List<byte[]>> others = nextKeys;
        nextKeys = () -> Stream.concat(others.get().stream(), Stream.of(KEYS.get(random.nextInt(10) == 0 ? 1 : 0)))
                .toList();
        offer(500, 1);
        Period period = offer(500, 100.0 / batchKeys + 1);
        assertThat(cluster.nodes("east").stream()
                        .mapToDouble(node -> node.gets)
                        .max()
                        .orElseThrow())
                .isLessThan(2.0 * period.gets() / 300);
    }
}
