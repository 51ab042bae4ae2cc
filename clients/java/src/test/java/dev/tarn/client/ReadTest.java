package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.session.SessionToken;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. */
class ReadTest {
    private static final List<byte[]> KEYS = keys(50);

    private final FakeCluster cluster = new FakeCluster();
    private final VirtualLoop loop = cluster.loop;
    private final TarnClient client = cluster.connect();
    private final Session session = new Session();

    private CompletableFuture<ReadResult<byte[]>> start() {
        return client.raw("d").getAllAsync(KEYS, ReadOptions.in(session));
    }

    /** Checks that each value is its key's, at the result's version. */
    private ReadResult<byte[]> read() {
        ReadResult<byte[]> result = cluster.await(start());
        assertThat(result.values().stream().map(value -> new String(value, UTF_8)))
                .containsExactlyElementsOf(IntStream.range(0, KEYS.size())
                        .mapToObj(i -> "k" + i + "@" + result.version())
                        .toList());
        return result;
    }

    /** Sorted. */
    private List<Long> latencies(int reads) {
        List<Long> latencies = new ArrayList<>();
        for (int i = 0; i < reads; i++) {
            long startMs = loop.nowMs();
            read();
            latencies.add(loop.nowMs() - startMs);
        }
        return latencies.stream().sorted().toList();
    }

    private void set(String nodes, Consumer<FakeNode> change) {
        cluster.nodes(nodes).forEach(change);
    }

    @Test
    void coversABatchWithFewLocalServersThatTakeTurns() {
        latencies(400);
        assertThat(cluster.gets("east")).isEqualTo(cluster.gets("")).isEqualTo(800);
        for (int i = 0; i < 4; i++) {
            assertThat(cluster.gets("east-" + i)).isBetween(100, 300);
        }
    }

    @Test
    void aDamagedEntryIsReadElsewhereAndItsServerLearnsOfIt() {
        set("east-1", node -> node.damaged = true);
        latencies(20);
        assertThat(cluster.nodes("east-1")).singleElement().matches(node -> !node.serving);
        assertThat(cluster.gets("east")).isEqualTo(cluster.gets(""));
    }

    @Test
    void tellsAbsentFromEmpty() {
        set("", node -> node.values = (key, version) -> key.equals("k0") ? null : new byte[0]);
        assertThat(cluster.await(start()).values().subList(0, 2)).containsExactly(null, new byte[0]);
        assertThat(cluster.await(client.raw("d").getAllAsync(List.of(), ReadOptions.DEFAULT))
                        .values())
                .isEmpty();
    }

    @Test
    void lagIsTheWorstPartsPlusTheTimeInFlight() {
        set("east", node -> {
            node.lagMs = 700;
            node.delayMs = 3;
        });
        assertThat(read().lagMs()).isBetween(704L, 706L);
    }

    @Test
    void aPausedLimpingOrDeadServerCostsFewReadsAndIsTakenBack() {
        List<Consumer<FakeNode>> faults = List.of(
                node -> node.silent = true,
                node -> node.delayMs = 30,
                node -> node.failure = ErrorCode.UNAVAILABLE,
                node -> node.serving = false);
        FakeNode victim = cluster.node("east-1");
        for (Consumer<FakeNode> fault : faults) {
            fault.accept(victim);
            List<Long> latencies = latencies(2000);
            assertThat(latencies.get(1995)).isEqualTo(1);
            assertThat(latencies.get(1999)).isLessThan(10);
            victim.silent = false;
            victim.delayMs = 0;
            victim.failure = null;
            victim.serving = true;
            // Until the calls that it dropped time out, they count as its load.
            loop.runFor(ReadOptions.DEFAULT.timeout().toMillis());
            victim.gets = 0;
            latencies(100);
            assertThat(victim.gets).isPositive();
        }
        assertThat(cluster.gets("east")).isEqualTo(cluster.gets(""));
    }

