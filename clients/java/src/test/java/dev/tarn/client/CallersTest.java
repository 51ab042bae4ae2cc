package dev.tarn.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What one caller does with its objects, and what it has seen, changes no answer. */
class CallersTest {
    private final FakeCluster cluster = new FakeCluster();
    private final TarnClient client = cluster.connect();
    private final RawDataset data = client.raw("d");

    @Test
    void aKeyThatIsUsedAgainChangesNoRead() {
        cluster.nodes("-").forEach(node -> node.delayMs = 20);
        byte[] mine = bytes("a");
        var first = data.getAsync(mine, ReadOptions.DEFAULT);
        cluster.loop.runFor(5);
        var other = data.getAsync(bytes("a"), ReadOptions.DEFAULT);
        cluster.loop.runFor(1);
        mine[0] = 'b';
        assertThat(cluster.await(other).value()).asString(UTF_8).isEqualTo("a@1");
        assertThat(cluster.await(first).value()).asString(UTF_8).isEqualTo("a@1");
    }

    @Test
    void aListThatIsUsedAgainChangesNoRead() {
        TarnClient starting =
                TarnClient.start(client.cluster(), "east", cluster.loop, cluster, cluster.log, new Random(1));
        List<byte[]> keys = new ArrayList<>(List.of(bytes("a")));
        var read = starting.raw("d").getAllAsync(keys, ReadOptions.DEFAULT);
        keys.set(0, bytes("b"));
        assertThat(cluster.await(read).values().get(0)).asString(UTF_8).isEqualTo("a@1");
    }

    @Test
    void aHotKeySharesNoCanaryWithAReadThatHasNotSeenIt() {
        cluster.changeDataset(
                "d",
                dataset -> dataset.setCanary(Version.newBuilder().setNumber(2).setPushId(2)));
        cluster.loop.runFor(1_000);
        cluster.nodes("-").forEach(node -> {
            node.delayMs = 20;
            node.canaryVersion = 2;
        });
        Session session = new Session();
        session.observe(client.admin().state().getDatasetsOrThrow("d"), 2, new int[0], new long[0]);
        var inSession = data.getAsync(bytes("a"), ReadOptions.in(session));
        cluster.loop.runFor(5);
        var plain = data.getAsync(bytes("a"), ReadOptions.DEFAULT);
        assertThat(cluster.await(inSession).version()).isEqualTo(2);
        assertThat(cluster.await(plain).version()).isEqualTo(1);
    }

    @Test
    void closedViewsGiveNoArrays() {
        ValueViews views = cluster.await(data.getViewsAsync(List.of(bytes("a")), ReadOptions.DEFAULT));
        views.close();
        assertThatThrownBy(views::toArrays).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aReadEndsAfterAnError() {
        CompletableFuture<?> read = client.servers()
                .read("d", dataset -> List.of(bytes("a")), null, ReadOptions.DEFAULT, views -> {
                    throw new StackOverflowError();
                });
        cluster.assertFails(read, ErrorCode.INTERNAL);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
