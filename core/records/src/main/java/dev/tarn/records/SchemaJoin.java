package dev.tarn.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.avro.Schema;

/** Joins the schemas of a push with one that the dataset has been given while the push ran. */
public final class SchemaJoin {
    private SchemaJoin() {}

    /**
     * A text that the dataset doesn't have yet: its newest schema plus the push's new fields. Throws unless the push's
     * values read under that as they were written, which nothing has checked for a dataset's first push.
     */
    public static String of(Schemas schemas, List<Integer> pushed) {
        // An earlier join has left out a removed field with all that the push added within it, and it may be back.
        Schema input = pushed.stream()
                .sorted(Comparator.reverseOrder())
                .map(schemas::row)
                .reduce(SchemaMerger::merge)
                .orElseThrow();
        for (int id : schemas.usableIds().skip(1).toArray()) {
            input = withoutRemoved(input, schemas.row(id), schemas.newestRow());
        }
        String text = schemas.evolve(input);
        schemas.checkNext(text);
        Schema row = Schemas.parse(text);
        Schema value = schemas.withoutKey(row);
        for (int id : pushed) {
            SchemaRules.checkKey(schemas.keyColumns(), row, schemas.row(id));
            SchemaRules.checkEvolution(schemas.value(id), id, value);
            new RenameRules(name -> false, new JoinedFields()).check(schemas.value(id), value);
        }
        return schemas.evolution().distinct(text);
    }

    /** A field that has been removed stays so, as it does under a push that brings no schema. */
    private static Schema withoutRemoved(Schema source, Schema earlier, Schema newest) {
        List<Schema> branches = new ArrayList<>();
        for (Schema from : Types.branches(source)) {
            Schema before = Conversion.counterpart(source, from, earlier);
            Schema now = Conversion.counterpart(source, from, newest);
            branches.add(before == null || now == null ? from : withinBranch(from, before, now));
        }
        return source.isUnion() ? Schema.createUnion(branches) : branches.get(0);
    }

    private static Schema withinBranch(Schema from, Schema before, Schema now) {
        return switch (from.getType()) {
            case ARRAY ->
                Schema.createArray(
                        withoutRemoved(from.getElementType(), before.getElementType(), now.getElementType()));
            case MAP ->
                Schema.createMap(withoutRemoved(from.getValueType(), before.getValueType(), now.getValueType()));
            case RECORD -> Types.record(from.getFullName(), from.getDoc(), () -> keptFields(from, before, now));
            default -> from;
        };
    }

    private static List<Schema.Field> keptFields(Schema from, Schema earlier, Schema newest) {
        List<Schema.Field> kept = new ArrayList<>();
        for (Schema.Field column : from.getFields()) {
            Schema.Field before = Names.target(from, column, earlier);
            Schema.Field now = Names.target(from, column, newest);
            if (before == null) {
                kept.add(new Schema.Field(column, column.schema()));
            } else if (now != null) {
                kept.add(new Schema.Field(column, withoutRemoved(column.schema(), before.schema(), now.schema())));
            }
        }
        return kept;
    }
}
