package dev.tarn.gateway.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.tarn.records.ValueReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * The values of a batch-get as an Arrow stream of one batch: a row for each key, a column for each field, and last the
 * column {@value #FOUND}. The columns are filled straight from the stored bytes.
 */
public final class ArrowStream {
    public static final String MEDIA_TYPE = "application/vnd.apache.arrow.stream";

    private static final String FOUND = "tarn.found";
    private static final int ALIGNMENT = 8;
    private static final int CONTINUATION = -1;

    private final List<Column> columns;
    private final int rows;

    private ArrowStream(List<Column> fields, List<byte @Nullable []> values, Buffer.Allocator allocator) {
        Layouts.Booleans found = new Layouts.Booleans(FOUND, allocator);
        values.forEach(value -> found.add(value != null));
        columns = new ArrayList<>(fields);
        columns.add(found);
        rows = values.size();
    }

    /** A dataset of bytes has the one field, named "value". */
    public static ArrowStream ofBytes(List<byte @Nullable []> values, LongConsumer reserve) {
        Buffer.Allocator allocator = new Buffer.Allocator(reserve, values);
        Layouts.Bytes column = new ArrowColumns(allocator).binary("value");
        for (byte[] value : values) {
            if (value == null) {
                column.addNull();
            } else {
                allocator.begin(value);
                column.add(value);
            }
        }
        return new ArrowStream(List.of(column), values, allocator);
    }

    /** The reader is null if the dataset has no schema yet, and so no rows */
    public static ArrowStream ofRecords(
            List<byte @Nullable []> values, @Nullable ValueReader reader, LongConsumer reserve) throws IOException {
        Buffer.Allocator allocator = new Buffer.Allocator(reserve, values);
        if (reader == null) {
            return new ArrowStream(List.of(), values, allocator);
        }
        Column records = new Layouts.Structs("", new ArrowColumns(allocator).fieldsOf(reader.schema()), allocator);
        BinaryDecoder in = null;
        for (byte[] value : values) {
            if (value == null) {
                records.addNull();
            } else {
                allocator.begin(value);
                ByteBuffer avro = reader.toAvro(value);
                in = DecoderFactory.get()
                        .binaryDecoder(avro.array(), avro.arrayOffset() + avro.position(), avro.remaining(), in);
                records.read(in);
            }
        }
        return new ArrowStream(records.children(), values, allocator);
    }

    /** The metadata goes into the schema */
    public void writeTo(OutputStream out, Map<String, String> metadata) throws IOException {
        writeSchema(out, metadata);
        List<Column> nodes = new ArrayList<>();
        columns.forEach(column -> flatten(column, nodes));
        List<Buffer> buffers =
                nodes.stream().flatMap(node -> node.buffers().stream()).toList();
        writeBatchHead(out, nodes, buffers);
        for (Buffer buffer : buffers) {
            buffer.writeTo(out);
            pad(out, buffer.size());
        }
        writePrefix(out, 0);
    }

    private void writeSchema(OutputStream out, Map<String, String> metadata) throws IOException {
        FlatBufferBuilder builder = new FlatBufferBuilder();
        int fields = Schema.createFieldsVector(
                builder,
                columns.stream().mapToInt(column -> column.describe(builder)).toArray());
        int pairs = Schema.createCustomMetadataVector(
                builder,
                metadata.entrySet().stream()
                        .mapToInt(pair -> KeyValue.createKeyValue(
                                builder, builder.createString(pair.getKey()), builder.createString(pair.getValue())))
                        .toArray());
        writeMessage(
                out,
                builder,
                MessageHeader.Schema,
                Schema.createSchema(builder, Endianness.Little, fields, pairs, 0),
                0);
    }

    /** FlatBuffers builds each vector from its end. */
    private void writeBatchHead(OutputStream out, List<Column> nodes, List<Buffer> buffers) throws IOException {
        FlatBufferBuilder builder = new FlatBufferBuilder();
        RecordBatch.startNodesVector(builder, nodes.size());
        nodes.reversed().forEach(node -> FieldNode.createFieldNode(builder, node.length(), node.nulls()));
        int nodesOffset = builder.endVector();

        long bodyBytes =
                buffers.stream().mapToLong(buffer -> padded(buffer.size())).sum();
        long offset = bodyBytes;
        RecordBatch.startBuffersVector(builder, buffers.size());
        for (Buffer buffer : buffers.reversed()) {
            offset -= padded(buffer.size());
            org.apache.arrow.flatbuf.Buffer.createBuffer(builder, offset, buffer.size());
        }
        int buffersOffset = builder.endVector();
        int batch = RecordBatch.createRecordBatch(builder, rows, nodesOffset, buffersOffset, 0, 0);
        writeMessage(out, builder, MessageHeader.RecordBatch, batch, bodyBytes);
    }

    private static void flatten(Column column, List<Column> nodes) {
        nodes.add(column);
        column.children().forEach(child -> flatten(child, nodes));
    }

    private static void writeMessage(OutputStream out, FlatBufferBuilder builder, byte kind, int header, long bodyBytes)
            throws IOException {
        builder.finish(Message.createMessage(builder, MetadataVersion.V5, kind, header, bodyBytes, 0));
        byte[] message = builder.sizedByteArray();
        writePrefix(out, padded(message.length));
        out.write(message);
        pad(out, message.length);
    }

    /** With a length of 0 it ends the stream. */
    private static void writePrefix(OutputStream out, int length) throws IOException {
        out.write(ByteBuffer.allocate(2 * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(CONTINUATION)
                .putInt(length)
                .array());
    }

    private static void pad(OutputStream out, int written) throws IOException {
        out.write(new byte[padded(written) - written]);
    }

    private static int padded(int bytes) {
        return Math.ceilDiv(bytes, ALIGNMENT) * ALIGNMENT;
    }
}
