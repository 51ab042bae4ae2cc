package dev.tarn.client.route;

import static dev.tarn.client.FakeCluster.keys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Admin;
import dev.tarn.client.FakeCluster;
import dev.tarn.client.ReadMetrics;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy client names a new version only once all replicas are due to have it. All times are simulated. */
class VersionChoiceTest {
    private final FakeCluster cluster = new FakeCluster();
    private final TarnClient client = cluster.connect();

    private long read(ReadOptions options) {
        return cluster.await(client.raw("d").getAllAsync(keys(50), options)).version();
    }

    private void learn(String nodes) {
        cluster.nodes(nodes).forEach(node -> node.knownVersion = 2);
    }

    @BeforeEach
    void beBusy() {
        for (int i = 0; i < 300; i++) {
            read(ReadOptions.DEFAULT);
        }
    }

    @Test
    void noReadIsRefusedOrRepeatedWhileServersHearOfASwap() {
        long startMs = cluster.loop.nowMs();
        int calls = cluster.gets("");
        learn("east-0");
        cluster.loop.schedule(20, () -> cluster.activate(2));
        cluster.loop.schedule(200, () -> learn(""));
        int reads = 1;
        while (read(ReadOptions.DEFAULT) == 1) {
            reads++;
        }
        assertThat(cluster.loop.nowMs() - startMs).isBetween(VersionChoice.DELAY_MS, VersionChoice.DELAY_MS + 20);
        // Only the read that was under way as the client moved on may have been made twice.
        assertThat(cluster.gets("") - calls).isBetween(2 * reads, 2 * reads + 2);
    }

    /** Each has about 50 MB of values confirmed a second. Returns when each first reads the version, in order. */
    private List<Long> heavyClientsTake(Version.Builder version) {
        cluster.nodes("").forEach(node -> node.values = (key, number) -> new byte[1000]);
        List<TarnClient> clients = Stream.generate(cluster::connect).limit(8).toList();
        Map<TarnClient, Long> tookMs = new HashMap<>();
        long swapMs = cluster.loop.nowMs() + 1000;
        cluster.loop.schedule(1000, () -> {
            learn("");
            cluster.changeDataset("d", dataset -> dataset.addVersions(version.setNumber(2)));
        });
        List<byte[]> keys = keys(50);
        while (tookMs.size() < clients.size()) {
            clients.forEach(heavy -> heavy.raw("d")
                    .getViewsAsync(keys, ReadOptions.DEFAULT)
                    .thenAccept(values -> {
                        if (values.version() == 2) {
                            tookMs.putIfAbsent(heavy, cluster.loop.nowMs() - swapMs);
                        }
                    }));
            cluster.loop.runFor(1);
        }
        return tookMs.values().stream().sorted().toList();
    }

    @Test
    void clientsThatHoldMuchTakeItAtDifferentMoments() {
        List<Long> tookMs = heavyClientsTake(Version.newBuilder());
        assertThat(tookMs).allMatch(ms -> ms >= VersionChoice.DELAY_MS && ms < 3300);
        assertThat(tookMs.get(7) - tookMs.get(0)).isGreaterThan(1000);
    }

    @Test
    void theyAllTakeARollbackSoon() {
        assertThat(heavyClientsTake(Version.newBuilder().setRollback(true)))
                .allMatch(ms -> ms < VersionChoice.DELAY_MS + 10);
    }

    @Test
    void aSessionThatIsAheadEvictsNothingThatOtherReadsUse() {
        learn("");
        cluster.activate(2);
        cluster.loop.runFor(5);
        read(ReadOptions.in(Session.fromToken(new SessionToken(1, 2, new long[0]).encode())));
        ReadMetrics before = client.metrics().get("d");
        assertThat(read(ReadOptions.DEFAULT)).isEqualTo(1);
        assertThat(client.metrics().get("d").minus(before).confirmedKeys()).isEqualTo(50);
    }

    @Test
    void aSessionThatHasSeenItReadsItAtOnce() {
        learn("");
        cluster.activate(2);
        assertThat(read(ReadOptions.in(Session.fromToken(new SessionToken(1, 2, new long[0]).encode()))))
                .isEqualTo(2);
        assertThat(read(ReadOptions.DEFAULT)).isEqualTo(1);
    }

    @Test
    void itIsReadAtOnceIfServersHaveDroppedTheOlder() {
        learn("");
        cluster.nodes("").forEach(node -> node.oldestVersion = 2);
        long startMs = cluster.loop.nowMs();
        assertThat(read(ReadOptions.DEFAULT)).isEqualTo(2);
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(5);
    }

    @Test
    void itIsNamedAtOnceIfTheStateHasDroppedTheOlder() {
        learn("");
        cluster.changeDataset(
                "d",
                dataset ->
                        dataset.clearVersions().addVersions(Version.newBuilder().setNumber(2)));
        cluster.loop.runFor(5);
        assertThat(read(ReadOptions.DEFAULT)).isEqualTo(2);
    }

    @Test
    void aClientThatHasFallenQuietReadsItAtOnce() {
        cluster.loop.runFor(1000);
        learn("");
        assertThat(read(ReadOptions.DEFAULT)).isEqualTo(2);
    }

    @Test
    void everyClientReadsItOnceAnotherIsToldThatItIsServed() {
        Admin admin = cluster.connect().admin();
        learn("");
        cluster.activate(2);
        var served = admin.awaitServed("d", 2, Duration.ofSeconds(5));
        while (!served.isDone()) {
            read(ReadOptions.DEFAULT);
        }
        assertThat(read(ReadOptions.DEFAULT)).isEqualTo(2);
    }
}
