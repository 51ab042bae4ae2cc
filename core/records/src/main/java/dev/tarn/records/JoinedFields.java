package dev.tarn.records;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * Refuses a field whose name and aliases have stood for different fields, since it would read the values of both. It must
 * see the earlier schemas newest first.
 */
final class JoinedFields {
    /** For each new field, the names of the earlier ones that it has continued so far. */
    private final IdentityHashMap<Schema.Field, Set<String>> lineages = new IdentityHashMap<>();
    /** Those that had all their names already. An earlier release may have let them join two. */
    private final Set<Schema.Field> unchanged = Sets.newIdentityHashSet();

    void check(Schema earlier, Schema next) {
        IdentityHashMap<Schema.Field, Schema.Field> continued = new IdentityHashMap<>();
        for (Schema.Field field : earlier.getFields()) {
            List<String> names = Names.all(earlier, field);
            for (String name : names) {
                Schema.Field heir = Names.byNameOrAlias(next, name);
                if (heir == null || heir.aliases().isEmpty() || unchanged.contains(heir)) {
                    continue;
                }
                Set<String> lineage = lineages.computeIfAbsent(heir, unused -> new HashSet<>());
                if (lineage.isEmpty() && names.containsAll(Names.all(next, heir))) {
                    unchanged.add(heir);
                    continue;
                }
                Schema.Field other = continued.computeIfAbsent(heir, unused -> field);
                if (!other.name().equals(field.name())) {
                    throw joins(heir, other.name(), field.name());
                }
                if (!lineage.isEmpty() && Collections.disjoint(lineage, names)) {
                    throw joins(heir, Collections.min(lineage), field.name());
                }
                lineage.addAll(names);
            }
        }
    }

    private static Misfit joins(Schema.Field heir, String one, String other) {
        return new Misfit("would read what is stored for both '" + one + "' and '" + other
                        + "', which were different fields. A removed field keeps its name, so take a new one")
                .in(heir.name());
    }
}
