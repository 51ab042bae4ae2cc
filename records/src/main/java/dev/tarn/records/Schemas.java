package dev.tarn.records;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** The registered schemas of a dataset. Ids start at 1. A value's schema is its row's without the key columns. */
public final class Schemas {
    private final String dataset;
    private final List<String> keyColumns;
    private final List<Schema> rows;
    private final List<Schema> values;
    private final Memo<Schema, OptionalInt> matches = Memo.byIdentity(this::match);

    Schemas(DatasetSpec spec, List<String> registered) {
        dataset = spec.getName();
        keyColumns = List.copyOf(spec.getKeyColumnsList());
        rows = registered.stream().map(Schemas::parse).toList();
        values = rows.stream().map(this::withoutKey).toList();
    }

    /** Parses an Avro record schema. Fields may have any name, as the columns of Parquet and CSV files do. */
    public static Schema parse(String text) {
        Schema schema;
        try {
            schema = new Schema.Parser(NameValidator.NO_VALIDATION).parse(text);
        } catch (RuntimeException e) {
            throw new Misfit("The schema is not valid Avro: " + e.getMessage());
        }
        if (schema.getType() != Schema.Type.RECORD) {
            throw new Misfit("The schema must be a record, not " + Types.describe(schema));
        }
        return schema;
    }

    public List<String> keyColumns() {
        return keyColumns;
    }

    /** Also the number of schemas: 0 before the first is registered. */
    public int newestId() {
        return rows.size();
    }

    /** With the key columns. */
    public Schema row(int id) {
        return rows.get(index(id));
    }

    /** Without the key columns. */
    public Schema value(int id) {
        return values.get(index(id));
    }

    /**
     * Refuses a schema that may not be registered next, with the name of the field at fault. Its key columns must be
     * there and keep their types, and it must both read and be read by each earlier schema.
     */
    public void checkNext(String text) {
        refuseBytes();
        Schema next = parse(text);
        SchemaRules.checkShape(next);
        SchemaRules.checkKey(keyColumns, next, rows.isEmpty() ? next : rows.get(0));
        Schema value = withoutKey(next);
        for (int id = newestId(); id >= 1; id--) {
            SchemaRules.checkEvolution(value(id), id, value);
        }
    }

    /**
     * The registered schema under which rows or values of the given schema are written: one with the same fields, else
     * the newest that can hold them. A null or a number that it can't hold is refused when that row is encoded.
     */
    public OptionalInt find(Schema input) {
        return matches.get(input);
    }

    /**
     * The schema to register for an input that {@link #find} has none for: the newest schema plus the input's new
     * fields, made nullable if they have no default. Throws, with the field's name, if that doesn't hold the input.
     */
    public String evolve(Schema input) {
        SchemaRules.checkShape(input);
        SchemaRules.checkKey(keyColumns, input, rows.isEmpty() ? input : rows.get(0));
        String text = rows.isEmpty()
                ? input.toString()
                : SchemaMerger.merge(row(newestId()), input).toString();
        SchemaRules.checkWritable(withoutKey(input), withoutKey(parse(text)));
        checkNext(text);
        return text;
    }

    boolean isBytes() {
        return keyColumns.isEmpty();
    }

    Schema newestValue() {
        return value(newestId());
    }

    /** As {@link #find}, but says why there is none. */
    int require(Schema input) {
        return find(input).orElseGet(() -> {
            SchemaRules.checkWritable(withoutKey(input), newestValue());
            return newestId();
        });
    }

    /** The newest schema with all these fields, so that a writer of a field that was since removed keeps working. */
    int newestWith(Collection<String> fields) {
        for (int id = newestId(); id >= 1; id--) {
            Schema row = row(id);
            if (fields.stream().allMatch(name -> row.getField(name) != null)) {
                return id;
            }
        }
        return newestId();
    }

    Schema.Field field(int id, String name) {
        Schema.Field field = value(id).getField(name);
        if (field == null) {
            throw keyColumns.contains(name)
                    ? new Misfit("is a key column, which is not part of the value").in(name)
                    : Misfit.unknownField(value(id), name);
        }
        return field;
    }

    Schema withoutKey(Schema row) {
        return Types.select(row, name -> !keyColumns.contains(name));
    }

    private OptionalInt match(Schema input) {
        SchemaRules.checkShape(input);
        Schema value = withoutKey(input);
        OptionalInt found = OptionalInt.empty();
        for (int id = newestId(); id >= 1; id--) {
            if (!SchemaRules.isWritable(value, value(id))) {
                continue;
            }
            if (value.getFields().size() == value(id).getFields().size()) {
                return OptionalInt.of(id);
            }
            found = found.isPresent() ? found : OptionalInt.of(id);
        }
        return found;
    }

    private int index(int id) {
        refuseBytes();
        if (rows.isEmpty()) {
            throw new Misfit("Dataset " + dataset + " has no schema yet: push to it first, or register one");
        }
        if (id < 1 || id > rows.size()) {
            throw new TarnException(ErrorCode.CORRUPT, "Dataset " + dataset + " has no schema " + id);
        }
        return id - 1;
    }

    private void refuseBytes() {
        if (isBytes()) {
            throw new Misfit("Dataset " + dataset + " holds opaque bytes, which have no schema and no fields");
        }
    }
}
