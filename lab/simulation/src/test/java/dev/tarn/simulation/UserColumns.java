package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.records.DatasetCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;

/** The columns that a simulated user's dataset must show, as its pushes add some and it renames the sum. */
final class UserColumns {
    private static final String SUM = "sum";

    private final Set<String> shown = new TreeSet<>(Oracle.FIELDS);
    private final List<String> namesOfSum = new ArrayList<>(List.of(SUM));
    private int drawn;
    private int changes;
    /** A failed push's column. The next new name is this one. */
    private String failed;

    /** A row as the oracle has it: the sum under its first name, and each added column that has a value as a number. */
    static Map<String, Object> fields(GenericRecord row) {
        if (row == null) {
            return null;
        }
        Map<String, Object> fields = new TreeMap<>();
        for (Schema.Field field : row.getSchema().getFields()) {
            String name = field.aliases().contains(SUM) ? SUM : field.name();
            switch (row.get(field.pos())) {
                case null -> {}
                case List<?> list -> fields.put(name, List.copyOf(list));
                case Long number -> fields.put(name, number);
                case Object other -> fields.put(name, ((Number) other).longValue());
            }
        }
        return fields;
    }

    /** How often the shown columns have changed. */
    int changes() {
        return changes;
    }

    String newName() {
        String name = failed != null ? failed : "column" + drawn;
        failed = null;
        drawn++;
        return name;
    }

    /** The schema of a push's rows with one more column, whose type differs from that of the last new one. */
    Schema inputWith(String column, Dataset dataset) {
        Schema type = Schema.create(drawn % 2 == 0 ? Schema.Type.LONG : Schema.Type.DOUBLE);
        Schema.Field added = new Schema.Field(column, Schema.createUnion(Schema.create(Schema.Type.NULL), type));
        return row(Stream.concat(copyFields(dataset), Stream.of(added)));
    }

    String withSumRenamed(Dataset dataset) {
        Schema.Field renamed = new Schema.Field(newName(), Schema.create(Schema.Type.LONG), null, 0L);
        namesOfSum.forEach(renamed::addAlias);
        String former = namesOfSum.getLast();
        namesOfSum.add(renamed.name());
        shown.remove(former);
        served(renamed.name());
        return row(copyFields(dataset).map(field -> field.name().equals(former) ? renamed : field))
                .toString();
    }

    void served(String column) {
        shown.add(column);
        changes++;
    }

    void failed(String column) {
        failed = column;
    }

    void check(Dataset dataset) {
        assertThat(DatasetCodec.of(dataset).schemas().newestValue().getFields())
                .as("the columns that reads show")
                .map(Schema.Field::name)
                .containsExactlyInAnyOrderElementsOf(shown);
    }

    private static Stream<Schema.Field> copyFields(Dataset dataset) {
        return DatasetCodec.of(dataset).schemas().newestRow().getFields().stream()
                .map(field -> new Schema.Field(field, field.schema()));
    }

    private static Schema row(Stream<Schema.Field> fields) {
        return Schema.createRecord("Row", null, null, false, fields.toList());
    }
}
