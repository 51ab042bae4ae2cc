package dev.tarn.records;

import com.google.common.collect.MapMaker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A type of the dataset together with the type that its values have at their source. It holds all that the
 * {@link Encoder} can tell from the two types alone, so that they are compared once and not at each value.
 *
 * <p>Its parts are made on first use. Threads may race to make one, which is harmless: they make equal parts, whose
 * other fields are final.
 */
final class Pairing {
    private static final int MAX_NARROWED = 16;

    /** Which column of a source's record each field takes, or {@link Branches#NONE}. */
    record Layout(int[] columns, Pairing[] fields) {}

    private record Latest(Schema record, Layout layout, Map<Schema, Layout> all) {}

    final Schema target;
    /** Null for values that bring no type, as those of JSON and plain Java. */
    final @Nullable Schema source;

    /** Whether either type is a union of several besides null, so that each value picks its own branch. */
    final boolean hasChoice;

    /** The target without its null. */
    final Schema type;

    /** The target's branches for a value and for a null, or {@link Branches#NONE}. */
    final int valueBranch;

    final int nullBranch;

    /** The kind of {@link #type} if the source has no other, and else null. */
    final @Nullable Kind sharedKind;

    private final Schema row;
    private @Nullable Pairing item;
    private @Nullable Layout untyped;
    private @Nullable Latest latest;
    private @Nullable List<Pairing> narrowed;

    Pairing(Schema target, @Nullable Schema source) {
        this(target, source, Types.nonNull(target));
    }

    private Pairing(Schema target, @Nullable Schema source, Schema row) {
        this.target = target;
        this.source = source;
        this.row = row;
        type = Types.nonNull(target);
        Schema from = source == null ? type : Types.nonNull(source);
        hasChoice = type.isUnion() || from.isUnion();
        List<Schema> branches = target.isUnion() ? target.getTypes() : List.of();
        valueBranch = Branches.first(branches, branch -> branch.getType() != Schema.Type.NULL);
        nullBranch = Branches.first(branches, branch -> branch.getType() == Schema.Type.NULL);
        Kind kind = Kind.of(type);
        sharedKind = !hasChoice && kind == Kind.of(from) ? kind : null;
    }

    /** For a whole value, whose input may also have the row's key columns. */
    static Pairing ofValue(Schema value, Schema row) {
        return new Pairing(value, null, row);
    }

    /** For one branch of the target, and the branch of the source that a value has turned out to be of. */
    @SuppressWarnings("ReferenceEquality")
    Pairing narrow(Schema branch, @Nullable Schema from) {
        List<Pairing> known = Objects.requireNonNullElse(narrowed, List.of());
        for (Pairing pairing : known) {
            if (pairing.target == branch && pairing.source == from) {
                return pairing;
            }
        }
        Pairing made = new Pairing(branch, from);
        narrowed = List.copyOf(Stream.concat(Stream.of(made), known.stream())
                .limit(MAX_NARROWED)
                .toList());
        return made;
    }

    /** Of an array's items or a map's values. */
    Pairing item() {
        Pairing known = item;
        if (known == null) {
            Schema from = source == null ? null : Types.nonNull(source);
            known = new Pairing(itemOf(type), from != null && from.getType() == type.getType() ? itemOf(from) : null);
            item = known;
        }
        return known;
    }

    /** Of a record's fields, for input that has names and no types. */
    Pairing[] untypedFields() {
        Layout known = untyped;
        if (known == null) {
            known = new Layout(
                    new int[0],
                    type.getFields().stream()
                            .map(field -> new Pairing(field.schema(), null))
                            .toArray(Pairing[]::new));
            untyped = known;
        }
        return known.fields;
    }

    /** For a record of this schema. A record's own schema counts, whatever its source declares. */
    @SuppressWarnings("ReferenceEquality")
    Layout layout(Schema record) {
        Latest known = latest;
        if (known != null && known.record == record) {
            return known.layout;
        }
        Map<Schema, Layout> all =
                known == null ? new MapMaker().concurrencyLevel(1).weakKeys().makeMap() : known.all;
        Layout layout = all.get(record);
        if (layout == null) {
            layout = match(record);
            all.put(record, layout);
            latest = new Latest(record, layout, all);
        }
        return layout;
    }

    /** The field that takes a column, or null for a column that only the row has. */
    Schema.@Nullable Field field(String column) {
        Schema.Field exact = type.getField(column);
        if (exact != null) {
            return exact;
        }
        Schema.Field inRow = Names.find(row, column);
        if (inRow == null) {
            throw Misfit.unknownField(type, column);
        }
        return type.getField(inRow.name());
    }

    private Layout match(Schema record) {
        int[] columns = new int[type.getFields().size()];
        Arrays.fill(columns, Branches.NONE);
        Pairing[] fields = untypedFields().clone();
        for (Schema.Field column : record.getFields()) {
            Schema.Field field = field(column.name());
            if (field == null) {
                continue;
            }
            if (columns[field.pos()] != Branches.NONE) {
                throw Misfit.givenTwice(field.name());
            }
            columns[field.pos()] = column.pos();
            fields[field.pos()] = new Pairing(field.schema(), column.schema());
        }
        return new Layout(columns, fields);
    }

    private static Schema itemOf(Schema container) {
        return Types.children(container).get(0);
    }
}
