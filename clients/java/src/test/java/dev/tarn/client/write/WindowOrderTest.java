package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.Lifetime;
import dev.tarn.log.Log;
import dev.tarn.proto.AppendWindow;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WindowOrderTest {
    @Test
    void anAppendThatThrowsHaltsThoseAfterIt() {
        WindowOrder order = new WindowOrder(new FakeCluster().loop, new Lifetime());
        AppendWindow write =
                AppendWindow.newBuilder().setFromMs(1).setUntilMs(2).build();
        var first = order.append(0, write, () -> {
            throw new IllegalStateException("No producer");
        });
        var second = order.append(0, write, CompletableFuture<Log.Saved>::new);

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedExceptionally();
    }

    /** The first write may have gone on another connection, and reached the log after the second. */
    @Test
    void aLaterAnswerDoesNotShowThatAWindowHadBegun() {
        FakeCluster cluster = new FakeCluster();
        WindowOrder order = new WindowOrder(cluster.loop, new Lifetime());
        AppendWindow write =
                AppendWindow.newBuilder().setFromMs(10).setUntilMs(20).build();
        CompletableFuture<Log.Saved> first = new CompletableFuture<>();
        CompletableFuture<Log.Saved> tooEarly = new CompletableFuture<>();
        var unusedFirst = order.append(0, null, () -> first);
        var unusedSecond = order.append(0, write, () -> tooEarly);
        first.complete(new Log.Saved(1, 11));
        var third = order.append(0, write, () -> CompletableFuture.completedFuture(new Log.Saved(2, 12)));
        tooEarly.complete(new Log.Saved(0, 9));
        cluster.loop.runFor(1);

        assertThat(third).isCompletedExceptionally();
    }
}
