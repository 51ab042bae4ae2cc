package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.layer.CarriedDeletes;
import dev.tarn.server.layer.CheckpointRows;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** One partition's stores without a server round them. The test hands it the log's records. */
final class BareReplica implements AutoCloseable {
    final StreamStore stream;
    final StreamWriter writer;
    /** All that it has been handed. */
    final List<LogRecord> log = new ArrayList<>();

    long nowMs = 1_000_000;

    private final Path dir;
    private final Dataset dataset;
    private final Sizes sizes;
    private final List<Base> bases = new ArrayList<>();
    private final List<DeltaStore> deltas = new ArrayList<>();

    BareReplica(Path dir, Dataset dataset, Sizes sizes) {
        this.dir = dir;
        this.dataset = dataset;
        this.sizes = sizes;
        stream = StreamStore.open(dir.resolve("stream"), sizes.segment());
        writer = new StreamWriter(stream, () -> dataset, sizes.liveChunk());
    }

    /** A writer that knows the schemas up to this one. */
    Writes under(int schemaId) {
        return new Writes(dataset.toBuilder()
                .clearSchemas()
                .addAllSchemas(dataset.getSchemasList().subList(0, schemaId))
                .build());
    }

    record Writes(Dataset known) {
        StreamRecord.Builder put(String key, Map<String, ?> row) {
            StreamRecord put = record(key)
                    .setPut(ByteString.copyFrom(codec().values().fromJava(row)))
                    .build();
            return StreamRecords.withNewestTies(put, codec()).toBuilder();
        }

        StreamRecord.Builder delete(String key) {
            return record(key).setDelete(true);
        }

        StreamRecord.Builder set(String key, Map<String, ?> fields) {
            return record(key).setSet(codec().updates().fromJava(fields));
        }

        StreamRecord.Builder clear(String key, String field) {
            return set(key, Collections.singletonMap(field, null)).setIfPresent(true);
        }

        StreamRecord.Builder add(String key, Map<String, ?> amounts) {
            return record(key).setAdd(codec().updates().amounts(amounts));
        }

        StreamRecord.Builder append(String key, Map<String, ?> items, int keepLast) {
            return record(key).setAppend(codec().updates().items(items)).setKeepLast(keepLast);
        }

        private DatasetCodec codec() {
            return DatasetCodec.of(known);
        }

        private StreamRecord.Builder record(String key) {
            return StreamRecord.newBuilder()
                    .setKey(ByteString.copyFromUtf8(key))
                    .setSchemaFingerprint(
                            KeyHash.of(known.getSchemasList().getLast().getBytes(UTF_8)));
        }
    }

    long position() {
        return stream.state().position();
    }

    void write(StreamRecord.Builder... records) {
        write(List.of(records));
    }

    /** As one batch of the log. */
    void write(List<StreamRecord.Builder> records) {
        List<LogRecord> batch = new ArrayList<>();
        for (StreamRecord.Builder record : records) {
            record.setFormat(StreamRecords.formatOf(record));
            batch.add(new LogRecord(
                    position() + batch.size(), 1, nowMs, record.build().toByteArray()));
        }
        assertThat(take(batch).skipped()).isEmpty();
    }

    StreamWriter.Written take(List<LogRecord> records) {
        log.addAll(records);
        return writer.write(records, new RecordScreen(dataset, 0), true);
    }

    void compact() {
        while (stream.compact()) {
            // Each step is bounded.
        }
    }

    /** Under the first schema, and as of the stream's end. */
    Beneath push(Map<String, Map<String, ?>> rows) {
        return Beneath.of(base(stored(rows)), position());
    }

    /** With the ordered deletes that a version has now. */
    Beneath pushOver(Layers served, long cut, Map<String, Map<String, ?>> rows) {
        long pushId = 0x0fed_cba9_8765_4321L + bases.size();
        List<byte[][]> stored = stored(rows);
        try (RowCursor cursor = writer.snapshot(served)) {
            CarriedDeletes deletes = cursor.deletesFor(pushId);
            while (deletes.step((key, value) -> stored.add(new byte[][] {key, value}))) {
                // Each step is bounded.
            }
        }
        return new Beneath(base(stored), null, cut, Long.MIN_VALUE, 0, pushId, 0);
    }

    private List<byte[][]> stored(Map<String, Map<String, ?>> rows) {
        List<byte[][]> stored = new ArrayList<>();
        rows.forEach((key, row) -> stored.add(new byte[][] {
            key.getBytes(UTF_8), under(1).put(key, row).getPut().toByteArray()
        }));
        return stored;
    }

    Beneath checkpoint(Layers source, long cut) {
        long mark = 0x1234_5678_9abc_def0L + bases.size();
        List<byte[][]> stored = new ArrayList<>();
        try (CheckpointRows rows = writer.checkpoint(source, mark, cut, sizes)) {
            while (rows.step((key, value) -> stored.add(new byte[][] {key, value}))) {
                // Each step is bounded.
            }
        }
        Beneath old = source.beneath();
        return old.under(new Checkpoint(base(stored), mark), cut, old.eventsFromMs());
    }

    /** The deltas of a version, with nothing folded yet. */
    DeltaStore open(Beneath beneath) {
        deltas.add(DeltaStore.open(dir.resolve("deltas-" + deltas.size()), stream, beneath, sizes));
        return deltas.getLast();
    }

    /** A version that is kept up to date from now on. */
    Layers serve(Beneath beneath) {
        DeltaStore opened = open(beneath);
        attach(writer, opened);
        return opened.layers();
    }

    static void attach(StreamWriter writer, DeltaStore deltas) {
        while (!writer.attach(deltas)) {
            // Each try folds some more.
        }
    }

    RowReader reader(Layers version) {
        return new RowReader(version, DatasetCodec.of(dataset), ColdPagePolicy.MAP);
    }

    @Nullable
    GenericRecord read(Layers version, String key) {
        byte[] value = reader(version).read(key.getBytes(UTF_8)).value();
        return value == null ? null : DatasetCodec.of(dataset).values().toRecord(value);
    }

    Path baseDir(int number) {
        return dir.resolve("base-" + number);
    }

    Base base(List<byte[][]> rows) {
        bases.add(sealedBase(baseDir(bases.size()), rows));
        return bases.getLast();
    }

    /** Of keys and values. */
    static Base sealedBase(Path directory, List<byte[][]> rows) {
        BlockBuilder block = new BlockBuilder(1);
        BaseReply.Builder feed = BaseReply.newBuilder();
        Runnable endBlock = () -> feed.addBlocksBuilder()
                .setOffset(feed.getBlocksCount() - 1)
                .setBlock(ByteString.copyFrom(block.finish()));
        for (byte[][] row : rows) {
            if (!block.fits(row[0], row[1])) {
                endBlock.run();
            }
            block.add(row[0], row[1]);
        }
        if (!block.isEmpty()) {
            endBlock.run();
        }
        feed.setTo(Math.max(1, feed.getBlocksCount()));
        Base base = Base.open(directory);
        base.append(0, feed.build());
        base.seal(
                Manifest.newBuilder()
                        .addAttempts(1)
                        .addPartitions(block.totals().toManifest(feed.getTo()))
                        .build(),
                0);
        return base;
    }

    @Override
    public void close() {
        deltas.forEach(DeltaStore::close);
        writer.close();
        stream.close();
        bases.forEach(Base::close);
    }
}
