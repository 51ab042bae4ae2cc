package dev.tarn.client;

import dev.tarn.records.DatasetCodec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * One change to one record. Keys are as in {@link RecordDataset}. Don't change a record or a map until its write has
 * completed.
 */
public final class RecordWrite {
    final @Nullable Schema schema;
    final Function<DatasetCodec, Write> encoder;

    private RecordWrite(@Nullable Schema schema, Function<DatasetCodec, Write> encoder) {
        this.schema = schema;
        this.encoder = encoder;
    }

    /** Puts a whole row, key columns included. Its schema is registered if it is new and compatible. */
    public static RecordWrite put(GenericRecord row) {
        return new RecordWrite(
                row.getSchema(),
                codec -> Write.put(codec.keys().fromRow(row), codec.values().putFromRecord(row)));
    }

    /** Puts a record that was read, or any other without key columns that a registered schema can hold. */
    public static RecordWrite put(Object key, GenericRecord value) {
        return new RecordWrite(
                null,
                codec -> Write.put(codec.keys().fromJava(key), codec.values().putFromRecord(value)));
    }

    /** Puts a record given by its fields. Those left out take their defaults, or null. */
    public static RecordWrite put(Object key, Map<String, ?> fields) {
        return new RecordWrite(
                null,
                codec -> Write.put(codec.keys().fromJava(key), codec.values().putFromJava(fields)));
    }

    /** Replaces these fields, and keeps the others. */
    public static RecordWrite set(Object key, Map<String, ?> fields) {
        return new RecordWrite(
                null,
                codec -> Write.set(codec.keys().fromJava(key), codec.updates().fromJava(fields)));
    }

    public static RecordWrite delete(Object key) {
        return new RecordWrite(null, codec -> Write.delete(codec.keys().fromJava(key)));
    }

    /** For a dataset with an order column. Later writes with a lower value there than {@code at} are ignored. */
    public static RecordWrite delete(Object key, Object at) {
        return new RecordWrite(
                null,
                codec -> Write.delete(
                        codec.keys().fromJava(key), codec.orderColumn().of(at)));
    }

    /** Adds to these numbers, which are the pushed row's or 0 at first. */
    public static RecordWrite add(Object key, Map<String, ? extends Number> amounts) {
        return new RecordWrite(
                null,
                codec -> Write.add(codec.keys().fromJava(key), codec.updates().amounts(amounts)));
    }

    /** Appends to these lists, each of which then keeps its last so many items. */
    public static RecordWrite append(Object key, Map<String, ? extends List<?>> items, int keepLast) {
        return new RecordWrite(
                null,
                codec ->
                        Write.append(codec.keys().fromJava(key), codec.updates().items(items), keepLast));
    }

    /** See {@link Write#at}. */
    public RecordWrite at(Instant event) {
        return new RecordWrite(schema, encoder.andThen(write -> write.at(event)));
    }

    /** See {@link Write#withLabel}. */
    public RecordWrite withLabel(String label) {
        return new RecordWrite(schema, encoder.andThen(write -> write.withLabel(label)));
    }

    /** See {@link Write#withId}. */
    public RecordWrite withId(String id) {
        return new RecordWrite(schema, encoder.andThen(write -> write.withId(id)));
    }
}
