package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.GroupAdmin;
import dev.tarn.client.OutdatedRevisionException;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.VersionAdmin;
import dev.tarn.client.Write;
import dev.tarn.client.WriteRecords;
import dev.tarn.client.write.WriteCounter;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.HeardDeletions;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.proto.Change;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.SetSettings;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.WriteCount;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.rules.Revisions;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.ViewFunction;
import dev.tarn.security.Caller;
import dev.tarn.status.Overview;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Stands in for a cluster with the datasets "members" and "blobs". Calls finish late, and out of order. */
final class MemoryDatasets implements Datasets, Management {
    private static final String MEMBER = """
            {"type": "record", "name": "Member", "fields": [
              {"name": "id", "type": "long"},
              {"name": "connections", "type": "int"},
              {"name": "name", "type": ["null", "string"]},
              {"name": "embedding", "type": ["null", {"type": "array", "items": "float"}]}]}""";

    final List<Integer> batchSizes = new CopyOnWriteArrayList<>();
    final List<Session> writeSessions = new CopyOnWriteArrayList<>();

    final AtomicInteger watches = new AtomicInteger();
    final AtomicInteger openWatches = new AtomicInteger();
    final AtomicInteger refusals = new AtomicInteger();
    volatile CallerSocket lastWriter;
    volatile LongSupplier streamLagMs = () -> 40;
    volatile ErrorCode failure;
    volatile int maxValueBytes = Integer.MAX_VALUE;
    /** Asked once for each batch-get. */
    volatile LongSupplier version = () -> 2;

    /** It shows only to a caller that catches up. */
    volatile Runnable unheardChange = () -> {};

    /** What the next definition finds, though its caller has just seen none. */
    volatile Dataset createdByARival;

    /** Reads are answered only once this has ended. */
    volatile CompletableFuture<Void> answering = CompletableFuture.completedFuture(null);

