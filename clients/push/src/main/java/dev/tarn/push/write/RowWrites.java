package dev.tarn.push.write;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.MapMaker;
import dev.tarn.client.Write;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change.Kind;
import dev.tarn.push.write.WriteRules.Mode;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import dev.tarn.records.Times;
import dev.tarn.records.Types;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;

/** Turns rows into the writes that some rules ask for. Thread-safe. */
public final class RowWrites {
    private final DatasetCodec codec;
    private final WriteRules rules;
    private final String orderBy;
    /** The columns that are not set as they are: amounts, items, and those that only steer the write. */
    private final Set<String> apart = new HashSet<>();

    /** The fields that are added or appended to, also those that have since been removed. */
    private final Schema merged;

    private final Map<Schema, Schema> withoutApart = new MapMaker().weakKeys().makeMap();

    public RowWrites(Dataset dataset, WriteRules rules) {
        this.codec = DatasetCodec.of(dataset);
        this.rules = rules;
        this.orderBy = dataset.getSpec().getOrderBy();
        if (codec.isBytes() && (rules.mode() == Mode.MERGE || !rules.hasOnlyFields())) {
            throw invalid("A dataset of bytes has no columns: it takes only whole rows of key and value");
        }
        List<Schema.Field> fields = new ArrayList<>();
        Stream.concat(rules.add().stream(), rules.append().stream()).forEach(column -> {
            Schema.Field field = field(column);
            if (!apart.add(field.name())) {
                throw invalid("'" + column + "' is named twice by --add and --append");
            }
            fields.add(field);
        });
        merged = Types.record(
                AvroTypes.ROW,
                null,
                () -> fields.stream()
                        .map(field -> new Schema.Field(field, field.schema()))
                        .toList());
        for (String column : new String[] {rules.at(), rules.id(), rules.deleteIf()}) {
            if (column != null && Names.find(codec.schemas().newestRow(), column) == null) {
                apart.add(column);
            }
        }
    }

    /** For a value that is in stored form already. */
    public Change put(byte[] key, byte[] value) {
        return Change.put(key, value).withLabel(rules.label());
    }

    public DatasetCodec codec() {
        return codec;
    }

    public boolean hasKey(Row row) {
        return cells(row).keySet().containsAll(codec.schemas().keyColumns());
    }

    /** Whether the rules give a column a task, so that it needn't be in the newest schema. */
    public boolean steers(String column) {
        return apart.contains(spelling(column));
    }

    /** Whether the rules would make the row a set, though it has no field to set. */
    public boolean setsNothing(Row row) {
        Map<String, Object> cells = cells(row);
        return rules.mode() == Mode.MERGE && !rules.merges() && !deletes(cells) && !hasFields(cells);
    }

    /** Whether rows of a schema can be written at all. If not, their values are not to blame. */
    public boolean takes(Schema rows) {
        if (codec.isBytes()) {
            return true;
        }
        Set<String> columns =
                rows.getFields().stream().map(field -> spelling(field.name())).collect(toSet());
        boolean steered = Stream.of(rules.id(), rules.at(), orderBy.isEmpty() ? null : orderBy)
                .allMatch(column -> column == null || columns.contains(spelling(column)));
        return steered
                && switch (rules.mode()) {
                    case DELETE -> true;
                    case MERGE -> codec.schemas().hasColumns(withoutApart(rows));
                    case WHOLE, REPLACE ->
                        codec.schemas().find(withoutApart(rows)).isPresent();
                };
    }

    public List<Change> of(Row row) {
        return of(row.key(codec), row);
    }

