package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads with the default timeout pile up in their clients in an overload, and must not prolong it. All times are simulated. */
class ShortOverloadsTest {
    private static final List<byte[]> KEYS = FakeCluster.keys(24);
    /** When each server takes 2 ms for a get. */
    private static final int CAPACITY = 1000;

    private final FakeCluster cluster = new FakeCluster();
    private final Random random = new Random(1);
    private List<TarnClient> clients = List.of();

    enum Cause {
        SURGE,
        FROM_THE_START,
        SLOW_SERVERS
    }

    /** Returns a list that gets the time of each read as it ends, or the longest possible if it fails. */
    private List<Long> offer(double perSecond, double seconds) {
        List<Long> tookMs = new ArrayList<>();
        long beginMs = cluster.loop.nowMs();
        for (double atMs = 0; atMs < 1000 * seconds; atMs += random.nextExponential() * 1000 / perSecond) {
            long startMs = beginMs + (long) atMs;
            cluster.loop.runFor(startMs - cluster.loop.nowMs());
            var unused = clients.get(random.nextInt(clients.size()))
                    .raw("d")
                    .getAllAsync(KEYS, ReadOptions.DEFAULT)
                    .whenComplete((result, failure) ->
                            tookMs.add(failure == null ? cluster.loop.nowMs() - startMs : Long.MAX_VALUE));
        }
        return tookMs;
    }

    @ParameterizedTest(name = "{0} for {1} s, with {2} clients")
    @CsvSource({
        "SURGE,1,4",
        "SURGE,1,40",
        "SURGE,2,40",
        "SURGE,7,40",
        "FROM_THE_START,1,40",
        "FROM_THE_START,3,40",
        "FROM_THE_START,5.3,4",
        "SLOW_SERVERS,2,40",
        "SLOW_SERVERS,4,40",
        "SLOW_SERVERS,5.3,4",
        "SLOW_SERVERS,5.3,40",
        "SLOW_SERVERS,7,40"
    })
    void fromTwoSecondsAfterAThreefoldOverloadNoReadFails(Cause cause, double seconds, int clientCount) {
        double usual = 0.8 * CAPACITY;
        boolean slow = cause == Cause.SLOW_SERVERS;
        clients = Stream.generate(cluster::connect).limit(clientCount).toList();
        cluster.nodes("").forEach(node -> node.workMsPerGet = 2);
        offer(usual, cause == Cause.FROM_THE_START ? 0 : 3);
        cluster.nodes("").forEach(node -> node.workMsPerGet = slow ? 2 * 3 / 0.8 : 2);
        offer(slow ? usual : 3 * CAPACITY, seconds);
        cluster.nodes("").forEach(node -> node.workMsPerGet = 2);

        offer(usual, 2);
        List<Long> after = offer(usual, 8);
        cluster.loop.runFor(10_000);

        after.sort(null);
        assertThat(after.stream().filter(ms -> ms == Long.MAX_VALUE).count())
                .as("the reads that failed")
                .isZero();
        assertThat(after.get(after.size() * 99 / 100)).as("their p99").isLessThan(1000);
    }
}
