package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.GroupAdmin;
import dev.tarn.client.OutdatedRevisionException;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.StreamEnd;
import dev.tarn.client.VersionAdmin;
import dev.tarn.client.Write;
import dev.tarn.client.WriteRecords;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.HeardDeletions;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.proto.Change;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.proto.StreamRecord;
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
import java.util.Collections;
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
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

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

    final AtomicInteger refusals = new AtomicInteger();
    volatile CallerSocket lastWriter;
    volatile LongSupplier streamLagMs = () -> 40;
    volatile long readMs;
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

    /** A count's read begins only once this has. */
    volatile CompletableFuture<Void> reaching = CompletableFuture.completedFuture(null);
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
    final List<Session> atTheEnd = new CopyOnWriteArrayList<>();
    /** What servers know at the log's end, which the gateway may not have heard. */
    private final Map<String, Dataset> fullest = new ConcurrentHashMap<>();

    private final Map<String, List<StreamRecord>> streams = new HashMap<>();
    private final Map<Session, Integer> readUpTo = new ConcurrentHashMap<>();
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
        fullest.merge(
                name, dataset.build(), (one, other) -> one.getSchemasCount() > other.getSchemasCount() ? one : other);
    }

    /** While replicas lag, reads show no later write, but in a session that has reached the log's end. */
    synchronized void setLagging(boolean lagging) {
        shown = lagging ? new HashMap<>(values) : values;
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String name, Function<KeyCodec, List<byte[]>> keys, View view, ReadOptions options) {
        return CompletableFuture.supplyAsync(() -> lookUp(name, keys, view, options.session()), soon())
                .thenCombine(answering, (result, _) -> result)
                .thenCompose(result -> readMs == 0
                        ? CompletableFuture.completedFuture(result)
                        : new CompletableFuture<ReadResult<byte[]>>()
                                .completeOnTimeout(result, readMs, TimeUnit.MILLISECONDS));
    }

    private synchronized ReadResult<byte[]> lookUp(
            String name, Function<KeyCodec, List<byte[]>> keys, View view, Session session) {
        boolean current = atTheEnd.contains(session);
        if (current) {
            readUpTo.put(session, streams.get(name).size());
        }
        codec(name);
        Dataset dataset = current ? fullest.getOrDefault(name, known(name)) : known(name);
        DatasetCodec codec = DatasetCodec.of(dataset);
        ViewFunction function = view == null ? null : codec.view(view);
        List<byte[]> found = new ArrayList<>();
        for (byte[] key : keys.apply(codec.keys())) {
            byte[] value = (current ? values : shown).get(List.of(name, ByteString.copyFrom(key)));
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
            positions.put(positions.size(), log(name, record));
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

    /** By itself, it is a write that the replicas ignore. Nothing is kept until a caller has asked for an end. */
    synchronized long log(String name, StreamRecord record) {
        List<StreamRecord> stream = streams.getOrDefault(name, new ArrayList<>());
        stream.add(record);
        return stream.size() - 1L;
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
    public synchronized CompletableFuture<StreamEnd> reachEnd(
            String dataset, Function<Dataset, List<byte[]>> keys, Session session) {
        codec(dataset);
        atTheEnd.add(session);
        List<StreamRecord> stream =
                streams.computeIfAbsent(dataset, _ -> Collections.synchronizedList(new ArrayList<>()));
        int end = stream.size();
        return CompletableFuture.supplyAsync(
                        () -> new End(known(dataset), stream, end, () -> readUpTo.getOrDefault(session, 0)), soon())
                .thenCombine(reaching, (reached, _) -> reached);
    }

    private record End(Dataset dataset, List<StreamRecord> stream, int from, LongSupplier readUpTo)
            implements StreamEnd {
        @Override
        public long seenBy(Session session, byte[] key) {
            return readUpTo.getAsLong();
        }

        @Override
        public CompletableFuture<?> readOthers(List<OwnWrite> own, ObjLongConsumer<StreamRecord> reader) {
            IntStream.range(from, stream.size()).forEach(position -> reader.accept(stream.get(position), position));
            return CompletableFuture.completedFuture(null);
        }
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