    /** For a row that may lack its key columns. */
    public List<Change> of(byte[] key, Row row) {
        Limits.checkKey(key);
        if (codec.isBytes()) {
            return List.of(put(key, row).withLabel(rules.label()));
        }
        codec.requireKeyTypes();
        Map<String, Object> cells = cells(row);
        List<Change> changes = new ArrayList<>();
        if (deletes(cells)) {
            changes.add(orderBy.isEmpty() ? Change.delete(key) : Change.delete(key, order(cells)));
        } else if (rules.mode() == Mode.MERGE) {
            merge(key, row, cells, changes);
        } else {
            changes.add(whole(key, row, cells));
        }
        if (rules.id() != null) {
            String id = Cells.id(rules.id(), required(rules.id(), cells));
            changes.replaceAll(change -> change.withId(WriteIds.ofUser(id, change, rules)));
        }
        changes.replaceAll(change -> change.withLabel(rules.label()));
        return changes;
    }

    /** A delete that has no columns, and whose event lies within the millisecond that starts at {@code sent}. */
    public Change tombstone(byte[] key, Instant sent) {
        codec.requireKeyTypes();
        if (orderBy.isEmpty()) {
            return Change.delete(key).withLabel(rules.label());
        }
        try {
            return Change.tombstone(key, codec.orderColumn().of(sent.plusMillis(1)) - 1)
                    .withLabel(rules.label());
        } catch (TarnException e) {
            throw new OptionNeeded(
                    "a tombstone is ordered by its message's time, but '" + orderBy + "' is not a"
                            + " timestamp. Send deletes as rows with that column and a flag, for --delete-if, and give --tombstones=skip");
        }
    }

    private boolean deletes(Map<String, Object> cells) {
        String deleteIf = rules.deleteIf();
        return rules.mode() == Mode.DELETE
                || (deleteIf != null && Cells.isTrue(deleteIf, cells.get(spelling(deleteIf))));
    }

    private Change whole(byte[] key, Row row, Map<String, Object> cells) {
        Row fields = withoutApart(row);
        List<String> lacking = rules.mode() == Mode.REPLACE
                ? List.of()
                : codec.schemas().newestValue().getFields().stream()
                        .map(Schema.Field::name)
                        .filter(name -> !cells.containsKey(name))
                        .toList();
        if (!lacking.isEmpty()) {
            if (hasFields(cells)) {
                // A misspelt or ill-typed column is the better thing to report.
                var unused = fields.update(codec);
            }
            throw new OptionNeeded("the row lacks " + Ascii.truncate(lacking.toString(), 200, "...]") + ". Add --merge"
                    + " to keep the values of such columns, or --replace to give them their defaults, or null");
        }
        requireOrder(cells);
        return put(key, fields);
    }

    private Change put(byte[] key, Row row) {
        byte[] value = row.value(codec);
        Limits.checkValue(value);
        return Change.put(key, value);
    }

    private void merge(byte[] key, Row row, Map<String, Object> cells, List<Change> changes) {
        if (hasFields(cells) || !rules.merges()) {
            requireOrder(cells);
            changes.add(Change.set(key, withoutApart(row).update(codec)));
        }
        Map<String, Object> amounts = present(rules.add(), cells);
        if (!amounts.isEmpty()) {
            FieldUpdates fields = codec.updates().rowAmounts(amounts);
            changes.add(Change.merge(Kind.ADD, key, at(Write.add(key, fields), cells), fields));
        }
        Map<String, Object> items = present(rules.append(), cells);
        if (!items.isEmpty()) {
            items.replaceAll((name, cell) -> Cells.items(cell, field(name).schema()));
            FieldUpdates fields = codec.updates().rowItems(items);
            changes.add(Change.merge(Kind.APPEND, key, at(Write.append(key, fields, rules.keepLast()), cells), fields));
        }
    }

    private Write at(Write merge, Map<String, Object> cells) {
        String column = rules.at();
        if (column == null) {
            return merge;
        }
        Object time = required(column, cells);
        if (!rules.assumesUtc() && !Times.hasZone(time)) {
            throw new OptionNeeded("the event time in '" + column
                    + "' has no zone. If it isn't in UTC, events near a push's as-of time would be left out or count twice. Give the times their offset. If they are in UTC, add "
                    + Check.UTC_TIMES.flagOrSparkOption());
        }
        return merge.at(Times.toInstant(time));
    }

