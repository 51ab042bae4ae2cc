package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.records.DatasetCodec;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ordinary situations in which a read could give a wrong answer, or fail needlessly. All times are simulated. */
class RightAnswersTest {
    private static final ReadOptions HASTY = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(100));

    private final FakeCluster cluster = new FakeCluster();

    private void set(String nodes, Consumer<FakeNode> change) {
        cluster.nodes(nodes).forEach(change);
    }

    private ReadResult<byte[]> read(TarnClient client, ReadOptions options) {
        return cluster.await(client.raw("d").getAllAsync(keys(50), options));
    }

    private static List<byte[]> encode(String... keys) {
        return Stream.of(keys).map(key -> key.getBytes(UTF_8)).toList();
    }

    @Test
    void everyKindOfAnswerHasItsVersionsLabel() {
        cluster.changeDataset("d", dataset -> {
            dataset.getVersionsBuilderList().forEach(version -> version.setLabel("m42"));
            return dataset;
        });
        ReadResult<byte[]> empty =
                cluster.await(cluster.connect().raw("d").getAllAsync(List.of(), ReadOptions.DEFAULT));

        assertThat(empty.label()).isEqualTo("m42");
        assertThat(empty.withValues(List.of("one")).only().label()).isEqualTo("m42");
        assertThat(Scores.of(empty, List.of()).label()).isEqualTo("m42");
        assertThat(Vectors.of(empty, DatasetCodec.of(empty.dataset()).values().reader(), "v")
                        .label())
                .isEqualTo("m42");
    }

    @Test
    void aLocalReadThatSpeltItsKeysWithoutASchemaTellsASessionOfNoAbsence() {
        Dataset schemaless = Dataset.newBuilder()
                .setId(1)
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
                .build();
        GetReply absent =
                GetReply.of(0, 0, new GetReply.Outcome[] {GetReply.Outcome.ABSENT}, new byte[1][], new long[] {1});

        assertThat(new LocalRead(schemaless, encode("A"), null, ReadOptions.in(new Session()))
                        .result(absent, 0, 0, 0, partition -> null))
                .isNull();
        assertThat(new LocalRead(schemaless, encode("A"), null, ReadOptions.DEFAULT)
                        .result(absent, 0, 0, 0, partition -> null))
                .isNotNull();
    }

    @Test
    void aRepeatedKeyIsReadOnceAndHasOneValue() {
        AtomicInteger lookups = new AtomicInteger();
        set(
                "",
                node -> node.values = (key, version) -> {
                    int lookup = lookups.incrementAndGet();
                    return key.equals("gone") ? null : (key + " " + lookup).getBytes(UTF_8);
                });
        TarnClient client = cluster.connect();
        ReadCache cache = client.newCache(1 << 20, Duration.ofSeconds(1));
        for (ReadOptions options : List.of(ReadOptions.DEFAULT, ReadOptions.DEFAULT.withCache(cache))) {
            lookups.set(0);
            List<byte[]> values = cluster.await(
                            client.raw("d").getAllAsync(encode("a", "b", "gone", "a", "gone", "b"), options))
                    .values();
            assertThat(lookups).hasValue(3);
            assertThat(values.get(0))
                    .startsWith((byte) 'a')
                    .isEqualTo(values.get(3))
                    .isNotSameAs(values.get(3));
            assertThat(values.get(1)).startsWith((byte) 'b').isEqualTo(values.get(5));
            assertThat(values.get(2)).isNull();
            assertThat(values.get(4)).isNull();
        }
    }

    @Test
    void repeatsCountTowardTheSizeOfAReply() {
        set("", node -> node.values = (key, version) -> new byte[1 << 20]);
        List<byte[]> keys = Collections.nCopies(10_000, new byte[1]);
        cluster.assertFails(cluster.connect().raw("d").getAllAsync(keys, ReadOptions.DEFAULT), ErrorCode.TOO_LARGE);
    }

    @Test
    void aNewClientReadsSoonThoughItsRegionIsSilent() {
        set("east", node -> node.silent = true);
        long startMs = cluster.loop.nowMs();
        assertThat(read(cluster.connect(), ReadOptions.DEFAULT).values()).doesNotContainNull();
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(1200);
    }

    @Test
    void aVersionThatOneSessionSawAbroadFailsNoOtherRead() {
        TarnClient client = cluster.connect();
        set("central", node -> node.knownVersion = 2);
        set("west", node -> node.knownVersion = 2);
        Session travelled = Session.fromToken(new SessionToken(1, 2, new long[0]).encode());
        assertThat(read(client, ReadOptions.in(travelled)).version()).isEqualTo(2);
        assertReadsLocally(client);

        // The control state, too, can come from abroad.
        cluster.activate(2);
        cluster.loop.runFor(1000);
        assertReadsLocally(client);
        assertThat(read(client, ReadOptions.DEFAULT).version()).isEqualTo(2);
    }

    @Test
    void aHastyReadLeavesAnUnhealthyRegionOnlyForOneThatItCanReachInTime() {
        TarnClient client = cluster.connect();
        cluster.change(state -> state.putRegions(
                "east",
                state.getRegionsOrThrow("east").toBuilder().setDrained(true).build()));
        cluster.loop.runFor(1000);
        assertReadsLocally(client);

        cluster.loop.runFor(1000);
        int local = cluster.gets("east");
        read(client, HASTY.withTimeout(Duration.ofMillis(2 * FakeCluster.REMOTE_MS + 10)));
        assertThat(cluster.gets("east")).isEqualTo(local);
    }

    private void assertReadsLocally(TarnClient client) {
        for (int i = 0; i < 20; i++) {
            long startMs = cluster.loop.nowMs();
            assertThat(read(client, HASTY).version()).isEqualTo(1);
            assertThat(cluster.loop.nowMs() - startMs).isLessThan(5);
        }
    }

    @Test
    void aRollbackNeverFallsBackToThePushThatItRejected() {
        cluster.activate(2);
        TarnClient client = cluster.connect();
        set("", node -> {
            node.knownVersion = 3;
            node.newestHeldVersion = 2;
        });
        // Whether or not the client knows yet what version 3 is.
        cluster.assertFails(client.raw("d").getAllAsync(keys(50), ReadOptions.DEFAULT), ErrorCode.UNAVAILABLE);
        cluster.changeDataset(
                "d",
                dataset -> dataset.addVersions(Version.newBuilder().setNumber(3).setRollback(true)));
        cluster.assertFails(client.raw("d").getAllAsync(keys(50), ReadOptions.DEFAULT), ErrorCode.UNAVAILABLE);
        cluster.assertFails(client.raw("d").getAllAsync(keys(50), HASTY), ErrorCode.UNAVAILABLE);

        cluster.loop.schedule(3000, () -> set("east", node -> node.newestHeldVersion = 3));
        assertThat(read(client, ReadOptions.DEFAULT).version()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"100, 1000, true", "3000, 1000, false", "100, 100, false"})
    void aReadWaitsAtHomeForARollbackOnlyIfThatMayComeAndTheTripAbroadWouldStillFit(
            long lagMs, long timeoutMs, boolean waits) {
        cluster.activate(2);
        TarnClient client = cluster.connect();
        read(client, ReadOptions.DEFAULT);
        set("", node -> node.knownVersion = 3);
        cluster.changeDataset(
                "d",
                dataset -> dataset.addVersions(Version.newBuilder().setNumber(3).setRollback(true)));
        // Meanwhile the client measures the way abroad.
        cluster.loop.runFor(5_000);
        set("east", node -> {
            node.knownVersion = 2;
            node.lagWhenBehindMs = lagMs;
        });

        assertThat(read(client, ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMs)))
                        .version())
                .isEqualTo(3);
        assertThat(cluster.nodes("east").stream().anyMatch(node -> node.askedWaitMs > 0))
                .isEqualTo(waits);
    }

    @Test
    void wipedServersDoNotAnswerFromTheEmptyVersionBeforeTheFirstPush() {
        cluster.changeDataset(
                "d",
                dataset -> dataset.clearVersions()
                        .addVersions(Version.getDefaultInstance())
                        .addVersions(Version.newBuilder().setNumber(1).setPushId(1)));
        TarnClient client = cluster.connect();
        set("", node -> node.newestHeldVersion = 0);
        cluster.assertFails(client.raw("d").getAllAsync(keys(50), ReadOptions.DEFAULT), ErrorCode.UNAVAILABLE);
        cluster.assertFails(client.raw("d").getAllAsync(keys(50), HASTY), ErrorCode.UNAVAILABLE);

        // Servers that haven't heard of the push do serve that version.
        set("", node -> node.knownVersion = 0);
        assertThat(read(client, ReadOptions.DEFAULT).version()).isZero();
    }
}
