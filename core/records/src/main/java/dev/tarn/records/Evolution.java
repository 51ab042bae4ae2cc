package dev.tarn.records;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.avro.Schema;

/** Checks and derives a dataset's next schema. {@link Schemas} says what each method promises. */
final class Evolution {
    private final Schemas schemas;
    private final List<String> texts;
    private final String orderBy;
    private final Supplier<Set<String>> fieldNames = Suppliers.memoize(this::allFieldNames);

    Evolution(Schemas schemas, List<String> texts, String orderBy) {
        this.schemas = schemas;
        this.texts = texts;
        this.orderBy = orderBy;
    }

    void checkNext(String text) {
        check(text, schemas.parsableIds());
    }

    private void check(String text, IntStream earlierIds) {
        schemas.refuseBytes();
        SchemaRules.checkRoom(texts, text);
        Schema next = Schemas.parse(text);
        SchemaRules.checkNew(next);
        SchemaRules.checkKey(schemas.keyColumns(), next, schemas.currentId() == 0 ? next : schemas.newestRow());
        Schema value = schemas.withoutKey(next);
        if (!orderBy.isEmpty()) {
            OrderColumn.check(value, orderBy);
        }
        if (schemas.currentId() == 0) {
            // No row of a first push that isn't served can be read under it, unless that push joins it.
            return;
        }
        JoinedFields joined = new JoinedFields();
        earlierIds.forEach(id -> {
            checkAgainst(id, value, later -> SchemaRules.checkEvolution(schemas.value(id), id, later));
            checkAgainst(
                    id,
                    value,
                    later -> new RenameRules(name -> fieldNames.get().contains(name), joined)
                            .check(schemas.value(id), later));
        });
    }

    /** An earlier release had looser rules. A schema that the newest already breaks one with can't be held to it. */
    private void checkAgainst(int id, Schema next, Consumer<Schema> rule) {
        if (!Schemas.passes(() -> rule.accept(next))
                && (id == schemas.currentId() || Schemas.passes(() -> rule.accept(schemas.newestValue())))) {
            rule.accept(next);
        }
    }

    String asNewest(String text) {
        for (int id : List.of(texts.size(), schemas.currentId())) {
            if (id > 0 && texts.get(id - 1).strip().equals(text.strip())) {
                return texts.get(id - 1);
            }
        }
        return distinct(text);
    }

    String distinct(String text) {
        Set<String> taken = Set.copyOf(texts);
        StringBuilder distinct = new StringBuilder(text);
        while (taken.contains(distinct.toString())) {
            distinct.append(' ');
        }
        return distinct.toString();
    }

    /** @param partial whether its rows only set their columns, and so may lack required ones */
    String evolve(Schema input, boolean partial) {
        schemas.refuseBytes();
        SchemaRules.checkShape(input);
        for (String column : schemas.keyColumns()) {
            if (Names.find(input, column) == null) {
                throw Misfit.unknownField(input, column);
            }
        }
        findRemoved(input).ifPresent(path -> {
            throw Misfit.inNoOneSchema(path);
        });
        Schema next = schemas.currentId() == 0
                ? SchemaMerger.first(input, schemas.keyColumns())
                : SchemaMerger.merge(schemas.newestRow(), input);
        if (partial) {
            Conversion.checkColumns(input, next, schemas.keyColumns());
        } else {
            Conversion.checkFields(input, next, schemas.keyColumns());
        }
        String text = asNewest(next.toString());
        // Only a controller can tell which of the other schemas may be dropped.
        check(text, schemas.usableIds());
        return text;
    }

    /** The path of an input's column that the dataset once had, and that reads no longer show. */
    Optional<String> findRemoved(Schema input) {
        if (schemas.currentId() == 0 || schemas.holds(schemas.currentId(), input)) {
            return Optional.empty();
        }
        return schemas.usableIds()
                .skip(1)
                .mapToObj(id -> Conversion.findRemoved(input, schemas.row(id), schemas.newestRow()))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Set<String> allFieldNames() {
        return schemas.parsableIds()
                .boxed()
                .flatMap(id -> Types.allFields(schemas.value(id)).stream())
                .map(Schema.Field::name)
                .collect(toSet());
    }
}
