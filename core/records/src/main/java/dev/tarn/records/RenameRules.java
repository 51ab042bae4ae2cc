package dev.tarn.records;

import com.google.common.collect.Sets;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.avro.Schema;

/**
 * Refuses a change of name that would hide a field's stored values: one of letter case without an alias, and the loss
 * of an alias.
 */
final class RenameRules {
    private final Predicate<String> wasUsed;
    private final JoinedFields joined;
    private final IdentityHashMap<Schema, Set<Schema>> checked = new IdentityHashMap<>();

    /** {@code wasUsed} tells whether any schema has had a field of some name. */
    RenameRules(Predicate<String> wasUsed, JoinedFields joined) {
        this.wasUsed = wasUsed;
        this.joined = joined;
    }

    void check(Schema earlier, Schema next) {
        Types.forEachRecordPair(earlier, next, (from, to) -> {
            if (checked.computeIfAbsent(from, unused -> Sets.newIdentityHashSet())
                    .add(to)) {
                joined.check(from, to);
                from.getFields().forEach(field -> checkField(from, field, to));
            }
        });
    }

    private void checkField(Schema earlier, Schema.Field field, Schema next) {
        Schema.Field kept = Names.counterpart(earlier, field, next);
        if (kept == null) {
            Schema.Field respelled = Names.target(earlier, field, next);
            if (respelled != null) {
                throw needsAlias(respelled, field.name());
            }
            return;
        }
        // A field that goes back to an old name is still found through the aliases of the schemas in between.
        boolean goesBack = field.aliases().contains(kept.name());
        for (String name : Names.all(earlier, field)) {
            boolean known = name.equals(kept.name()) || kept.aliases().contains(name);
            boolean taken = !known && next.getField(name) != null;
            if (taken || (!known && !goesBack && wasUsed.test(name))) {
                throw needsAlias(kept, name);
            }
        }
        try {
            check(field.schema(), kept.schema());
        } catch (Misfit e) {
            throw e.in(kept.name());
        }
    }

    private static Misfit needsAlias(Schema.Field field, String earlierName) {
        return new Misfit("needs the alias '" + earlierName + "', or what is stored under that name would be lost")
                .in(field.name());
    }
}