    @Test
    void hedgesStayWithinTheBudgetAndFailoverOutlivesIt() {
        set("", node -> node.delayMs = 40);
        List<CompletableFuture<?>> reads = IntStream.range(0, 1000)
                .<CompletableFuture<?>>mapToObj(i -> start())
                .toList();
        reads.forEach(cluster::await);
        assertThat(cluster.gets("")).isBetween(2001, 2000 + 2 * 300);

        set("east", node -> node.silent = true);
        reads = IntStream.range(0, 1000)
                .<CompletableFuture<?>>mapToObj(i -> start())
                .toList();
        reads.forEach(cluster::await);
    }

    @Test
    void readsWithARegionDownAndOneServerInEachOther() {
        set("east", node -> node.failure = ErrorCode.UNAVAILABLE);
        set("central-0", node -> node.silent = true);
        set("west-2", node -> node.failure = ErrorCode.UNAVAILABLE);
        assertThat(latencies(100).get(95)).isEqualTo(FakeCluster.REMOTE_MS);
    }

    @Test
    void followsDrainsAndStillReadsADrainedRegionWhenCutOff() {
        cluster.await(client.admin().setServerDrained("east-0", true));
        latencies(50);
        set("east", node -> node.delayMs = 40);
        read();
        set("east", node -> node.delayMs = 0);
        assertThat(cluster.gets("east-0")).as("hedges included").isZero();

        cluster.await(client.admin().setRegionDrained("east", true));
        int local = cluster.gets("east");
        latencies(50);
        assertThat(cluster.gets("east")).isEqualTo(local);

        set("central", node -> node.silent = true);
        set("west", node -> node.silent = true);
        assertThat(latencies(50).get(49)).isLessThan(1000);
        loop.runFor(2000);
        assertThat(latencies(50).get(45)).isEqualTo(1);
    }

    @Test
    void aWarmingServerIsReadOnlyWhenNoOtherAtHomeCanAnswer() {
        setWarming("east-0", true);
        latencies(50);
        assertThat(cluster.gets("east-0")).isZero();

        setWarming("east", true);
        latencies(50);
        assertThat(cluster.gets("east")).isEqualTo(cluster.gets(""));

        ReadOptions hasty = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(FakeCluster.REMOTE_MS / 2));
        cluster.await(client.raw("d").getAllAsync(KEYS, hasty));

