package dev.tarn.gateway.datasets;

import dev.tarn.client.Admin;
import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.Cut;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.GroupAdmin;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.VersionAdmin;
import dev.tarn.client.Write;
import dev.tarn.client.write.WriteCounter;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.rules.Revisions;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import dev.tarn.security.Caller;
import dev.tarn.status.OverviewCache;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The datasets of a real cluster. */
public record ClusterDatasets(TarnClient client, Admin admin, OverviewCache overviews, HeardDeletions deletions)
        implements Datasets, Management {
    private static final Duration CATCH_UP = Duration.ofSeconds(10);

    public ClusterDatasets(TarnClient client) {
        this(client, client.admin(), new OverviewCache(client), new HeardDeletions());
        admin.onState(deletions::note);
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<KeyCodec, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return client.raw(dataset)
                .getAllAsync(current -> keys.apply(DatasetCodec.of(current).keysFor(view)), view, options);
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> write(
            String dataset, Function<DatasetCodec, List<Write>> writes, Session session, CallerSocket peer) {
        return client.raw(dataset).save(current -> writes.apply(DatasetCodec.of(current)), session, peer);
    }

    @Override
    public Management onBehalfOf(CallerSocket peer) {
        return new ClusterDatasets(client, admin.onBehalfOf(peer::refusalUnlessSeen), overviews, deletions);
    }

    @Override
    public CompletableFuture<byte[]> overview(Caller viewer) {
        return overviews.json(viewer);
    }

    @Override
    public CompletableFuture<ClusterState> currentState() {
        return admin.currentState(CATCH_UP);
    }

    @Override
    public boolean mayHaveBeenDeleted(String dataset, long nanos) {
        return !Revisions.holds(admin.state(), dataset, Revisions.absentFrom(offsetAt(nanos)));
    }

    @Override
    public long offsetAt(long nanos) {
        return deletions.offsetAt(nanos);
    }

    @Override
    public CompletableFuture<Dataset> define(DatasetSpec spec, @Nullable String schema, String revision) {
        return admin.defineDataset(spec, schema, revision);
    }

    @Override
    public CompletableFuture<?> delete(String dataset, String revision) {
        return admin.deleteDataset(dataset, revision);
    }

    @Override
    public CompletableFuture<String> cut(String dataset) {
        return Cut.take(client, dataset).thenApply(Cut::text);
    }

    @Override
    public CompletableFuture<WriteCounter.Watch> watch(
            String dataset, Function<Dataset, List<WriteCounter.Planned>> keys, Session session) {
        return client.counter().watch(dataset, keys, session);
    }

    @Override
    public VersionAdmin versions(String dataset) {
        return admin.versions(dataset, Duration.ofSeconds(30));
    }

    @Override
    public ErasureAdmin erasures(String dataset) {
        return admin.erasures(dataset);
    }

    @Override
    public CompletableFuture<?> set(String dataset, SetSettings settings, String revision) {
        return admin.setSettings(dataset, settings, revision);
    }

    @Override
    public GroupAdmin group(String name) {
        return admin.group(name);
    }

    @Override
    public CompletableFuture<Changes> changes(String dataset, ChangeOptions options) {
        return client.changesAsync(dataset, options);
    }

    @Override
    public Dataset known(String dataset) {
        return admin.state().getDatasetsOrDefault(dataset, Dataset.getDefaultInstance());
    }

    @Override
    public CompletableFuture<?> catchUp(long ageMs) {
        return admin.stateLagMs() <= ageMs ? CompletableFuture.completedFuture(null) : admin.currentState(CATCH_UP);
    }
}
