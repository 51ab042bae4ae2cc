package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
        cluster.change(state -> state.setLogId(1));
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("wide").setPartitions(4500));
        cluster.loop.repeat(1000, () -> cluster.change(state -> {}));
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

    /** The session reads twice a second, beside the gateways' other sessions. Returns its longest token. */
    private int browse(int seconds) {
        int longest = 0;
        for (int i = 0; i < 2 * seconds; i++) {
            TarnClient gateway = gateways.get(i % 2);
            cluster.await(gateway.raw("wide").getAllAsync(someKeys(5000), ReadOptions.in(new Session())));
            long startMs = cluster.loop.nowMs();
            read(gateway);
            assertThat(cluster.loop.nowMs() - startMs).isLessThan(5);
            longest = Math.max(longest, token.length());
            cluster.loop.runFor(500);
        }
        return longest;
    }

    @Test
    void aTokenNamesOnlyWritesThatAreNotYetKnownToBeOld() {
        assertThat(browse(35)).isGreaterThan(10_000);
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

    @Test
    void aReplicaThatLacksWhatTheTokenLeavesOutNeverAnswersIt() {
        browse(40);
        while (token.length() > 100) {
            browse(1);
            read(gateways.get(0));
        }
        // They were cut off before the session began.
        set("", node -> {
            node.position = 0;
            node.lagMs = 120_000;
        });
        TarnClient fresh = cluster.connect();
        for (TarnClient client : List.of(gateways.get(0), fresh)) {
            cluster.assertFails(start(client, someKeys(1), ReadOptions.DEFAULT), ErrorCode.SESSION_AHEAD);
        }

        set("west", node -> {
            node.position = POSITION;
            node.lagMs = 900;
        });
        assertThat(read(fresh).lagMs()).isLessThan(2000);
    }

    @Test
    @KnownBug(value = "W12", failsWith = "a read of replicas that lack what the session saw")
    void aReplicaThatUnderstatesItsLagTakesNoSessionBackward() {
        browse(40);
        while (token.length() > 100) {
            browse(1);
            read(gateways.get(0));
        }
        // As after a suspension, in which their monotonic clocks stood still.
        set("", node -> node.position = 0);

        assertThat(catchThrowable(() -> cluster.await(start(gateways.get(0), someKeys(1), ReadOptions.DEFAULT))))
                .as("a read of replicas that lack what the session saw")
                .isInstanceOf(TarnException.class);
    }

    @Test
    void replicasThatLagByTenSecondsStillAnswerAtOnce() {
        browse(40);
        set("", node -> node.lagMs = 10_000);
        long startMs = cluster.loop.nowMs();
        read(gateways.get(0));
        read(gateways.get(1));
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(20);
    }

    @Test
    void aCacheDoesntAnswerWithWhatMayBeOlderThanTheToken() {
        TarnClient client = gateways.get(0);
        ReadCache cache = client.newCache(1 << 20, Duration.ofSeconds(5));
        ReadOptions cached = ReadOptions.DEFAULT.withCache(cache);
        cluster.await(client.raw("wide").getAllAsync(keys(1), cached));
        token = new SessionToken(2, 1, client.admin().state().getNextOffset(), new long[0]).encode();
        cluster.await(start(client, keys(1), cached));
        assertThat(cache.hits()).isZero();
    }

    private CompletableFuture<?> start(TarnClient client, List<byte[]> keys, ReadOptions base) {
        return client.raw("wide")
                .getAllAsync(keys, new ReadOptions(Session.fromToken(token), Duration.ofSeconds(2), base.cache()));
    }
}
