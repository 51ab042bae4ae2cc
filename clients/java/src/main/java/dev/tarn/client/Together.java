package dev.tarn.client;

import com.google.common.base.Preconditions;
import dev.tarn.proto.Dataset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of several reads. Those whose datasets are in the same group all get the same version. Any other is read as usual. Reads that name a version or a label get what they name, so give each of them the same.
 *
 * <pre>{@code
 * Together call = client.together();
 * var member = call.add("members", ReadOptions.DEFAULT, options -> members.getAllAsync(List.of(17), options));
 * var items = call.add("items", ReadOptions.DEFAULT, options -> catalog.getAllAsync(candidates, options));
 * TarnClient.await(call.send());
 * }</pre>
 *
 * <p>It is for one thread, and for one call.
 */
public final class Together {
    /** The reads that must get one version. */
    private record Agreement(String group, @Nullable KeptVersion kept) {}

    private final Function<String, Dataset> datasets;
    private final LongSupplier nowMs;
    private final Map<Agreement, GroupRead> groups = new LinkedHashMap<>();
    private final List<CompletableFuture<?>> results = new ArrayList<>();
    private boolean sent;

    /** @param datasets gives the default instance for an unknown name */
    @Internal
    public Together(Function<String, Dataset> datasets, LongSupplier nowMs) {
        this.datasets = datasets;
        this.nowMs = nowMs;
    }

    /**
     * Adds a read, whose result comes once the call has been sent.
     *
     * @param read starts one read of that dataset, with exactly the options that it is given. It may be called again, on any thread
     */
    public <R> CompletableFuture<R> add(
            String dataset, ReadOptions options, Function<ReadOptions, CompletableFuture<R>> read) {
        Preconditions.checkState(!sent, "The call has been sent");
        Dataset known = datasets.apply(dataset);
        KeptVersion kept = options.kept();
        CompletableFuture<R> result =
                known.getGroup().isEmpty() || options.heldPush() != 0 || (kept != null && kept.label() == null)
                        ? read.apply(options)
                        : groups.computeIfAbsent(
                                        new Agreement(known.getGroup(), kept),
                                        unused -> new GroupRead(
                                                known, () -> datasets.apply(dataset), nowMs, kept != null))
                                .add(options, read);
        results.add(result);
        return result;
    }

    /** Completes once every read has. It fails if any does, and a group's reads all fail together. */
    public CompletableFuture<Void> send() {
        Preconditions.checkState(!sent, "The call has been sent");
        sent = true;
        groups.values().forEach(GroupRead::start);
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    }
}