    private void requireOrder(Map<String, Object> cells) {
        if (!orderBy.isEmpty()) {
            var unused = order(cells);
        }
    }

    private long order(Map<String, Object> cells) {
        return codec.orderColumn().ofCell(required(orderBy, cells));
    }

    private Object required(String column, Map<String, Object> cells) {
        Object cell = cells.get(spelling(column));
        if (cell == null || Cells.isNull(cell)) {
            throw invalid("the row needs a value in '" + column + "'");
        }
        return cell;
    }

    private Map<String, Object> present(List<String> columns, Map<String, Object> cells) {
        Map<String, Object> present = new LinkedHashMap<>();
        for (String column : columns) {
            Object cell = cells.get(spelling(column));
            if (cell != null && !Cells.isNull(cell)) {
                present.put(spelling(column), cell);
            }
        }
        return present;
    }

    private boolean hasFields(Map<String, Object> cells) {
        return cells.keySet().stream()
                .anyMatch(name ->
                        !apart.contains(name) && !codec.schemas().keyColumns().contains(name));
    }

    /** By their names in the dataset's spelling. */
    private Map<String, Object> cells(Row row) {
        Map<String, Object> cells = new HashMap<>();
        row.columns()
                .forEach((name, cell) -> cells.merge(spelling(name), cell, (one, other) -> either(name, one, other)));
        return cells;
    }

    /** Rows from around a rename have a column under both names, and fill one of them or both alike. */
    private Object either(String name, Object one, Object other) {
        if (Cells.isNull(one)) {
            return other;
        }
        if (Cells.isNull(other) || Cells.areEqual(one, other)) {
            return one;
        }
        throw invalid("'" + spelling(name) + "' is given twice, under two spellings and with different values");
    }

    private Row withoutApart(Row row) {
        if (apart.isEmpty()) {
            return row;
        }
        if (row instanceof Row.Json json) {
            ObjectNode rest = JsonNodeFactory.instance.objectNode();
            json.fields().properties().forEach(cell -> {
                if (!apart.contains(spelling(cell.getKey()))) {
                    rest.set(cell.getKey(), cell.getValue());
                }
            });
            return new Row.Json(rest);
        }
        GenericRecord fields = ((Row.Avro) row).fields();
        Schema schema = withoutApart.computeIfAbsent(fields.getSchema(), this::withoutApart);
        GenericRecord rest = new GenericData.Record(schema);
        schema.getFields().forEach(field -> rest.put(field.pos(), fields.get(field.name())));
        return new Row.Avro(rest);
    }

    /** Without the columns that are not set as they are. */
    public Schema withoutApart(Schema row) {
        List<Schema.Field> rest = row.getFields().stream()
                .filter(field -> !apart.contains(spelling(field.name())))
                .toList();
        return AvroTypes.record(
                row.getFullName(),
                rest.stream().map(Schema.Field::name).toList(),
                rest.stream().map(Schema.Field::schema).toList());
    }

    private String spelling(String column) {
        Schema.Field field = Names.find(codec.schemas().newestRow(), column);
        field = field != null ? field : Names.find(merged, column);
        if (field != null) {
            return field.name();
        }
        String flag = rules.deleteIf();
        return flag != null && flag.equalsIgnoreCase(column) ? flag : column;
    }

    private Schema.Field field(String column) {
        Schema.Field field = Names.find(codec.schemas().newestValue(), column);
        return field != null
                ? field
                : codec.schemas()
                        .newestField(column)
                        .filter(removed -> !codec.schemas().keyColumns().contains(removed.name()))
                        .orElseThrow(() -> invalid("--add and --append take fields of the dataset's values, and '"
                                + column + "' is none"));
    }

    private static TarnException invalid(String cause) {
        return new TarnException(ErrorCode.INVALID, cause);
    }
}
