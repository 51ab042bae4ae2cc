package dev.tarn.gateway.redis;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.StreamRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.avro.Schema;
import org.apache.avro.io.DecoderFactory;

/**
 * What another's write does to a row, as far as a Redis count can tell.
 *
 * @param fields whether each field that it writes then has a value, by its present name
 * @param certain false if only a replica knows whether it counts
 */
public record RivalWrite(long position, Kind kind, Map<String, Boolean> fields, boolean certain) {
    public enum Kind {
        PUT,
        DELETE,
        UPDATE,
        UPDATE_IF_PRESENT,
        UNREADABLE
    }

    private record Decoded(StreamRecord write, int shownSchema, Optional<RivalWrite> rival) {}

    /** Every waiting connection is given the same record in turn. */
    private static final ThreadLocal<Decoded> LAST = new ThreadLocal<>();

    /** Empty for a record that writes no row. */
    @SuppressWarnings("ReferenceEquality")
    static Optional<RivalWrite> of(StreamRecord write, long position, Dataset dataset, Predicate<String> counted) {
        Decoded last = LAST.get();
        int shownSchema = PushSchemas.newestShown(dataset);
        if (last == null || last.write != write || last.shownSchema != shownSchema) {
            last = new Decoded(write, shownSchema, decode(write, position, dataset));
            LAST.set(last);
        }
        return last.rival.map(rival -> rival.kind != Kind.PUT
                ? rival
                : new RivalWrite(
                        position, Kind.PUT, Map.copyOf(Maps.filterKeys(rival.fields, counted::test)), rival.certain));
    }

    private static Optional<RivalWrite> decode(StreamRecord write, long position, Dataset dataset) {
        Kind kind = switch (write.getChangeCase()) {
            case PUT -> Kind.PUT;
            case DELETE -> Kind.DELETE;
            case SET, ADD, APPEND -> write.getIfPresent() ? Kind.UPDATE_IF_PRESENT : Kind.UPDATE;
            default -> null;
        };
        if (kind == null) {
            return Optional.empty();
        }
        boolean certain = write.getIdBytes().isEmpty()
                && write.getMarksCount() == 0
                && write.getLabel().isEmpty()
                && !write.hasEventMs()
                && dataset.getSpec().getOrderBy().isEmpty();
        try {
            return Optional.of(new RivalWrite(position, kind, fields(write, DatasetCodec.of(dataset)), certain));
        } catch (RuntimeException malformedOrOfANewerSchema) {
            return Optional.of(new RivalWrite(position, Kind.UNREADABLE, Map.of(), false));
        }
    }

    private static Map<String, Boolean> fields(StreamRecord write, DatasetCodec codec) {
        Map<String, Boolean> fields = new HashMap<>();
        if (codec.isBytes() || write.hasDelete()) {
            return fields;
        }
        if (write.hasPut()) {
            byte[] value = ByteString.copyFrom(StreamRecords.row(write)).toByteArray();
            codec.values().reader().cells(value).stream()
                    .map(cell -> cell.field().name())
                    .forEach(name -> fields.put(name, true));
            return fields;
        }
        return fields(StreamRecords.fields(write), write.hasSet(), codec);
    }

    /** Whether each field has a value after this set, or after this addition or append. */
    static Map<String, Boolean> fields(FieldUpdates updates, boolean sets, DatasetCodec codec) {
        Map<String, Boolean> fields = new HashMap<>();
        Schema written = codec.schemas().value(updates.getSchemaId());
        for (Map.Entry<String, ByteString> update : updates.getFieldsMap().entrySet()) {
            Schema.Field shown = Names.find(codec.schemas().newestValue(), update.getKey());
            if (shown != null) {
                Schema type = written.getField(update.getKey()).schema();
                fields.put(shown.name(), !sets || !isNull(type, update.getValue()));
            }
        }
        return fields;
    }

    private static boolean isNull(Schema type, ByteString value) {
        try {
            Schema branch = type.isUnion()
                    ? type.getTypes()
                            .get(DecoderFactory.get()
                                    .directBinaryDecoder(value.newInput(), null)
                                    .readIndex())
                    : type;
            return branch.getType() == Schema.Type.NULL;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
