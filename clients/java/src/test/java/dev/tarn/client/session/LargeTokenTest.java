package dev.tarn.client.session;

import static dev.tarn.client.FakeCluster.keys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.FakeNode;
import dev.tarn.client.ReadCache;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Horizon;
import dev.tarn.protocol.ErrorCode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session on 4,500 partitions that goes through two gateways' clients as a token. All times are simulated. */
class LargeTokenTest {
    private static final long POSITION = 2_000_000_000L;
    private static final List<byte[]> KEYS = keys(100_000);

    private final FakeCluster cluster = new FakeCluster();
    private final Random random = new Random(1);
    private List<TarnClient> gateways;
    private String token = new Session().token();

    @BeforeEach
    void start() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("wide").setPartitions(4500));
        set("", node -> node.position = POSITION);
        gateways = List.of(cluster.connect(), cluster.connect());
    }

    private void set(String nodes, Consumer<FakeNode> change) {
        cluster.nodes(nodes).forEach(change);
    }

    private List<byte[]> someKeys(int count) {
        return Stream.generate(() -> KEYS.get(random.nextInt(KEYS.size())))
                .limit(count)
                .toList();
    }

    private ReadResult<byte[]> read(TarnClient client) {
        Session session = Session.fromToken(token);
        ReadResult<byte[]> result =
                cluster.await(client.raw("wide").getAllAsync(someKeys(100), ReadOptions.in(session)));
        token = session.token();
        return result;
    }

    /** The session reads twice a second. Returns its longest token. */
    private int browse(int seconds) {
        int longest = 0;
        for (int i = 0; i < 2 * seconds; i++) {
            long startMs = cluster.loop.nowMs();
            read(gateways.get(i % 2));
            assertThat(cluster.loop.nowMs() - startMs).isLessThan(5);
            longest = Math.max(longest, token.length());
            cluster.loop.runFor(500);
        }
        return longest;
    }

    private void moveHorizon(Consumer<Horizon.Builder> change) {
        cluster.change(state -> {
            Dataset.Builder dataset = state.getDatasetsOrThrow("wide").toBuilder();
            change.accept(dataset.getHorizonBuilder().setOffset(state.getNextOffset()));
            state.putDatasets("wide", dataset.build());
        });
    }

    private void moveHorizon(long position) {
        moveHorizon(horizon -> horizon.clearPositions().addAllPositions(Collections.nCopies(4500, position)));
    }

    /** Until the token names no position. */
    private void shorten() {
        browse(2);
        moveHorizon(POSITION);
        browse(5);
        while (token.length() > 100) {
            browse(1);
            read(gateways.get(0));
        }
    }

    @Test
    void theTokenOfASessionThatOnlyWritesIsShortenedToo() {
        browse(5);
        moveHorizon(POSITION);
        cluster.changeDataset("wide", dataset -> dataset.setStreamed(true));
        Session session = Session.fromToken(token);
        for (int i = 0; i < 3; i++) {
            cluster.loop.runFor(2_000);
            cluster.await(gateways.get(0).raw("wide").writeAsync(List.of(), session));
        }
        assertThat(token).hasSizeGreaterThan(1000);
        assertThat(session.token()).hasSizeLessThan(100);
    }

    @Test
    void aTokenNamesOnlyWritesBeyondTheHorizon() {
        assertThat(browse(30)).isGreaterThan(10_000);
        moveHorizon(POSITION);
        browse(5);
        assertThat(browse(30)).isLessThan(1300);

        set("", node -> node.position = POSITION + 1);
        String before = token;
        read(gateways.get(0));
        read(gateways.get(1));
        assertThat(token.length()).isGreaterThan(before.length());
        set("", node -> node.position = POSITION);
        cluster.assertFails(
                start(gateways.get(0), KEYS.subList(0, 5000), ReadOptions.DEFAULT), ErrorCode.SESSION_AHEAD);
    }

    @ParameterizedTest
    @ValueSource(longs = {120_000, 0})
    void aReplicaThatLacksWhatTheTokenLeavesOutNeverAnswersItWhateverLagItClaims(long lagMs) {
        shorten();
        set("", node -> {
            node.position = POSITION - 1;
            node.lagMs = lagMs;
        });
        TarnClient fresh = cluster.connect();
        for (TarnClient client : List.of(gateways.get(0), fresh)) {
            cluster.assertFails(start(client, someKeys(1), ReadOptions.DEFAULT), ErrorCode.SESSION_AHEAD);
        }

        set("west", node -> {
            node.position = POSITION;
            node.lagMs = 900;
        });
        assertThat(read(fresh).lagMs()).isBetween(900L, 2000L);
    }

    @Test
    void aReplicaThatHasItAnswersWhateverItsLagEvenToANewClient() {
        shorten();
        cluster.cutOff = true;
        set("", node -> node.lagMs = 120_000);
        assertThat(read(gateways.get(0)).lagMs()).isGreaterThan(120_000);
        assertThat(read(cluster.connect()).lagMs()).isGreaterThan(120_000);
    }

    @Test
    void replicasThatLagByTenSecondsStillAnswerAtOnce() {
        shorten();
        set("", node -> node.lagMs = 10_000);
        long startMs = cluster.loop.nowMs();
        gateways.forEach(this::read);
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(20);
    }

    @Test
    void aTokenWaitsForAHorizonThatTheClientDoesntKnowYet() {
        token = new SessionToken(2, 1, gateways.get(0).admin().state().getNextOffset(), new Positions()).encode();
        cluster.assertFails(start(gateways.get(0), keys(1), ReadOptions.DEFAULT), ErrorCode.SESSION_AHEAD);

        cluster.loop.schedule(300, () -> moveHorizon(POSITION));
        assertThat(read(gateways.get(0)).values()).hasSize(100);
    }

    @Test
    void aTokenThatWasShortenedBeforeAnAcceptedLossIsRefused() {
        shorten();
        moveHorizon(horizon -> horizon.clearPositions().setResetOffset(horizon.getOffset()));
        cluster.loop.runFor(1000);
        cluster.assertFails(start(gateways.get(0), keys(1), ReadOptions.DEFAULT), ErrorCode.SESSION_AHEAD);

        token = new Session().token();
        assertThat(browse(10)).isGreaterThan(5_000);
    }

    @Test
    void aCacheDoesntAnswerWithWhatMayBeOlderThanTheToken() {
        shorten();
        TarnClient client = gateways.get(0);
        ReadCache cache = client.newCache(1 << 20, Duration.ofSeconds(5));
        ReadOptions cached = ReadOptions.DEFAULT.withCache(cache);
        set("", node -> node.position = POSITION - 1);
        cluster.await(client.raw("wide").getAllAsync(keys(1), cached));
        set("", node -> node.position = POSITION);
        cluster.await(start(client, keys(1), cached));
        assertThat(cache.hits()).isZero();
    }

    private CompletableFuture<?> start(TarnClient client, List<byte[]> keys, ReadOptions base) {
        return client.raw("wide")
                .getAllAsync(keys, new ReadOptions(Session.fromToken(token), Duration.ofSeconds(2), base.cache()));
    }
}
