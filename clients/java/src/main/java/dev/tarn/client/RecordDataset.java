package dev.tarn.client;

import static dev.tarn.client.TarnClient.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tarn.client.write.Writer;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.records.ValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * A dataset of Avro records. A key is its column's Java value or text, or a List of those for a composite key. A value
 * is the row without its key columns, under the dataset's newest schema unless {@link #as} or {@link #select} says
 * otherwise. A blocking write throws unless all of it is saved; an async one reports its outcome in the result.
 */
public final class RecordDataset {
    private final String name;
    private final ReadSource reader;
    private final Writer writer;
    private final @Nullable View view;
    private final Function<ValueCodec, ValueReader> decoding;

    RecordDataset(String name, ReadSource reader, Writer writer) {
        this(name, reader, writer, null, ValueCodec::reader);
    }

    private RecordDataset(
            String name,
            ReadSource reader,
            Writer writer,
            @Nullable View view,
            Function<ValueCodec, ValueReader> decoding) {
        this.name = name;
        this.reader = reader;
        this.writer = writer;
        this.view = view;
        this.decoding = decoding;
    }

    /** The same dataset, read whole under the caller's own schema of the row or the value. */
    public RecordDataset as(Schema schema) {
        return new RecordDataset(name, reader, writer, null, values -> values.reader(schema));
    }

    /** The same dataset, of which servers return only these fields. */
    public RecordDataset select(String... fields) {
        List<String> names = List.of(fields);
        return new RecordDataset(name, reader, writer, new View.Fields(names), values -> values.reader(names));
    }

    public ValueResult<GenericRecord> get(Object key) {
        return get(key, ReadOptions.DEFAULT);
    }

    public ValueResult<GenericRecord> get(Object key, ReadOptions options) {
        return getAll(Collections.singletonList(key), options).only();
    }

    public CompletableFuture<ValueResult<GenericRecord>> getAsync(Object key, ReadOptions options) {
        return getAllAsync(Collections.singletonList(key), options).thenApply(ReadResult::only);
    }

    public ReadResult<GenericRecord> getAll(List<?> keys) {
        return getAll(keys, ReadOptions.DEFAULT);
    }

    public ReadResult<GenericRecord> getAll(List<?> keys, ReadOptions options) {
        return records(reader.readBlocking(name, encoder(keys, view), view, options));
    }

    /** Each record is decoded when it is first taken from the result. */
    public CompletableFuture<ReadResult<GenericRecord>> getAllAsync(List<?> keys, ReadOptions options) {
        return read(keys, view, options).thenApply(this::records);
    }

    private ReadResult<GenericRecord> records(ReadResult<byte[]> raw) {
        ValueReader records = decoding.apply(codec(raw.dataset()).values());
        return raw.withValues(new LazyValues<>(raw.values().size(), key -> {
            byte[] value = raw.values().get(key);
            return value == null ? null : records.toRecord(value);
        }));
    }

    /** Reads one vector field of each key into a single array of floats. Servers send only that field. */
    public Vectors getVectors(List<?> keys, String field) {
        return await(getVectorsAsync(keys, field, ReadOptions.DEFAULT));
    }

    public CompletableFuture<Vectors> getVectorsAsync(List<?> keys, String field, ReadOptions options) {
        List<String> names = List.of(field);
        return read(keys, new View.Fields(names), options).thenApply(raw -> {
            ValueReader vectors = codec(raw.dataset()).values().reader(names);
            var unused = vectors.vectorField(field);
            return Vectors.of(raw, vectors, field);
        });
    }

    /** One key's vector. Its value is null if the key is absent or its vector is null or empty. */
    public ValueResult<float[]> getVector(Object key, String field, ReadOptions options) {
        Vectors one = await(getVectorsAsync(Collections.singletonList(key), field, options));
        return new ValueResult<>(one.get(0), one.version(), one.lagMs(), one.label());
    }

    /** Has the servers score each key's vector field against the query. See {@link Scores#top}. */
    public Scores score(List<?> keys, String field, View.Metric metric, float[] query) {
        return await(scoreAsync(keys, field, metric, query, ReadOptions.DEFAULT));
    }

    public CompletableFuture<Scores> scoreAsync(
            List<?> keys, String field, View.Metric metric, float[] query, ReadOptions options) {
        View wanted = new View.Score(field, metric, query.clone());
        Function<Dataset, List<byte[]>> encoder = encoder(keys, wanted);
        AtomicReference<List<byte[]>> encoded = new AtomicReference<>(List.of());
        return reader.read(name, dataset -> encoded.updateAndGet(before -> encoder.apply(dataset)), wanted, options)
                .thenApply(raw -> Scores.of(raw, requireNonNull(encoded.get())));
    }

    /** All rows whose keys begin with the prefix, which has exactly the columns that the dataset is placed by. */
    public ListResult<GenericRecord> list(Object prefix) {
        return list(prefix, Listing.ALL, ReadOptions.DEFAULT);
    }

