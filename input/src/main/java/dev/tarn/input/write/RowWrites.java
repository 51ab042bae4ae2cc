package dev.tarn.input.write;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.tarn.input.write.WriteRules.Mode;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import java.util.BitSet;
import java.util.List;
import org.apache.avro.Schema;

/** Turns rows into the writes that some rules ask for. Immutable. */
public final class RowWrites {
    private final DatasetCodec codec;
    private final WriteRules rules;

    public RowWrites(Dataset dataset, WriteRules rules) {
        this.codec = DatasetCodec.of(dataset);
        this.rules = rules;
        if (codec.isBytes() && rules.mode() == Mode.MERGE) {
            throw new TarnException(ErrorCode.INVALID, "A dataset of bytes has no columns to merge");
        }
    }

    public DatasetCodec codec() {
        return codec;
    }

    public boolean hasKey(Row row) {
        Schema known = codec.schemas().newestRow();
        List<String> keys = codec.schemas().keyColumns();
        return names(row).stream()
                        .map(name -> Names.find(known, name))
                        .filter(field -> field != null && keys.contains(field.name()))
                        .count()
                >= keys.size();
    }

    public List<Change> of(Row row) {
        return of(row.key(codec), row);
    }

    /** For a row that may lack its key columns. */
    public List<Change> of(byte[] key, Row row) {
        Limits.checkKey(key);
        if (rules.mode() == Mode.MERGE) {
            return List.of(Change.set(key, row.update(codec)));
        }
        if (rules.mode() == Mode.WHOLE && !codec.isBytes()) {
            requireWhole(row);
        }
        byte[] value = row.value(codec);
        Limits.checkValue(value);
        return List.of(Change.put(key, value));
    }

    private void requireWhole(Row row) {
        Schema value = codec.schemas().newestValue();
        BitSet given = new BitSet();
        for (String name : names(row)) {
            Schema.Field field = Names.find(value, name);
            if (field != null) {
                given.set(field.pos());
            }
        }
        if (given.cardinality() == value.getFields().size()) {
            return;
        }
        if (!given.isEmpty() || names(row).size() > codec.schemas().keyColumns().size()) {
            // A misspelt or ill-typed column is the better thing to report.
            var _ = row.update(codec);
        }
        List<String> lacking = value.getFields().stream()
                .filter(field -> !given.get(field.pos()))
                .map(Schema.Field::name)
                .toList();
        throw new OptionNeeded(
                "the row lacks " + Ascii.truncate(lacking.toString(), 200, "...]") + ". Add --merge to keep the values"
                        + " of such columns, or --replace to give them their defaults, or null");
    }

    private static List<String> names(Row row) {
        return switch (row) {
            case Row.Json json -> ImmutableList.copyOf(json.fields().fieldNames());
            case Row.Avro avro ->
                avro.fields().getSchema().getFields().stream()
                        .map(Schema.Field::name)
                        .toList();
        };
    }
}
