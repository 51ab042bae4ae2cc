package dev.tarn.server.delta;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.OffsetUpdates;
import dev.tarn.proto.Part;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.RowEditor;
import dev.tarn.records.UpdateCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.store.stream.StoredWrites;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lays a delta's changes over a row. */
public final class FieldChanges {
    private FieldChanges() {}

    /**
     * Null for a key that is absent.
     *
     * @param ifUnfinished gives the result for a row that lacks a required field, which is otherwise absent too
     */
    public static byte @Nullable [] apply(
            byte @Nullable [] row,
            Delta delta,
            Function<Part, ByteString> load,
            DatasetCodec codec,
            @Nullable Function<RowEditor, byte[]> ifUnfinished) {
        List<FieldChange> changes = delta.getChangesList();
        if (row != null && codec.updates().isUnfinished(row, 0, row.length)) {
            return changes.isEmpty() && ifUnfinished == null
                    ? null
                    : apply(null, afterUnfinished(row, delta), load, codec, ifUnfinished);
        }
        if (changes.isEmpty()) {
            return row;
        }
        if (row != null) {
            known(ValueCodec.schemaId(ByteBuffer.wrap(row)), codec);
        }
        delta.getSchemaIdsList().forEach(id -> known(id, codec));
        RowEditor editor = codec.updates().edit(row == null ? null : ByteBuffer.wrap(row), delta.getSchemaIdsList());
        for (FieldChange change : changes) {
            if (change.hasSet()) {
                FieldValue set = change.getSet();
                editor.set(known(set.getSchemaId(), codec), set.getName(), buffer(set, load));
            }
            for (FieldTotal total : change.getTotalsList()) {
                known(total.getSchemaId(), codec);
                editor.add(total);
            }
            if (change.getItemsCount() > 0) {
                List<FieldValue> runs = ItemRuns.expand(change.getItemsList(), load);
                runs.forEach(run -> known(run.getSchemaId(), codec));
                editor.append(
                        runs.stream().map(run -> ItemRuns.array(run, load)).toList(), change.getKeep());
            }
        }
        byte[] built = editor.build();
        return built != null || ifUnfinished == null ? built : ifUnfinished.apply(editor);
    }

    /** The delta with its large changes to other fields replaced by sets of their types' smallest values. */
    public static Delta only(List<String> fields, Delta delta, DatasetCodec codec) {
        Set<String> wanted = fields.stream()
                .flatMap(name -> Stream.concat(Stream.of(name), codec.updates().shownColumn(name).stream()))
                .map(FieldChanges::caseless)
                .collect(toCollection(HashSet::new));
        Delta.Builder some = delta.toBuilder().clearChanges();
        for (FieldChange change : delta.getChangesList()) {
            FieldValue last = change.getItemsCount() > 0 ? change.getItemsList().getLast() : change.getSet();
            if (last.getValue().getSize() == 0
                    || wanted.contains(caseless(change.getColumn()))
                    || wanted.contains(caseless(last.getName()))) {
                some.addChanges(change);
                continue;
            }
            Part smallest = StoredWrites.inline(
                    unsafeWrap(codec.updates().smallest(known(last.getSchemaId(), codec), last.getName())));
            some.addChanges(
                    FieldChange.newBuilder().setSet(last.toBuilder().clearRuns().setValue(smallest)));
        }
        return some.build();
    }

    /** A small delta with all its parts inline, which leaves the same fields null and has the same order. */
    static Delta hollow(Delta delta, Function<Part, ByteString> load, DatasetCodec codec) {
        Delta.Builder small = delta.toBuilder();
        if (delta.hasRow()) {
            byte[] row = hollow(PackedValues.unpack(load.apply(delta.getRow()).toByteArray()), codec);
            small.setRow(StoredWrites.inline(unsafeWrap(PackedValues.escape(row))));
        }
        for (FieldChange.Builder change : small.getChangesBuilderList()) {
            boolean appends = change.getItemsCount() > 0;
            if (appends || change.hasSet()) {
                FieldValue last = appends ? change.getItemsList().getLast() : change.getSet();
                ByteString value = appends || last.getValue().getSize() > UpdateCodec.SMALL_FIELD_BYTES
                        ? unsafeWrap(codec.updates().standIn(known(last.getSchemaId(), codec), last.getName()))
                        // A slice would keep the whole entry in memory.
                        : unsafeWrap(load.apply(last.getValue()).toByteArray());
                change.clearItems().setSet(last.toBuilder().clearRuns().setValue(StoredWrites.inline(value)));
            }
        }
        return small.build();
    }

    static byte[] hollow(byte[] row, DatasetCodec codec) {
        if (!codec.isBytes() && !codec.updates().isUnfinished(row, 0, row.length)) {
            known(ValueCodec.schemaId(ByteBuffer.wrap(row)), codec);
        }
        return codec.updates().hollow(row);
    }

    /** Returns the id, if this server knows that schema. */
    static int known(int schemaId, DatasetCodec codec) {
        if (schemaId > codec.schemas().newestId()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "This server doesn't know schema " + schemaId + " yet");
        }
        return schemaId;
    }

    /** A checkpoint of format 1 kept the fields of a key that lacked a required one. */
    public static Delta afterUnfinished(byte[] row, Delta later) {
        List<FieldChange> changes = new ArrayList<>();
        for (OffsetUpdates set : StoredWrites.parse(
                        ComposedValue.parser(), unsafeWrap(row).substring(1))
                .getUpdatesList()) {
            changes.addAll(StoredWrites.setting(set.getUpdates(), UnaryOperator.identity())
                    .getChangesList());
        }
        Set<Integer> schemaIds = new LinkedHashSet<>(Deltas.schemaIds(changes));
        schemaIds.addAll(later.getSchemaIdsList());
        return Delta.newBuilder()
                .addAllChanges(changes)
                .addAllChanges(later.getChangesList())
                .addAllSchemaIds(schemaIds)
                .build();
    }

    private static ByteBuffer buffer(FieldValue value, Function<Part, ByteString> load) {
        return load.apply(value.getValue()).asReadOnlyByteBuffer();
    }

    private static String caseless(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
