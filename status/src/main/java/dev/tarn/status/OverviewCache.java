package dev.tarn.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.tarn.client.TarnClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets any number of viewers share one overview. While nobody looks, it does nothing. */
public final class OverviewCache {
    private static final Duration MAX_AGE = Duration.ofSeconds(2);

    private final Supplier<CompletableFuture<byte[]>> json;

    public OverviewCache(TarnClient client) {
        json = Suppliers.memoizeWithExpiration(
                () -> Overview.gather(client)
                        .thenApplyAsync(overview -> overview.toJson().toString().getBytes(UTF_8)),
                MAX_AGE);
    }

    public CompletableFuture<byte[]> json() {
        return json.get().copy();
    }
}
