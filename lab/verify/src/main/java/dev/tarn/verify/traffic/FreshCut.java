package dev.tarn.verify.traffic;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** For a test's push that is to replace all earlier writes. The cut isn't pinned, so it holds no checkpoint back. */
public final class FreshCut {
    private FreshCut() {}

    public static CompletableFuture<AsOf> take(TarnClient client, String dataset) {
        return Cut.take(client, dataset, Duration.ZERO).thenApply(AsOf::cut);
    }

    public static CompletableFuture<PushJob> begin(TarnClient client, String dataset) {
        return begin(client, dataset, PushOptions.DEFAULT);
    }

    public static CompletableFuture<PushJob> begin(TarnClient client, String dataset, PushOptions options) {
        return take(client, dataset).thenCompose(cut -> PushJob.begin(client, dataset, cut, 0, options));
    }
}