        setWarming("east", false);
        assertThat(latencies(50).get(49)).isEqualTo(1);
    }

    @Test
    void aServerThatHasWarmedUpGetsItsShareByDegrees() {
        int full = getsOfFirstServer(2000);
        setWarming("east-0", true);
        assertThat(getsOfFirstServer(2000)).isBetween(1, full / 50);

        setWarming("east-0", false);
        assertThat(getsOfFirstServer(100)).isLessThan(5);
        loop.runFor(States.EASING_IN_MS);
        assertThat(getsOfFirstServer(2000)).isGreaterThan(full * 9 / 10);
    }

    private int getsOfFirstServer(int reads) {
        cluster.node("east-0").gets = 0;
        latencies(reads);
        return cluster.gets("east-0");
    }

    private void setWarming(String servers, boolean warming) {
        cluster.change(state -> List.copyOf(Servers.of(state).values()).stream()
                .filter(server -> server.getName().contains(servers))
                .forEach(server -> Servers.put(
                        state,
                        server.getName(),
                        server.toBuilder().setWarming(warming).build())));
        loop.runFor(1000);
    }

    @Test
    void aServerThatReturnsToServiceGetsReadsAtOnceHoweverLongItWasDown() {
        FakeNode server = cluster.node("east-0");
        server.failure = ErrorCode.UNAVAILABLE;
        latencies(50);
        cluster.await(client.admin().setServerDrained(server.name, true));
        loop.runFor(10_000);
        server.failure = null;
        server.gets = 0;
        cluster.await(client.admin().setServerDrained(server.name, false));
        latencies(20);
        assertThat(server.gets).isPositive();
    }

    @Test
    void aPartitionThatLagsBrieflyOnAllItsReplicasMovesNoLoad() {
        int usual = getsOfFirstServer(2000);
        List.of("east-1", "east-2", "east-3").forEach(name -> cluster.node(name).lagMs = 6_000);
        assertThat(getsOfFirstServer(2000)).isLessThan(usual * 11 / 10);
    }

    @Test
    void prefersReplicasThatDontLag() {
        cluster.node("east-2").lagMs = 60_000;
        latencies(500);
        assertThat(cluster.gets("east-2")).isEqualTo(1);
    }

    @Test
    void takesAStaleAnswerOnlyWhenItsRegionHasNoBetter() {
        cluster.node("east-2").lagMs = 60_000;
        for (int i = 0; i < 50; i++) {
            assertThat(read().lagMs()).isLessThan(5_000);
            loop.runFor(500);
        }
        set("east", node -> node.lagMs = 60_000);
        assertThat(read().lagMs()).isGreaterThanOrEqualTo(60_000);
    }

    @Test
    void laggingReplicasAreLeftOnlyForARegionThatKeepsUp() {
        set("east", node -> node.lagMs = 60_000);
        latencies(20);
        reportLagging("central", "west", "east");
        latencies(20);
        assertThat(cluster.gets("east")).as("as when the log is down").isEqualTo(cluster.gets(""));

        reportLagging("central", "east");
        for (int i = 0; i < 50; i++) {
            assertThat(read().lagMs()).isLessThan(5_000);
        }
        assertThat(cluster.gets("central")).isZero();

        set("east", node -> node.lagMs = 100);
        loop.runFor(1000);
        assertThat(latencies(20).get(19)).as("before the controller says so").isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east-0", "east-1", "east-2"})
    void theFreshestOfTheStaleAnswersIsTaken(String freshest) {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(1));
        for (int i = 0; i < 30; i++) {
            set("", node -> node.lagMs = 16_000);
            cluster.node(freshest).lagMs = i % 2 == 0 ? 6_000 : 12_000;
            loop.runFor(1100);
            assertThat(read().lagMs()).isLessThan(cluster.node(freshest).lagMs + 100);
        }
    }

    @Test
    void aReplicaThatHasLaggedBearablyIsStillAskedBeforeFreshIsBroken() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(1));
        set("", node -> node.lagMs = 16_000);
        cluster.node("east-1").lagMs = 6_000;
        for (int i = 0; i < 50; i++) {
            assertThat(read().lagMs()).isLessThan(10_000);
        }
    }

    /** Some partition lags in each of the regions that are reported. */
    @ParameterizedTest(name = "reported: {0}; abroad the lag is {1} ms")
    @CsvSource({"central west east,100", "central west,100", "central west east,6000", "east,6000"})
    void aDrainedHomeThatLagsIsLeftForAnyReplicaThatKeepsFresh(String reported, long lagAbroadMs) {
        cluster.await(client.admin().setRegionDrained("east", true));
        set("", node -> node.lagMs = lagAbroadMs);
        set("east", node -> node.lagMs = 16_000);
        reportLagging(reported.split(" ", -1));
        for (int i = 0; i < 50; i++) {
            assertThat(read().lagMs()).isLessThan(10_000);
        }
    }

    @Test
    void aDrainedServerIsAskedBeforeFreshIsBroken() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(1));
        cluster.change(state -> Servers.put(
                state,
                "east-1",
                Servers.named(state.build(), "east-1").toBuilder()
                        .setDrained(true)
                        .build()));
        set("", node -> node.lagMs = 16_000);
        cluster.node("east-1").lagMs = 100;
        reportLagging("central", "west", "east");
        for (int i = 0; i < 50; i++) {
            assertThat(read().lagMs()).isLessThan(5_000);
        }
    }

    private void reportLagging(String... regions) {
        cluster.change(state -> List.copyOf(state.getRegionsMap().keySet()).forEach(name -> {
            var region = state.getRegionsOrThrow(name).toBuilder();
            region.getProgressBuilder()
                    .clearLaggingDatasets()
                    .addAllLaggingDatasets(List.of(regions).contains(name) ? List.of(1L) : List.of());
            state.putRegions(name, region.build());
        }));
        loop.runFor(1000);
    }

    @Test
    void aTraceShowsEachCallOfAReadThatIsAnsweredOrFails() {
        set("east", node -> node.workMsPerGet = 2);
        ReadTrace trace = new ReadTrace();
        cluster.await(client.raw("d").getAllAsync(KEYS, ReadOptions.DEFAULT.withTrace(trace)));
        assertThat(trace.calls().stream().mapToInt(ReadTrace.Call::keys).sum()).isEqualTo(KEYS.size());
        assertThat(trace.calls())
                .allMatch(call ->
                        call.outcome().equals("ANSWERED") && call.workMicros() == 2000 && call.networkMicros() == 1000);

        set("", node -> node.silent = true);
        trace = new ReadTrace();
        cluster.assertFails(
                client.raw("d")
                        .getAsync(
                                KEYS.get(0),
                                ReadOptions.DEFAULT.withTrace(trace).withTimeout(Duration.ofMillis(100))),
                ErrorCode.UNAVAILABLE);
        assertThat(trace.calls())
                .hasSize(3)
                .allMatch(call -> call.outcome().equals("UNANSWERED")
                        && call.region().equals("east")
                        && call.startMicros() + call.totalMicros() == 100_000);
    }

    /** As on a starved machine, where a server with a full disk has the least to do. */
    @Test
    void aStaleAnswerDoesntWinAgainstSlowOnes() {
        latencies(100);
        set("east", node -> node.delayMs = 40);
        cluster.node("east-2").delayMs = 0;
        cluster.node("east-2").lagMs = 60_000;
        for (int i = 0; i < 50; i++) {
            assertThat(read().lagMs()).isLessThan(5_000);
            loop.runFor(500);
        }
    }

    @Test
    void readsStayQuickWhileAllReplicasLag() {
        set("", node -> node.lagMs = 60_000);
        cluster.node("east-1").failure = ErrorCode.UNAVAILABLE;
        assertThat(latencies(200).get(199)).isLessThan(10);
    }

    @Test
    void readsThatWaitOutAnOutageDontPileUpCalls() {
        read();
        set("", node -> node.silent = true);
        start();
        loop.runFor(5_000);
        long before = cluster.gets("");
        for (int i = 0; i < 500; i++) {
            start();
            loop.runFor(10);
        }
        assertThat(cluster.gets("") - before).isLessThan(2_000);

        set("", node -> node.silent = false);
        assertThat(read().values()).isNotEmpty();
    }

    @Test
    void theWholeRequestMovesToAVersionThatOnePartShows() {
        set("east-0", node -> node.knownVersion = 2);
        set("east-1", node -> node.knownVersion = 2);
        set("east-2", node -> node.knownVersion = 2);
        assertThat(read().version()).isEqualTo(2);
    }

    @Test
    void fallsBackOnlyToAVersionThatTheSessionAllowsAndCountsItInTheLag() {
        read();
        cluster.activate(2);
        set("", node -> {
            node.knownVersion = 2;
            node.newestHeldVersion = 1;
        });
        loop.runFor(30_000);
        ReadResult<byte[]> old = read();
        assertThat(old.version()).isEqualTo(1);
        assertThat(old.lagMs()).isBetween(30_000L, 32_000L);

        set("west", node -> node.newestHeldVersion = 2);
        assertThat(read().version()).isEqualTo(2);
        set("west", node -> node.failure = ErrorCode.UNAVAILABLE);
        cluster.assertFails(start(), ErrorCode.SESSION_AHEAD);
    }

    @Test
    void aSessionFromALostRegionWaitsForTheLogToFailOver() {
        set("east", node -> node.position = 9);
        read();
        String token = session.token();
        set("east", node -> node.silent = true);
        cluster.assertFails(start(), ErrorCode.SESSION_AHEAD);
        assertThat(session.token()).isEqualTo(token);

        loop.schedule(8000, () -> set("west", node -> node.position = 9));
        assertThat(latencies(1).get(0)).isBetween(8000L, 9000L);
    }

    @Test
    void refusesAnotherDatasetsSessionAndBoundsTheWaitOfAForgedOne() {
        for (SessionToken token : List.of(
                new SessionToken(2, 1, new long[0]), new SessionToken(1, 1, new long[] {0, 0, 0, 0, 0, 0, 0, 0, 1}))) {
            cluster.assertFails(
                    client.raw("d").getAllAsync(KEYS, ReadOptions.in(Session.fromToken(token.encode()))),
                    ErrorCode.INVALID);
        }
        long max = Long.MAX_VALUE;
        for (SessionToken token :
                List.of(new SessionToken(1, max, new long[0]), new SessionToken(1, 1, new long[] {max, max}))) {
            long startMs = loop.nowMs();
            ReadOptions options =
                    ReadOptions.in(Session.fromToken(token.encode())).withTimeout(Duration.ofSeconds(1));
            cluster.assertFails(client.raw("d").getAllAsync(KEYS, options), ErrorCode.SESSION_AHEAD);
            assertThat(loop.nowMs() - startMs).isEqualTo(1000);
        }
    }

    /** Servers that have yet to hear of the abort give the version before the canary as current. */
    @Test
    void aSessionThatSawAnAbortedCanaryIsNotTakenForForged() {
        read();
        cluster.activate(3);
        loop.runFor(1000);
        set("", node -> {
            node.knownVersion = 1;
            node.canaryVersion = 2;
            node.lagWhenBehindMs = 100;
        });
        Session sawCanary = Session.fromToken(new SessionToken(1, 2, new long[0]).encode());
        var read = client.raw("d").getAllAsync(KEYS, ReadOptions.in(sawCanary));
        loop.runFor(1000);
        set("", node -> node.knownVersion = 3);
        assertThat(cluster.await(read).version()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void aForgedSessionFailsOnceAReplicaIsKnownToHaveEverything() {
        set("", node -> node.lagWhenBehindMs = 700);
        long max = Long.MAX_VALUE;
        for (SessionToken token :
                List.of(new SessionToken(1, max, new long[0]), new SessionToken(1, 1, new long[] {max, max}))) {
            long startMs = loop.nowMs();
            ReadOptions options = ReadOptions.in(Session.fromToken(token.encode()));
            cluster.assertFails(client.raw("d").getAllAsync(KEYS, options), ErrorCode.SESSION_AHEAD);
            assertThat(loop.nowMs() - startMs).isBetween(700L, 1200L);
        }
    }

    @Test
    void overloadIsNeitherMultipliedNorExported() {
        set("east", node -> node.failure = ErrorCode.OVERLOADED);
        for (int i = 0; i < 1000; i++) {
            cluster.assertFails(start(), ErrorCode.OVERLOADED);
        }
        assertThat(cluster.gets("east")).isEqualTo(cluster.gets("")).isLessThan(2500);
    }

    @Test
    void aBurstThatIsShedAfterAStallIsRiddenOut() {
        set("east", node -> node.failure = ErrorCode.OVERLOADED);
        loop.schedule(3, () -> set("east", node -> node.failure = null));
        Stream.generate(this::start).limit(150).toList().forEach(cluster::await);
        assertThat(cluster.gets("east")).isGreaterThanOrEqualTo(300);
    }

    @Test
    void aBriefOverloadIsRiddenOut() {
        set("east", node -> node.failure = ErrorCode.OVERLOADED);
        loop.schedule(30, () -> set("east", node -> node.failure = null));
        read();
    }

    @Test
    void findsADatasetThatWasJustCreatedOrReplaced() {
        cluster.assertFails(client.raw("new").getAllAsync(KEYS, ReadOptions.DEFAULT), ErrorCode.NOT_FOUND);
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("new"));
        assertThat(cluster.await(client.raw("new").getAllAsync(KEYS, ReadOptions.DEFAULT))
                        .dataset()
                        .getId())
                .isEqualTo(2);

        cluster.putDataset(3, DatasetSpec.newBuilder().setName("d"));
        assertThat(read().dataset().getId()).isEqualTo(3);
        cluster.change(state -> state.removeDatasets("d"));
        cluster.assertFails(start(), ErrorCode.NOT_FOUND);
    }

    @Test
    void startsWithAllControllersAndSomeServersDown() {
        set("controller", node -> node.silent = true);
        set("east", node -> node.failure = ErrorCode.UNAVAILABLE);
        assertThat(cluster.await(cluster.connect().raw("d").getAllAsync(KEYS, ReadOptions.DEFAULT))
                        .version())
                .isEqualTo(1);
    }

    @Test
    void refusesTooMuch() {
        RawDataset dataset = client.raw("d");
        cluster.assertFails(
                dataset.getAllAsync(keys(Limits.KEYS_PER_REQUEST + 1), ReadOptions.DEFAULT), ErrorCode.TOO_LARGE);
        cluster.assertFails(dataset.getAsync(new byte[Limits.KEY_BYTES + 1], ReadOptions.DEFAULT), ErrorCode.TOO_LARGE);
        byte[] large = new byte[2 << 20];
        set("", node -> node.values = (key, version) -> large);
        cluster.assertFails(start(), ErrorCode.TOO_LARGE);
    }

    @Test
    void silenceEndsInATimeoutAndClosingEndsItSooner() {
        set("", node -> node.silent = true);
        cluster.assertFails(start(), ErrorCode.UNAVAILABLE);
        CompletableFuture<?> waiting = start();
        loop.runFor(100);
        CompletableFuture<?> fresh = start();
        client.close();
        assertThat(List.of(waiting, fresh, start())).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** Whatever the others do, the replicas in west can serve the session. */
    @Test
    void randomFaultsNeverMixVersionsFailAReadOrMoveASessionBack() {
        Random random = new Random(42);
        List<FakeNode> faulty = new ArrayList<>(cluster.nodes("east"));
        faulty.addAll(cluster.nodes("central"));
        long[] latest = {1};
        loop.repeat(7, () -> {
            if (random.nextInt(100) == 0) {
                cluster.activate(++latest[0]);
                cluster.changeDataset(
                        "d", dataset -> dataset.getVersionsCount() > 2 ? dataset.removeVersions(0) : dataset);
            }
            set("west", node -> {
                node.knownVersion = latest[0];
                node.position = loop.nowMs();
            });
            FakeNode node = faulty.get(random.nextInt(faulty.size()));
            node.silent = random.nextInt(5) == 0;
            node.failure = random.nextInt(5) == 0 ? ErrorCode.UNAVAILABLE : null;
            node.serving = random.nextInt(10) > 0;
            node.delayMs = random.nextInt(4) == 0 ? random.nextInt(100) : 0;
            node.knownVersion = Math.max(1, latest[0] - random.nextInt(2));
            node.oldestVersion = node.knownVersion - 1;
            node.position = loop.nowMs();
        });
        long version = 0;
        for (int i = 0; i < 2000; i++) {
            long next = read().version();
            assertThat(next).isGreaterThanOrEqualTo(version);
            version = next;
        }
        assertThat(version).isGreaterThan(10);
    }
}