    /** Counts end as this does. */
    volatile CompletableFuture<Void> counting = CompletableFuture.completedFuture(null);
    /** Writes end only once this has. */
    volatile CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);

    volatile Overview overview = LargeCluster.overview(1);

    private final Map<String, Dataset> datasets = new ConcurrentHashMap<>(Map.of(
            "members",
            Dataset.newBuilder()
                    .setId(1)
                    .setSpec(DatasetSpec.newBuilder().addKeyColumns("id"))
                    .addSchemas(MEMBER)
                    .build(),
            "blobs",
            Dataset.newBuilder().setId(2).build()));
    private final Map<List<Object>, byte[]> values = new HashMap<>();
    /** What each write found, by its offset, while any key is watched. */
    private final Map<Long, byte[]> found = new HashMap<>();

    private long nextOffset;
    private final Random random = new Random(5);
    private Map<List<Object>, byte[]> shown = values;
    private final List<Change> deletions = new ArrayList<>();
    private final HeardDeletions heard = new HeardDeletions();

    /** Its key is "id". Each schema is the JSON of its other fields, with single quotes. */
    void putDataset(String name, String... schemas) {
        Dataset.Builder dataset =
                Dataset.newBuilder().setId(3).setSpec(DatasetSpec.newBuilder().addKeyColumns("id"));
        for (String fields : schemas) {
            String schema = "{'type':'record','name':'Row','fields':[{'name':'id','type':'long'}," + fields + "]}";
            dataset.addSchemas(schema.replace('\'', '"'));
        }
        datasets.put(name, dataset.build());
    }

    /** While replicas lag, reads show no later write. */
    synchronized void setLagging(boolean lagging) {
        shown = lagging ? new HashMap<>(values) : values;
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String name, Function<KeyCodec, List<byte[]>> keys, View view, ReadOptions options) {
        return CompletableFuture.supplyAsync(() -> lookUp(name, keys, view), soon())
                .thenCombine(answering, (result, _) -> result);
    }

    private synchronized ReadResult<byte[]> lookUp(String name, Function<KeyCodec, List<byte[]>> keys, View view) {
        DatasetCodec codec = codec(name);
        Dataset dataset = known(name);
        ViewFunction function = view == null ? null : codec.view(view);
        List<byte[]> found = new ArrayList<>();
        for (byte[] key : keys.apply(codec.keys())) {
            byte[] value = shown.get(List.of(name, ByteString.copyFrom(key)));
            found.add(value == null || function == null ? value : function.apply(ByteBuffer.wrap(value)));
        }
        if (found.stream().anyMatch(value -> value != null && value.length > maxValueBytes)) {
            throw new TarnException(ErrorCode.TOO_LARGE, "A row is too large");
        }
        batchSizes.add(found.size());
        return new ReadResult<>(found, version.getAsLong(), 40, streamLagMs.getAsLong(), dataset);
    }

    @Override
    public synchronized CompletableFuture<Map<Integer, Long>> write(
            String name, Function<DatasetCodec, List<Write>> writes, Session session, CallerSocket peer) {
        peer.refusalIfGone().ifPresent(gone -> {
            throw gone;
        });
        DatasetCodec codec = codec(name);
        lastWriter = peer;
        writeSessions.add(session);
        Map<Integer, Long> positions = new HashMap<>();
        for (Write write : writes.apply(codec)) {
            StreamRecord record = WriteRecords.of(write);
            if (openWatches.get() > 0) {
                found.put(nextOffset, values.get(List.of(name, record.getKey())));
            }
            positions.put(positions.size(), nextOffset++);
            values.compute(List.of(name, record.getKey()), (key, before) -> switch (record.getChangeCase()) {
                case PUT -> PackedValues.unpack(record.getPut().toByteArray());
                case SET ->
                    before == null && record.getIfPresent()
                            ? null
                            : codec.updates().merge(before, List.of(record.getSet()));
                default -> null;
            });
        }
        return saving.thenRunAsync(
                        () -> peer.refusalIfGone().ifPresent(gone -> {
                            throw gone;
                        }),
                        soon())
                .thenApply(_ -> positions);
    }

    @Override
    public Management onBehalfOf(CallerSocket peer) {
        return this;
    }

    @Override
    public CompletableFuture<byte[]> overview(Caller viewer) {
        return CompletableFuture.completedFuture(overview.toJson().toString().getBytes(UTF_8));
    }

    synchronized void put(String name, Dataset dataset) {
        datasets.put(name, dataset);
    }

    synchronized void remove(String name) {
        datasets.remove(name);
        deletions.add(
                Change.newBuilder().setTarget(name).setOffset(deletions.size()).build());
        heard.note(state());
    }

    private synchronized ClusterState state() {
        return ClusterState.newBuilder()
                .putAllDatasets(datasets)
                .addAllDeletions(deletions)
                .setNextOffset(deletions.size())
                .build();
    }

    @Override
    public CompletableFuture<ClusterState> currentState() {
        return CompletableFuture.completedFuture(state());
    }

    @Override
    public boolean mayHaveBeenDeleted(String dataset, long nanos) {
        return !Revisions.holds(state(), dataset, Revisions.absentFrom(offsetAt(nanos)));
    }

    @Override
    public long offsetAt(long nanos) {
        return heard.offsetAt(nanos);
    }

    /** Each definition is a change. */
    @Override
    public CompletableFuture<Dataset> define(DatasetSpec spec, String schema, String revision) {
        if (createdByARival != null) {
            put(spec.getName(), createdByARival);
            return CompletableFuture.completedFuture(createdByARival);
        }
        return at(spec.getName(), revision).thenApply(_ -> {
            put(spec.getName(), Dataset.newBuilder().setId(4).setSpec(spec).build());
            return known(spec.getName());
        });
    }

    @Override
    public CompletableFuture<?> delete(String name, String revision) {
        return at(name, revision).thenRun(() -> remove(name));
    }

    private CompletableFuture<?> at(String name, String revision) {
        return Revisions.holds(state(), name, revision)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new OutdatedRevisionException(name));
    }

    @Override
    public CompletableFuture<String> cut(String name) {
        return CompletableFuture.completedFuture("cut1-" + known(name).getId());
    }

    @Override
    public synchronized CompletableFuture<WriteCounter.Watch> watch(
            String name, Function<Dataset, List<WriteCounter.Planned>> keys, Session session) {
        codec(name);
        Dataset dataset = known(name);
        var _ = keys.apply(dataset);
        watches.incrementAndGet();
        openWatches.incrementAndGet();
        return CompletableFuture.supplyAsync(
                () -> new WriteCounter.Watch() {
                    @Override
                    public Dataset dataset() {
                        return dataset;
                    }

                    @Override
                    public List<CompletableFuture<WriteCount>> count(List<SavedWrite> writes) {
                        openWatches.decrementAndGet();
                        return writes.stream()
                                .map(write -> counting.thenApply(_ -> countOf(name, write)))
                                .toList();
                    }
                },
                soon());
    }

    private synchronized WriteCount countOf(String name, SavedWrite write) {
        DatasetCodec codec = DatasetCodec.of(known(name));
        byte[] row = found.get(write.getOffset());
        List<String> fields = codec.shownFields(write.getFieldsList());
        long filled = row == null || fields.isEmpty()
                ? 0
                : codec.values().reader().cells(row).stream()
                        .filter(cell -> fields.contains(cell.field().name()))
                        .count();
        return WriteCount.newBuilder()
                .setHadRow(row != null)
                .setFilledFields((int) filled)
                .build();
    }

    @Override
    public VersionAdmin versions(String dataset) {
        throw new TarnException(ErrorCode.NOT_FOUND, dataset + " has no pushes");
    }

    @Override
    public ErasureAdmin erasures(String dataset) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> set(String dataset, SetSettings settings, String revision) {
        throw new UnsupportedOperationException("Only a real cluster has settings");
    }

    @Override
    public GroupAdmin group(String name) {
        throw new TarnException(ErrorCode.NOT_FOUND, "There is no group named " + name);
    }

    @Override
    public CompletableFuture<Changes> changes(String dataset, ChangeOptions options) {
        throw new UnsupportedOperationException("Changes need servers");
    }

    @Override
    public Dataset known(String name) {
        return datasets.getOrDefault(name, Dataset.getDefaultInstance());
    }

    @Override
    public CompletableFuture<?> catchUp(long ageMs) {
        return CompletableFuture.runAsync(unheardChange, soon());
    }

    private DatasetCodec codec(String name) {
        if (failure != null || known(name).getId() == 0) {
            refusals.incrementAndGet();
            throw new TarnException(failure != null ? failure : ErrorCode.NOT_FOUND, "No luck with " + name);
        }
        return DatasetCodec.of(datasets.get(name));
    }

    private Executor soon() {
        return CompletableFuture.delayedExecutor(random.nextInt(3), TimeUnit.MILLISECONDS);
    }
}
