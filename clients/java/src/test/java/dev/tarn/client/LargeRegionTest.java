package dev.tarn.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One client of a region of 1,500 servers, in simulated time. The dataset "d" is on 24 of them. */
class LargeRegionTest {
    private static final int SERVERS = 1500;
    private static final List<byte[]> KEYS = FakeCluster.keys(10_000);

    private final FakeCluster cluster = new FakeCluster(SERVERS);
    private final Random random = new Random(1);
    private final TarnClient client;

    LargeRegionTest() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("wide").setPartitions(5 * SERVERS));
        client = cluster.connect();
    }

    private long connected(String region) {
        return cluster.nodes(region).stream()
                .filter(node -> node.probes + node.gets > 0)
                .count();
    }

    @Test
    void connectsOnlyToTheServersOfDatasetsInUseAndAtAPace() {
        cluster.loop.runFor(1000);
        assertThat(connected("")).isZero();
        cluster.await(client.raw("d").getAsync(KEYS.get(0), ReadOptions.DEFAULT));
        cluster.loop.runFor(1000);
        assertThat(connected("east")).isEqualTo(24);
        assertThat(connected("west")).isOne();

        CompletableFuture<Void> prepared = client.prepare("wide");
        cluster.loop.runFor(500);
        assertThat(connected("east")).isBetween(300L, 500L);
        cluster.loop.runFor(2000);
        assertThat(prepared).isCompleted();
        assertThat(connected("east")).isEqualTo(SERVERS);
        assertThat(cluster.nodes("east")).allMatch(node -> node.probes <= 1);
    }

    @Test
    void aHandshakeIsNotSilenceAndPreparingEndsInTime() {
        cluster.await(client.prepare("d"));
        cluster.nodes("east").forEach(node -> node.delayMs = node.probes == 0 ? 1200 : 0);
        cluster.await(client.raw("wide").getAllAsync(KEYS.subList(0, 100), ReadOptions.DEFAULT));
        assertThat(client.metrics().get("wide").remoteCalls()).isZero();

        long startMs = cluster.loop.nowMs();
        cluster.await(client.prepare("wide"));
        assertThat(cluster.loop.nowMs() - startMs).isEqualTo(5000);
        cluster.assertFails(client.prepare("none"), ErrorCode.NOT_FOUND);
    }

    private ReadResult<byte[]> readWithKeyZero(ReadOptions options) {
        List<byte[]> keys = IntStream.concat(IntStream.of(0), random.ints(9, 1, KEYS.size()))
                .mapToObj(KEYS::get)
                .toList();
        return cluster.await(client.raw("wide").getAllAsync(keys, options));
    }

    private String keyZero(ReadOptions options) {
        return new String(readWithKeyZero(options).values().get(0), UTF_8);
    }

    @Test
    void aPopularKeysAnswerIsReusedBrieflyAndNeverAgainstASessionOrAcrossVersions() {
        cluster.await(client.prepare("wide"));
        IntStream.range(0, 20).forEach(i -> keyZero(ReadOptions.DEFAULT));
        write(5, "a");
        cluster.loop.runFor(500);
        assertThat(keyZero(ReadOptions.DEFAULT)).isEqualTo("k0@1");
        assertThat(readWithKeyZero(ReadOptions.DEFAULT).lagMs()).isGreaterThan(600);
        cluster.loop.runFor(500);
        assertThat(keyZero(ReadOptions.DEFAULT)).isEqualTo("a@1");

        write(6, "b");
        long[] seen = new long[5 * SERVERS];
        Arrays.fill(seen, 6);
        assertThat(keyZero(ReadOptions.in(Session.fromToken(new SessionToken(2, 1, seen).encode()))))
                .isEqualTo("b@1");

        cluster.nodes("").forEach(node -> node.knownVersion = 2);
        assertThat(keyZero(ReadOptions.DEFAULT)).isEqualTo("b@2");
    }

    private void write(long position, String value) {
        for (FakeNode node : cluster.nodes("")) {
            node.position = position;
            node.values = (key, version) -> (value + "@" + version).getBytes(UTF_8);
        }
    }
}
