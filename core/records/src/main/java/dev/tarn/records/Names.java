package dev.tarn.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Which field, or which named type of a union, a name stands for. */
public final class Names {
    /** What {@link SchemaMerger} adds to the name of a type that needs a second definition. */
    private static final Pattern NUMBERING = Pattern.compile("_[_\\d]*+");

    private static final Memo<Schema, Index> INDEXES = Memo.byIdentity(Index::new);

    private Names() {}

    /** The other spellings of a record's fields. One that two fields share stands for neither. */
    private static final class Index {
        final Map<String, Schema.Field> byAlias = new HashMap<>();
        final Map<String, Schema.Field> byLowerCase = new HashMap<>();

        Index(Schema record) {
            Set<String> sharedAliases = new HashSet<>();
            Set<String> sharedLowerCase = new HashSet<>();
            for (Schema.Field field : record.getFields()) {
                for (String alias : field.aliases()) {
                    if (record.getField(alias) != null || byAlias.put(alias, field) != null) {
                        sharedAliases.add(alias);
                    }
                }
                if (byLowerCase.put(lowerCase(field.name()), field) != null) {
                    sharedLowerCase.add(lowerCase(field.name()));
                }
            }
            sharedAliases.forEach(byAlias::remove);
            sharedLowerCase.forEach(byLowerCase::remove);
        }
    }

    /** The field that a column of input goes to: by its name, by an alias, or in another letter case. */
    public static Schema.@Nullable Field find(Schema record, String name) {
        Schema.Field field = byNameOrAlias(record, name);
        return field != null ? field : INDEXES.get(record).byLowerCase.get(lowerCase(name));
    }

    /** As {@link #find}, unless the input has another column with that field's very name. */
    static Schema.@Nullable Field target(Schema input, Schema.Field column, Schema record) {
        Schema.Field field = find(record, column.name());
        return field == null || field.name().equals(column.name()) || input.getField(field.name()) == null
                ? field
                : null;
    }

    static Schema.@Nullable Field byNameOrAlias(Schema record, String name) {
        Schema.Field field = record.getField(name);
        return field != null ? field : INDEXES.get(record).byAlias.get(name);
    }

    /** A field's name, and then those of its aliases that stand for it alone. */
    static List<String> all(Schema record, Schema.Field field) {
        if (field.aliases().isEmpty()) {
            return List.of(field.name());
        }
        List<String> names = new ArrayList<>(List.of(field.name()));
        field.aliases().stream()
                .filter(INDEXES.get(record).byAlias::containsKey)
                .forEach(names::add);
        return names;
    }

    /** The same field in another schema. An alias counts in both directions, so old clients read new values too. */
    static Schema.@Nullable Field counterpart(Schema record, Schema.Field field, Schema other) {
        for (String name : all(record, field)) {
            Schema.Field found = byNameOrAlias(other, name);
            if (found != null && (found.name().equals(field.name()) || record.getField(found.name()) == null)) {
                return found;
            }
        }
        return null;
    }

    /** Whether two named types have one name, allowing for namespaces, aliases and numbering. */
    static boolean sameType(Schema a, Schema b) {
        return a.getName().equals(b.getName())
                || a.getAliases().contains(b.getFullName())
                || b.getAliases().contains(a.getFullName())
                || isNumbered(a.getName(), b.getName())
                || isNumbered(b.getName(), a.getName());
    }

    private static boolean isNumbered(String name, String stem) {
        return name.startsWith(stem)
                && NUMBERING.matcher(name.substring(stem.length())).matches();
    }

    static String lowerCase(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
