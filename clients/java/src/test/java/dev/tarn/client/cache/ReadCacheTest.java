package dev.tarn.client.cache;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.FakeNode;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadCache;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.read.Answers;
import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.get.View;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
    private static final Duration MAX_LAG = Duration.ofSeconds(2);

    private final FakeCluster cluster = new FakeCluster();
    private final TarnClient client = cluster.connect();
    private final RawDataset dataset = client.raw("d");
    private final ReadCache cache = client.newCache(1 << 20, MAX_LAG);
    private final ReadOptions cached = ReadOptions.DEFAULT.withCache(cache);

    @Test
    void onlyKeysThatMissGoToServers() {
        onAll(node -> node.values = (key, version) -> key.equals("k1") ? null : bytes(key));
        read(keys(3), cached);
        int gets = cluster.gets("");
        assertThat(text(read(keys(3), cached))).containsExactly("k0", "null", "k2");
        assertThat(cluster.gets("")).isEqualTo(gets);

        assertThat(text(read(List.of(bytes("k2"), bytes("new"), bytes("k0")), cached)))
                .containsExactly("k2", "new", "k0");
        assertThat(cluster.gets("")).isEqualTo(gets + 1);
        assertThat(List.of(cache.hits(), cache.misses())).containsExactly(5L, 4L);
    }

    @Test
    void lagCountsTheTimeInTheCacheAndEndsAnEntrysUse() {
        read(keys(1), cached);
        stream(1, "new");
        cluster.loop.runFor(1500);
        ReadResult<byte[]> mixed = read(keys(2), cached);
        assertThat(text(mixed)).containsExactly("k0@1", "new");
        assertThat(mixed.lagMs()).isBetween(1600L, MAX_LAG.toMillis());

        cluster.loop.runFor(400);
        assertThat(text(read(keys(1), cached))).containsExactly("new");
    }

    @Test
    void anAnswerThatLaggedFromTheStartIsNotUsedAgain() {
        onAll(node -> node.lagMs = MAX_LAG.toMillis());
        read(keys(1), cached);
        read(keys(1), cached);
        assertThat(cache.hits()).isZero();
    }

    @Test
    void hitsNeverMixWithAnotherVersion() {
        read(keys(1), cached);
        onAll(node -> node.knownVersion = 2);
        assertThat(text(read(keys(2), cached))).containsExactly("k0@2", "k1@2");

        onAll(node -> node.knownVersion = 3);
        cluster.activate(3);
        cluster.loop.runFor(10);
        assertThat(text(read(keys(2), cached))).containsExactly("k0@3", "k1@3");
    }

    @Test
    void aSessionFromElsewhereIsNotTakenBack() {
        read(keys(1), cached);
        stream(5, "new");
        Session elsewhere = new Session();
        read(keys(1), ReadOptions.in(elsewhere));
        assertThat(text(read(keys(1), in(Session.fromToken(elsewhere.token())))))
                .containsExactly("new");

        onAll(node -> node.knownVersion = 2);
        cluster.await(cluster.connect().raw("d").getAllAsync(keys(1), ReadOptions.in(elsewhere)));
        assertThat(read(keys(1), in(elsewhere)).version()).isEqualTo(2);
    }

    @Test
    void aSessionIsNotTakenBackOnWhatItReadPastTheCache() {
        Session session = new Session();
        read(keys(1), in(session));
        stream(5, "new");
        read(keys(1), ReadOptions.in(session));
        assertThat(text(read(keys(1), in(session)))).containsExactly("new");
    }

    @Test
    void aSessionIsNotTakenBackOnWhatItsTokenReadWithoutChanging() {
        Session session = new Session();
        read(keys(1), in(session));
        stream(5, "new");
        read(keys(100).subList(1, 100), in(session));
        String token = session.token();

        Session elsewhere = Session.fromToken(token);
        assertThat(text(read(keys(1), ReadOptions.in(elsewhere)))).containsExactly("new");
        assertThat(elsewhere.token()).isEqualTo(token);
        assertThat(text(read(keys(1), in(session)))).containsExactly("new");
    }

    @Test
    void aSessionReadsItsOwnWrite() {
        Session session = Session.implicit();
        read(keys(1), in(session));
        cluster.await(dataset.writeAsync(List.of(Write.put(bytes("k0"), bytes("own"))), session))
                .requireSaved();
        stream(1, "own");
        assertThat(text(read(keys(1), in(session)))).containsExactly("own");
    }

    @Test
    void aLostRecordsPositionDoesNotPassForThatOfALaterWrite() {
        cluster.changeDataset("d", lossy -> lossy.setLossesAccepted(1));
        cluster.loop.runFor(10);
        stream(5, "lost");
        read(keys(1), cached);

        Session session = Session.implicit();
        cluster.await(dataset.writeAsync(List.of(Write.put(bytes("k0"), bytes("own"))), session))
                .requireSaved();
        stream(1, "own");
        assertThat(text(read(keys(1), in(session)))).containsExactly("own");
    }

    @Test
    void aSessionIsNotTakenBackWhenALaggingReplicaRefillsTheCache() {
        for (int otherKeys : List.of(1, 5000)) {
            Session session = new Session();
            stream(5, "new");
            read(keys(1), cached);
            read(keys(otherKeys), in(session));
            outdate(keys(1).get(0));
            stream(3, "old");
            assertThat(text(read(keys(1), cached))).containsExactly("old");

            stream(5, "new");
            assertThat(text(read(keys(1), in(session)))).containsExactly("new");
        }
    }

    @Test
    void entriesThatASessionHasPassedAreConfirmedOnceAndThenHitAgain() {
        Session session = new Session();
        stream(5, "new");
        read(keys(100), in(session));
        long[] further = new long[FakeCluster.PARTITIONS];
        Arrays.fill(further, 9);
        onAll(node -> node.reached = 9);
        session = Session.fromToken(new SessionToken(1, 1, further).encode());

        assertThat(text(read(keys(100), in(session)))).containsOnly("new");
        assertThat(cache.hits()).isZero();
        assertThat(cluster.nodes("").stream()
                        .mapToInt(node -> node.confirmedKeys)
                        .sum())
                .isEqualTo(100);
        assertThat(text(read(keys(100), in(session)))).containsOnly("new");
        assertThat(cache.hits()).isEqualTo(100);
    }

    @Test
    void aDatasetThatTakesTheNameOrAViewGetsNoEntryOfAnother() {
        read(keys(1), cached);
        onAll(node -> node.values = (key, version) -> bytes("view"));
        assertThat(text(cluster.await(dataset.getAllAsync(unused -> keys(1), new View.Fields(List.of("a")), cached))))
                .containsExactly("view");

        onAll(node -> node.values = (key, version) -> bytes("other"));
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d"));
        assertThat(text(read(keys(2), cached))).containsExactly("other", "other");
    }

    @Test
    void aCallerMayChangeItsArrays() {
        for (int round = 0; round < 3; round++) {
            List<byte[]> keys = keys(1);
            ReadResult<byte[]> result = read(keys, cached);
            assertThat(text(result)).containsExactly("k0@1");
            Arrays.fill(result.values().get(0), (byte) 0);
            Arrays.fill(keys.get(0), (byte) 0);
        }
        assertThat(cache.hits()).isEqualTo(2);
    }

    @Test
    void itsSizeAndARequestsAreBounded() {
        onAll(node -> node.values = (key, version) -> new byte[100_000]);
        read(keys(100), cached);
        read(keys(100), cached);
        assertThat(cache.hits()).isBetween(1L, 10L);

        byte[] held = keys(100).stream()
                .filter(key -> entryOf(key) != null)
                .findFirst()
                .orElseThrow();
        cluster.assertFails(
                dataset.getAllAsync(Collections.nCopies(Limits.KEYS_PER_REQUEST, held), cached), ErrorCode.TOO_LARGE);
    }

    @Test
    void misuseIsRefused() {
        assertThatThrownBy(() -> client.newCache(1, Duration.ofSeconds(6))).hasMessageContaining("5 s");
        assertThatThrownBy(() -> client.newCache(0, MAX_LAG)).hasMessageContaining("positive");
        read(keys(1), cached);
        cluster.assertFails(cluster.connect().raw("d").getAllAsync(keys(1), cached), ErrorCode.INVALID);
        client.close();
        cluster.assertFails(dataset.getAllAsync(keys(1), cached), ErrorCode.UNAVAILABLE);
    }

    private ReadOptions in(Session session) {
        return ReadOptions.in(session).withCache(cache);
    }

    /** Every key now reads as the value, written just below the position. */
    private void stream(long position, String value) {
        onAll(node -> {
            node.position = position;
            node.values = (key, version) -> bytes(value);
        });
    }

    private ReadResult<byte[]> read(List<byte[]> keys, ReadOptions options) {
        return cluster.await(dataset.getAllAsync(keys, options));
    }

    private void onAll(Consumer<FakeNode> change) {
        cluster.nodes("").forEach(change);
    }

    private static List<String> text(ReadResult<byte[]> result) {
        return result.values().stream()
                .map(value -> value == null ? "null" : new String(value, UTF_8))
                .toList();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private CacheEntry entryOf(byte[] key) {
        return cache.entries.find(1, null, new byte[][] {key}, new long[] {KeyHash.of(key)})[0];
    }

    /** As good as evicting it. */
    private void outdate(byte[] key) {
        cache.entries.put(new CacheEntry(1, null, key, new Answers(-1, 1), 0), KeyHash.of(key));
    }
}
