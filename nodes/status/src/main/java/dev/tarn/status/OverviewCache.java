package dev.tarn.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.tarn.client.TarnClient;
import dev.tarn.security.Caller;
import dev.tarn.security.Redaction;
import dev.tarn.security.Rights;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets any number of viewers share one overview, each seeing what its rights allow. While nobody looks, it does nothing. */
public final class OverviewCache {
    private static final Duration MAX_AGE = Duration.ofSeconds(2);

    private record Gathered(CompletableFuture<Overview> overview, Map<Rights, CompletableFuture<byte[]>> json) {}

    private final Supplier<Gathered> latest;

    public OverviewCache(TarnClient client) {
        latest = Suppliers.memoizeWithExpiration(
                () -> new Gathered(Overview.gather(client), new ConcurrentHashMap<>()), MAX_AGE);
    }

    public CompletableFuture<byte[]> json(Caller viewer) {
        Gathered gathered = latest.get();
        return gathered.json()
                .computeIfAbsent(
                        viewer.rights(), rights -> gathered.overview().thenApplyAsync(all -> render(all, viewer)))
                .copy();
    }

    private static byte[] render(Overview all, Caller viewer) {
        // Reports name their datasets, so no id needs looking up.
        Redaction redaction = new Redaction(viewer, id -> null);
        Overview visible = new Overview(
                all.cluster(),
                redaction.apply(all.state()),
                Map.copyOf(Maps.transformValues(all.reports(), redaction::apply)));
        return visible.toJson().toString().getBytes(UTF_8);
    }
}
