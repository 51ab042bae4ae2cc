package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.Log;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.StreamRecord;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WindowOrderTest {
    @Test
    void anAppendThatThrowsHaltsThoseAfterIt() {
        WindowOrder order = new WindowOrder(new FakeCluster().loop, new Lifetime());
        StreamRecord write = StreamRecord.newBuilder()
                .setWindow(AppendWindow.newBuilder().setFromMs(1).setUntilMs(2))
                .build();
        var first = order.append(0, write, () -> {
            throw new IllegalStateException("No producer");
        });
        var second = order.append(0, write, CompletableFuture<Log.Saved>::new);

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedExceptionally();
    }
}
