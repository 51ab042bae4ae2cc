package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.tarn.client.RecordWrite;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Keys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The simulated dataset's records. Each field holds the stamp of whatever wrote it, as the history checker expects. */
final class Rows {
    static final String DATASET = "rows";
    /** Few, so that writes keep overwriting each other. */
    static final int KEYS = 8;

    private Rows() {}

    /** The schema, after that many fields have been added to it. */
    static String schema(int addedFields) {
        String fields = Stream.concat(
                        Stream.of("id", "whole", "x", "y"),
                        IntStream.range(0, addedFields).mapToObj(i -> "added" + i))
                .map(name -> "{\"name\":\"" + name + "\",\"type\":\"long\",\"default\":0}")
                .collect(Collectors.joining(","));
        return "{\"type\":\"record\",\"name\":\"Row\",\"fields\":[" + fields + "]}";
    }

    static Map<String, Long> fields(long stamp) {
        return ImmutableMap.of("whole", stamp, "x", stamp, "y", stamp);
    }

    static RecordWrite write(long key, Change change, long stamp) {
        return switch (change) {
            case PUT -> RecordWrite.put(key, fields(stamp));
            case DELETE -> RecordWrite.delete(key);
            case SET_X -> RecordWrite.set(key, Map.of("x", stamp));
            case SET_Y -> RecordWrite.set(key, Map.of("y", stamp));
        };
    }

    /** From the stored form: a schema id, and then Avro's longs, which protobuf's signed varints match. */
    static Answer decode(long key, byte @Nullable [] stored) {
        if (stored == null) {
            return Answer.all(key, Answer.EMPTY);
        }
        try {
            CodedInputStream in = CodedInputStream.newInstance(stored);
            in.readUInt32();
            return new Answer(key, in.readSInt64(), in.readSInt64(), in.readSInt64());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Answer after(Answer before, StreamRecord write) {
        if (write.hasSet()) {
            FieldUpdates set = write.getSet();
            return new Answer(before.key(), before.whole(), field(set, "x", before.x()), field(set, "y", before.y()));
        }
        return decode(
                before.key(),
                write.hasPut() ? PackedValues.unpack(write.getPut().toByteArray()) : null);
    }

    private static long field(FieldUpdates updates, String name, long otherwise) {
        try {
            return updates.containsFields(name)
                    ? updates.getFieldsOrThrow(name).newCodedInput().readSInt64()
                    : otherwise;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Records that every replica must skip. All but the first would show as GARBLED. */
    static List<byte[]> malformed(Dataset dataset, long key) {
        ByteString value = ByteString.copyFrom(DatasetCodec.of(dataset).values().fromJava(fields(Answer.GARBLED)));
        StreamRecord sound = StreamRecord.newBuilder()
                .setFormat(1)
                .setKey(ByteString.copyFrom(Keys.bytes(key)))
                .setPut(value)
                .setSchemaFingerprint(
                        KeyHash.of(dataset.getSchemasList().getLast().getBytes(UTF_8)))
                .build();
        ByteString ofNextSchema = ByteString.copyFrom(new byte[] {(byte) (dataset.getSchemasCount() + 1)})
                .concat(value.substring(1));
        return List.of(
                new byte[] {-1, -1, -1},
                sound.toBuilder().setFormat(StreamRecords.FORMAT + 1).build().toByteArray(),
                sound.toBuilder().setSchemaFingerprint(1).build().toByteArray(),
                sound.toBuilder()
                        .setPut(value.substring(0, value.size() - 1))
                        .build()
                        .toByteArray(),
                sound.toBuilder().setPut(ofNextSchema).build().toByteArray());
    }
}
