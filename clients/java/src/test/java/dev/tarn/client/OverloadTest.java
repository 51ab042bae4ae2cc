package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. A read takes two of a region's four servers. */
class OverloadTest {
    private static final List<byte[]> KEYS = keys(24);
    /** When each server takes 2 ms for a get. */
    private static final int CAPACITY = 1000;

    private final FakeCluster cluster = new FakeCluster();
    private final Loop loop = cluster.loop;
    private final List<Long> answeredInMs = new ArrayList<>();
    private final List<Long> refusedInMs = new ArrayList<>();
    private List<TarnClient> clients = List.of(cluster.connect());
    private Supplier<List<byte[]>> nextKeys = () -> KEYS;
    private ReadOptions options = ReadOptions.DEFAULT;

    private CompletableFuture<?> read(TarnClient client) {
        return client.raw("d").getAllAsync(nextKeys.get(), options);
    }

    /** Leaves the reads that ended meanwhile in the two lists, sorted. Any other failure is in neither. */
    private void offer(int perSecond, int seconds) {
        answeredInMs.clear();
        refusedInMs.clear();
        long beginMs = loop.nowMs();
        for (int i = 0; i < perSecond * seconds; i++) {
            cluster.loop.runFor(beginMs + 1000L * i / perSecond - loop.nowMs());
            long startMs = loop.nowMs();
            var unused = read(clients.get(i % clients.size())).whenComplete((result, failure) -> {
                if (failure == null) {
                    answeredInMs.add(loop.nowMs() - startMs);
                } else if (TarnException.from(failure).code() == ErrorCode.OVERLOADED) {
                    refusedInMs.add(loop.nowMs() - startMs);
                }
            });
        }
        answeredInMs.sort(null);
        refusedInMs.sort(null);
    }

    private static long p99(List<Long> sorted) {
        return sorted.get(sorted.size() * 99 / 100);
    }

    private void limitServers() {
        cluster.nodes("").forEach(node -> node.workMsPerGet = 2);
    }

    private void assertThreefoldLoadIsCutAndForgotten(long slowestMs) {
        limitServers();
        offer(3 * CAPACITY, 8);
        int abroad = cluster.gets("") - cluster.gets("east");
        offer(3 * CAPACITY, 2);
        assertThat(answeredInMs.size()).isGreaterThan(2 * CAPACITY * 9 / 10);
        assertThat(p99(answeredInMs)).isLessThan(slowestMs);
        assertThat(p99(refusedInMs)).isLessThan(30);
        assertThat(cluster.gets("") - cluster.gets("east")).isEqualTo(abroad);

        offer(CAPACITY / 3, 2);
        offer(CAPACITY / 3, 1);
        assertThat(refusedInMs).isEmpty();
        assertThat(p99(answeredInMs)).isLessThan(10);
    }

    @Test
    void oneClientsExcessIsRefusedAtOnceAndTheRestIsAnswered() {
        assertThreefoldLoadIsCutAndForgotten(100);
    }

    @Test
    void manyClientsEachTakeTheirShare() {
        clients = Stream.generate(cluster::connect).limit(50).toList();
        assertThreefoldLoadIsCutAndForgotten(1000);
    }

    @Test
    void readsWithShortTimeoutsDontSpendThemWaiting() {
        options = options.withTimeout(Duration.ofMillis(100));
        assertThreefoldLoadIsCutAndForgotten(100);
    }

    /** One client gets nine tenths of the capacity under this load. */
    @Test
    void aHundredClientsWithShortTimeoutsGetMostOfTheCapacity() {
        clients = Stream.generate(cluster::connect).limit(100).toList();
        options = options.withTimeout(Duration.ofMillis(100));
        limitServers();
        offer(3 * CAPACITY, 8);
        offer(3 * CAPACITY, 2);
        assertThat(answeredInMs.size()).as("the reads that were answered").isGreaterThan(2 * CAPACITY * 3 / 4);
    }

