package dev.tarn.records;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Suppliers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DecoderFactory;

/** Reads values that any registered schema wrote, under one schema. Thread-safe. */
public final class ValueReader {
    private final Schemas schemas;
    private final IntFunction<Schema> writerById;
    private final Supplier<Schema> reader;
    private final Supplier<DatumReader<GenericRecord>> records;
    private final Map<Integer, Schema> checkedWriters = new ConcurrentHashMap<>();

    /** The reader's schema comes late, because a dataset may have none. */
    ValueReader(Schemas schemas, IntFunction<Schema> writerById, Supplier<Schema> reader) {
        this.schemas = schemas;
        this.writerById = writerById;
        this.reader = Suppliers.memoize(reader::get);
        records = Suppliers.memoize(() -> new GenericDatumReader<>(schema(), schema(), new GenericData()));
    }

    /** Of the records that it gives. */
    public Schema schema() {
        return reader.get();
    }

    public GenericRecord toRecord(byte[] value) {
        Cursor in = open(value);
        ByteBuffer bytes = in.buffer();
        int length = bytes.limit() - in.position();
        try {
            return records.get()
                    .read(
                            null,
                            DecoderFactory.get()
                                    .binaryDecoder(bytes.array(), bytes.arrayOffset() + in.position(), length, null));
        } catch (IOException e) {
            throw Cursor.malformed(e.toString());
        }
    }

    public void writeJson(byte[] value, JsonGenerator json) throws IOException {
        if (schemas.isBytes()) {
            JsonWriter.writeBase64(value, json);
        } else {
            JsonWriter.write(schema(), open(value), json);
        }
    }

    /** As UTF-8. */
    public byte[] toJson(byte[] value) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(2 * value.length);
        Json.write(json -> writeJson(value, json), out);
        return out.toByteArray();
    }

    /** The JSON of each field, in the order of {@link #schema}. */
    public List<byte[]> toJsonFields(byte[] value) {
        Cursor in = open(value);
        List<byte[]> fields = new ArrayList<>();
        for (Schema.Field field : schema().getFields()) {
            fields.add(Json.write(json -> JsonWriter.write(field.schema(), in, json)));
        }
        return fields;
    }

    private Cursor open(byte[] value) {
        Schema target = schema();
        Cursor in = new Cursor(value);
        return Transcoder.resolve(checkedWriters.computeIfAbsent(in.readSchemaId(), this::checkedWriter), target, in);
    }

    private Schema checkedWriter(int id) {
        Schema writer = writerById.apply(id);
        SchemaRules.checkReadable(writer, schema(), "the reader's schema", "schema " + id);
        return writer;
    }
}