    public ListResult<GenericRecord> list(Object prefix, Listing listing, ReadOptions options) {
        View rows = listing.of(view);
        return listed(
                records(reader.readBlocking(name, encoder(Collections.singletonList(prefix), rows), rows, options)));
    }

    public CompletableFuture<ListResult<GenericRecord>> listAsync(Object prefix, Listing listing, ReadOptions options) {
        return read(Collections.singletonList(prefix), listing.of(view), options)
                .thenApply(raw -> listed(records(raw)));
    }

    /** The k rows of the prefix whose vectors score highest, best first, with their scores. Rows without a score are left out. */
    public ListResult<Float> top(int k, Object prefix, String field, View.Metric metric, float[] query) {
        return await(topAsync(k, prefix, field, metric, query, ReadOptions.DEFAULT));
    }

    public CompletableFuture<ListResult<Float>> topAsync(
            int k, Object prefix, String field, View.Metric metric, float[] query, ReadOptions options) {
        View rows = Listing.ALL.limit(k).of(new View.Score(field, metric, query.clone()));
        return read(Collections.singletonList(prefix), rows, options)
                .thenApply(raw ->
                        listed(raw.withValues(Scores.of(raw, raw.listedKeys()).values())));
    }

    private <V> ListResult<V> listed(ReadResult<V> rows) {
        KeyCodec keys = codec(rows.dataset()).keys();
        return new ListResult<>(
                Lists.transform(rows.listedKeys(), keys::toJava),
                Lists.transform(rows.values(), Objects::requireNonNull),
                rows.version(),
                rows.lagMs(),
                rows.streamLagMs(),
                rows.label());
    }

    private CompletableFuture<ReadResult<byte[]>> read(List<?> keys, @Nullable View wanted, ReadOptions options) {
        return reader.read(name, encoder(keys, wanted), wanted, options);
    }

    private Function<Dataset, List<byte[]>> encoder(List<?> keys, @Nullable View wanted) {
        List<Object> copy = new ArrayList<>(keys);
        copy.replaceAll(RecordDataset::own);
        return dataset -> encode(copy, wanted, codec(dataset));
    }

    /** The caller may use its arrays, buffers and lists again while the read is under way. */
    private static Object own(Object key) {
        if (key instanceof byte[] bytes) {
            return bytes.clone();
        }
        if (key instanceof ByteBuffer bytes) {
            return ByteString.copyFrom(bytes.duplicate()).toByteArray();
        }
        if (key instanceof Utf8 text) {
            return new Utf8(text);
        }
        if (key instanceof CharSequence text) {
            return text.toString();
        }
        if (key instanceof Object[] parts) {
            return own(Arrays.asList(parts));
        }
        return key instanceof List<?> parts
                ? parts.stream().map(RecordDataset::own).toList()
                : key;
    }

    private static List<byte[]> encode(List<?> keys, @Nullable View wanted, DatasetCodec codec) {
        KeyCodec keyCodec = codec.keysFor(wanted);
        List<byte[]> encoded = new ArrayList<>(keys.size());
        for (Object key : keys) {
            encoded.add(keyCodec.fromJava(key));
        }
        return encoded;
    }

    /** See {@link RecordWrite#put(GenericRecord)}. */
    public void put(GenericRecord row) {
        write(List.of(RecordWrite.put(row)));
    }

    public void put(Object key, Map<String, ?> fields) {
        write(List.of(RecordWrite.put(key, fields)));
    }

    /** Replaces these fields, and keeps the others. */
    public void set(Object key, Map<String, ?> fields) {
        write(List.of(RecordWrite.set(key, fields)));
    }

    public void delete(Object key) {
        write(List.of(RecordWrite.delete(key)));
    }

    public void write(List<RecordWrite> writes) {
        writer.requireMayBlock();
        await(writeAsync(writes)).requireSaved();
    }

    /** Checks the whole batch, then sends it. One client's writes to a key are saved in the order of its calls. */
    public CompletableFuture<WriteResult> writeAsync(List<RecordWrite> writes) {
        return writeAsync(writes, null);
    }

    /** Later reads in the session show the writes that were saved. */
    public CompletableFuture<WriteResult> writeAsync(List<RecordWrite> writes, @Nullable Session session) {
        List<RecordWrite> copy = List.copyOf(writes);
        List<Schema> schemas = copy.stream()
                .map(write -> write.schema)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        Function<Dataset, List<Write>> encoder = dataset -> {
            DatasetCodec codec = codec(dataset);
            return copy.stream()
                    .map(write -> write.encoder.apply(codec))
                    .map(new Write.Room(Limits.REQUEST_BYTES)::take)
                    .toList();
        };
        return WriteFuture.of(writer.write(name, schemas, encoder, session));
    }

    private DatasetCodec codec(Dataset dataset) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        if (codec.isBytes()) {
            throw new TarnException(ErrorCode.INVALID, "Dataset " + name + " holds opaque bytes; use TarnClient.raw");
        }
        return codec;
    }
}