    /** No answer then comes in time to show that there is a queue. */
    private void overloadAfterAStall(int hastyClients) {
        clients = Stream.generate(cluster::connect).limit(hastyClients).toList();
        options = options.withTimeout(Duration.ofMillis(100));
        for (FakeNode node : cluster.nodes("")) {
            node.workMsPerGet = 200;
            node.enqueue(loop.nowMs());
        }
        limitServers();
        offer(2 * CAPACITY, 6);
    }

    @Test
    void aQueueThatIsLongerThanTheTimeoutFromTheStartIsWorkedOff() {
        overloadAfterAStall(2);
        offer(2 * CAPACITY, 1);
        assertThat(answeredInMs.size()).isGreaterThan(CAPACITY * 9 / 10);
    }

    @Test
    void aCrowdWhoseReadsTimeOutLeavesNoBacklog() {
        overloadAfterAStall(10);
        offer(CAPACITY / 3, 1);
        offer(CAPACITY / 3, 1);
        assertThat(answeredInMs.size()).isGreaterThan(CAPACITY * 3 / 10);
    }

    @Test
    void aBriefExcessThatFitsInShortTimeoutsLosesNothing() {
        options = options.withTimeout(Duration.ofMillis(100));
        limitServers();
        offer(CAPACITY / 2, 1);
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int ms = 0; ms < 300; ms++) {
            reads.add(read(clients.get(0)));
            if (ms % 5 == 0) {
                reads.add(read(clients.get(0)));
            }
            cluster.loop.runFor(1);
        }
        reads.forEach(cluster::await);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 300, 1500})
    void aJobThatKeepsManyReadsUnderWayGetsTheCapacityAndNoRefusal(int underWay) {
        limitServers();
        AtomicInteger answered = new AtomicInteger();
        long endMs = loop.nowMs() + 20_000;
        Stream.generate(() -> readUntil(endMs, answered))
                .limit(underWay)
                .toList()
                .forEach(cluster::await);
        assertThat(answered).hasValueGreaterThan(20 * CAPACITY * 85 / 100);
    }

    private CompletableFuture<?> readUntil(long endMs, AtomicInteger answered) {
        return read(clients.get(0)).thenCompose(result -> {
            answered.incrementAndGet();
            return loop.nowMs() < endMs
                    ? readUntil(endMs, answered).thenRun(() -> {})
                    : CompletableFuture.completedFuture(null);
        });
    }

    @Test
    void aBurstOfMoreThanASecondsWorkLosesNothing() {
        limitServers();
        Stream.generate(() -> read(clients.get(0))).limit(2 * CAPACITY).toList().forEach(cluster::await);
    }

    @Test
    void distantServersAndOnesThatAreSlowWithoutAQueueRefuseNothing() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        offer(5000, 4);
        assertThat(refusedInMs).isEmpty();
        assertThat(p99(answeredInMs)).isEqualTo(FakeCluster.REMOTE_MS);

        cluster.await(clients.get(0).admin().setRegionDrained("east", false));
        cluster.nodes("east").forEach(node -> node.delayMs = 80);
        offer(100, 20);
        assertThat(refusedInMs).isEmpty();
    }

    @Test
    void aModestClientOfStarvedServersIsRefusedNothing() {
        Random random = new Random(1);
        loop.repeat(300, () -> {
            long delayMs = random.nextInt(10) == 0 ? 1500 : 50 + random.nextInt(400);
            cluster.nodes("").forEach(node -> node.delayMs = delayMs);
        });
        offer(120, 120);
        assertThat(refusedInMs).isEmpty();
        assertThat(answeredInMs.size()).isGreaterThan(115 * 120);
    }

    /** As when other processes take the servers' core. They set a cutoff, which outlasts its cause. */
    @ParameterizedTest(name = "{0} reads a second, for {1} ms, after {2} s of reading")
    @CsvSource({"80,3000,5", "500,2000,5", "200,2500,0"})
    void aSteadyReaderWaitsOutServersThatAreStarvedForSeconds(int perSecond, long forMs, int earlierSeconds) {
        limitServers();
        offer(perSecond, earlierSeconds);
        cluster.nodes("").forEach(node -> node.slowDown(20_000 / perSecond, forMs, loop.nowMs()));
        offer(perSecond, 12);
        assertThat(refusedInMs.size()).as("refused reads").isZero();
    }

    /** As when its process collects garbage just then. */
    @Test
    void aReaderWhoseFirstReadsComeSlowlyWaitsOutStarvedServers() {
        limitServers();
        cluster.nodes("").forEach(node -> node.slowDown(100, 3000, loop.nowMs()));
        offer(10, 1);
        offer(200, 12);
        assertThat(refusedInMs.size()).as("refused reads").isZero();
    }

    /** Twenty such reads fill the client's window. */
    @Test
    void aSteadyReaderOfLargeValuesWaitsOutASlowNetwork() {
        byte[] value = new byte[64_000];
        cluster.nodes("").forEach(node -> node.values = (key, version) -> value);
        cluster.nodes("").forEach(node -> node.delayMs = 100);
        loop.repeat(5, () -> cluster.nodes("").forEach(node -> node.position++));
        offer(80, 3);
        cluster.nodes("").forEach(node -> node.delayMs = 600);
        loop.schedule(3000, () -> cluster.nodes("").forEach(node -> node.delayMs = 100));
        offer(80, 6);
        assertThat(refusedInMs.size()).as("refused reads").isZero();
    }

    @Test
    void hastyReadsThatAreRefusedForSecondsCostNoPatientOne() {
        limitServers();
        loop.repeat(20, () -> {
            var unused = clients.get(0).raw("d").getAllAsync(KEYS, options.withTimeout(Duration.ofMillis(100)));
        });
        offer(50, 3);
        cluster.nodes("").forEach(node -> node.slowDown(100, 3000, loop.nowMs()));
        offer(50, 12);
        assertThat(answeredInMs.size()).isGreaterThanOrEqualTo(599);
    }

    @Test
    void oneReadThatGivesUpDoesntMakeASteadyReadersOthersGiveUpSooner() {
        limitServers();
        options = options.withTimeout(Duration.ofMillis(200));
        offer(CAPACITY / 2, 2);
        cluster.nodes("").forEach(node -> node.slowDown(10, 500, loop.nowMs()));
        offer(CAPACITY / 2, 3);
        assertThat(refusedInMs).isNotEmpty();
        assertThat(refusedInMs.get(0)).as("the quickest refusal").isGreaterThanOrEqualTo(100);
    }

    @Test
    void aSteadyReaderIsRefusedAtOnceWhenItsServersHaveLongBeenTooSlow() {
        offer(3 * CAPACITY, 2);
        limitServers();
        offer(3 * CAPACITY, 10);
        offer(3 * CAPACITY, 2);
        assertThat(answeredInMs.size()).isGreaterThan(2 * CAPACITY * 9 / 10);
        assertThat(p99(refusedInMs)).isLessThan(30);
    }

    @Test
    void theReadsThatASteadyCrowdHasPiledUpNeverFloodItsServers() {
        clients = Stream.generate(cluster::connect).limit(50).toList();
        offer(3 * CAPACITY, 2);
        limitServers();
        offer(3 * CAPACITY, 1);
        for (int second = 1; second < 10; second++) {
            offer(3 * CAPACITY, 1);
            assertThat(answeredInMs.size()).as("second " + second).isGreaterThan(CAPACITY * 3 / 4);
        }
    }

    @Test
    void readsOverAQuotaAreMostlyNotSentAndReturnWhenItIsRaised() {
        cluster.nodes("east").forEach(node -> node.allowedGetsPerSecond = 100);
        offer(2400, 5);
        int sent = cluster.gets("");
        offer(2400, 5);
        assertThat(answeredInMs.size()).isBetween(850, 1200);
        assertThat(cluster.gets("") - sent).isLessThan(2 * 1300);

        cluster.nodes("east").forEach(node -> node.allowedGetsPerSecond = Double.POSITIVE_INFINITY);
        offer(2400, 6);
        offer(2400, 1);
        assertThat(refusedInMs).isEmpty();
    }

    /** As a server does whose room for waiting reads is full, when a region has come back with its sessions. */
    @Test
    void refusalsOfReadsThatWaitForTheirSessionKeepNoOtherBack() {
        cluster.nodes("").forEach(node -> node.limits = request -> request.waitMs() > 0);
        long[] floors = new long[FakeCluster.PARTITIONS];
        Arrays.fill(floors, 5);
        ReadOptions ahead = ReadOptions.in(Session.fromToken(new SessionToken(1, 1, floors).encode()));
        loop.repeat(10, () -> {
            var unused = clients.get(0).raw("d").getAllAsync(KEYS, ahead.withTimeout(Duration.ofMillis(200)));
        });
        options = options.withTimeout(Duration.ofMillis(100));
        offer(500, 5);
        assertThat(refusedInMs.size()).as("refused reads").isZero();
        assertThat(answeredInMs.size()).isGreaterThan(2490);
    }

    /** As beside a rebuild. The one that refuses has the fewest calls in flight. */
    @Test
    void aServerThatRefusesComesAfterThoseThatAreOnlySlow() {
        List<FakeNode> servers = cluster.nodes("east").stream()
                .filter(node -> !node.name.contains("controller"))
                .toList();
        Random random = new Random(1);
        loop.repeat(10, () -> servers.forEach(node -> node.delayMs = random.nextInt(20) == 0 ? 40 : 3));
        servers.get(0).limits = request -> true;
        offer(5000, 10);
        assertThat(refusedInMs.size()).as("refused reads").isZero();
        assertThat(answeredInMs.size()).isGreaterThan(49_000);
    }

    @Test
    void aQuietDatasetIsNotPausedForTheLateCallsOfALoudOneInTheSameClient() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("quiet"));
        limitServers();
        List<Long> quietMs = new ArrayList<>();
        loop.repeat(20, () -> {
            long startMs = loop.nowMs();
            var unused = clients.get(0)
                    .raw("quiet")
                    .getAllAsync(KEYS, options)
                    .thenRun(() -> quietMs.add(loop.nowMs() - startMs));
        });
        for (int surge = 0; surge < 5; surge++) {
            offer(CAPACITY / 3, 4);
            offer(3 * CAPACITY, 1);
        }
        assertThat(Collections.max(quietMs)).isLessThan(20);
    }

    @Test
    void aPrefixThatIsSuddenlyHotHoldsNoOtherBackThoughOthersArePopular() {
        placeByMember();
        AtomicInteger reads = new AtomicInteger();
        nextKeys = () -> keysOf(1 + reads.incrementAndGet() % 20);
        offer(2000, 2);
        options = options.withTimeout(Duration.ofMillis(100));
        nextKeys = () -> keysOf(reads.incrementAndGet() % 10 == 0 ? 1 + reads.get() / 10 % 200 : 0);
        offer(20_000, 2);
        assertThat(answeredInMs.size()).isGreaterThan(3_990);
    }

    @Test
    void aPrefixThatIsTooMuchForTheClientItselfCostsOthersNoRead() {
        placeByMember();
        AtomicInteger others = new AtomicInteger();
        cluster.nodes("").forEach(node -> {
            node.delayMs = 200;
            node.limits = request -> false;
        });
        nextKeys = () -> keysOf(0);
        options = options.withTimeout(Duration.ofSeconds(2));
        for (int member = 1; member <= 300; member++) {
            List<byte[]> keys = keysOf(member);
            loop.schedule(10L * member, () -> {
                var unused = clients.get(0).raw("d").getAllAsync(keys, options).thenRun(others::incrementAndGet);
            });
        }
        offer(10_000, 4);
        assertThat(refusedInMs).isNotEmpty();
        assertThat(others).hasValue(300);
    }

    @Test
    void twoLimitedPrefixesOfOneServerAreBothKeptBack() {
        placeByMember();
        cluster.nodes("")
                .forEach(node -> node.limits = request -> {
                    throw new ShedException("The prefix is limited", Priority.CLOSED, true);
                });
        options = options.withTimeout(Duration.ofMillis(100));
        AtomicInteger reads = new AtomicInteger();
        nextKeys = () -> keysOf(reads.incrementAndGet() % 2);
        offer(2000, 2);
        assertThat(cluster.gets("")).isLessThan(200);
    }

    @Test
    void besideALimitedPrefixOthersWaitOutABriefCutoff() {
        placeByMember();
        cluster.nodes("")
                .forEach(node -> node.limits = request -> {
                    if (request.keys()[0][0] == '0') {
                        throw new ShedException("The prefix is limited", Priority.CLOSED, true);
                    }
                    return false;
                });
        AtomicInteger reads = new AtomicInteger();
        nextKeys = () -> keysOf(reads.incrementAndGet() % 10 == 0 ? reads.get() : 0);
        offer(2000, 3);
        cluster.nodes("").forEach(node -> node.allowedGetsPerSecond = 20);
        offer(2000, 1);
        int answered = answeredInMs.size();
        cluster.nodes("").forEach(node -> node.allowedGetsPerSecond = Double.POSITIVE_INFINITY);
        offer(2000, 3);
        assertThat(answered + answeredInMs.size()).isEqualTo(800);
    }

    @Test
    void aRouteThatHasGrownLongerIsTakenForAQueueOnlyForSeconds() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        limitServers();
        offer(100, 2);
        long usualMs = p99UnderExcess();
        offer(100, 3);
        cluster.nodes("").forEach(node -> node.delayMs = 700);
        offer(100, 8);
        offer(100, 20);
        assertThat(refusedInMs.size()).as("refused reads").isZero();

        cluster.nodes("").forEach(node -> node.delayMs = 0);
        assertThat(p99UnderExcess()).as("beside a real queue").isLessThan(usualMs * 5 / 4);
    }

    @Test
    void aRouteThatHasJustGrownLongerCostsNoRead() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        offer(100, 3);
        assertThat(refusedInMs).isEmpty();
        cluster.nodes("").forEach(node -> node.delayMs = 700);
        offer(100, 5);
        assertThat(refusedInMs.size())
                .as("the reads that were refused while all servers were idle")
                .isZero();
    }

    @Test
    void aRouteThatHasJustGrownLongerCostsABusyClientNoRead() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        assertRouteMayGrow(700);
    }

    @Test
    void aRouteThatHasGrownALittleLongerCostsABusyClientNoRead() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        assertRouteMayGrow(300);
    }

    @Test
    void aRouteThatGrowsFirstOnTheWayBackCostsNoRead() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        loop.schedule(3_000 - FakeCluster.REMOTE_MS / 2, () -> cluster.nodes("").forEach(node -> node.delayMs = 150));
        assertRouteMayGrow(300);
    }

    @Test
    void aRouteThatHasBarelyGrownCostsABusyClientNoRead() {
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        assertRouteMayGrow(25);
    }

    private void assertRouteMayGrow(long byMs) {
        offer(2000, 3);
        assertThat(refusedInMs).isEmpty();
        Random random = new Random(1);
        loop.repeat(5, () -> cluster.nodes("").forEach(node -> node.delayMs = byMs + random.nextInt(30)));
        offer(2000, 5);
        assertThat(refusedInMs.size())
                .as("the reads that were refused while all servers were idle")
                .isZero();
    }

    @Test
    void aCrowdsQueueAbroadAfterAStallIsNotTakenForALongerRoute() {
        clients = Stream.generate(cluster::connect).limit(50).toList();
        cluster.await(clients.get(0).admin().setRegionDrained("east", true));
        limitServers();
        offer(CAPACITY / 2, 3);
        for (FakeNode node : cluster.nodes("")) {
            node.workMsPerGet = 700;
            node.enqueue(loop.nowMs());
        }
        limitServers();
        offer(3 * CAPACITY, 10);
        offer(3 * CAPACITY, 10);
        assertThat(p99(answeredInMs)).isLessThan(3000);
    }

    private long p99UnderExcess() {
        offer(4 * CAPACITY, 11);
        offer(4 * CAPACITY, 1);
        return p99(answeredInMs);
    }

    private static List<byte[]> keysOf(int member) {
        return List.of((member + ",1").getBytes(UTF_8), (member + ",2").getBytes(UTF_8));
    }

    /** Servers refuse member 0. */
    private void placeByMember() {
        cluster.putDataset(
                2,
                DatasetSpec.newBuilder()
                        .setName("d")
                        .addAllKeyColumns(List.of("member", "item"))
                        .setPlacingColumns(1));
        cluster.nodes("").forEach(node -> node.values = (key, version) -> null);
        cluster.nodes("").forEach(node -> node.limits = request -> request.keys()[0][0] == '0');
    }

    @Test
    void refusalsOfAPopularPrefixHoldNoOtherBack() {
        placeByMember();
        AtomicInteger reads = new AtomicInteger();
        nextKeys = () -> {
            int member = reads.incrementAndGet() % 10 == 0 ? 0 : reads.get();
            return keysOf(member);
        };
        offer(2000, 6);
        int sent = cluster.gets("");
        offer(2000, 5);
        assertThat(answeredInMs.size()).isGreaterThan(8_950);
        assertThat(p99(answeredInMs)).isLessThan(5);
        assertThat(cluster.gets("") - sent).isLessThan(9_500);
    }

    @Test
    void aKeyThatIsReadFarMoreThanItsReplicasCouldAnswerSlowsNothing() {
        limitServers();
        Random random = new Random(1);
        List<byte[]> all = keys(1000);
        nextKeys = () -> List.of(all.get(random.nextInt(100) == 0 ? random.nextInt(all.size()) : 0));
        offer(20 * CAPACITY, 1);
        offer(20 * CAPACITY, 1);
        assertThat(answeredInMs.size()).isGreaterThan(19 * CAPACITY);
        assertThat(p99(answeredInMs)).isLessThan(6);
    }

    @Test
    void aSharedAnswerIsACopyAndNeverOlderThanTheSessionAllows() {
        cluster.nodes("east").forEach(node -> node.delayMs = 3);
        RawDataset dataset = clients.get(0).raw("d");
        byte[] key = KEYS.get(0);
        var slow = dataset.getAsync(key, options);
        cluster.loop.runFor(3);
        var joined = dataset.getAsync(key, options);
        assertThat(cluster.gets("")).isEqualTo(1);
        long[] floors = new long[FakeCluster.PARTITIONS];
        Arrays.fill(floors, 5);
        var ahead = dataset.getAsync(key, ReadOptions.in(Session.fromToken(new SessionToken(1, 1, floors).encode())));
        var behindIt = dataset.getAsync(key, options);

        assertThat(cluster.await(joined).value()).isEqualTo(cluster.await(slow).value());
        assertThat(joined.join().value()).isNotSameAs(slow.join().value());
        assertThat(joined.join().lagMs()).isEqualTo(slow.join().lagMs());
        assertThat(cluster.await(behindIt).value()).isEqualTo(slow.join().value());
        assertThat(ahead).isNotDone();
        cluster.assertFails(ahead, ErrorCode.SESSION_AHEAD);
    }

    @Test
    void closingFailsTheReadsThatWait() {
        limitServers();
        List<CompletableFuture<?>> reads = Stream.<CompletableFuture<?>>generate(() -> read(clients.get(0)))
                .limit(1500)
                .toList();
        clients.get(0).close();
        assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
    }
}
