package dev.tarn.records;

import com.google.common.collect.Sets;
import java.util.IdentityHashMap;
import java.util.Set;
import org.apache.avro.Schema;

/** Gives a caller's schema the aliases of the dataset's, since a caller can't see under which name a row was stored. */
final class FormerNames {
    private final IdentityHashMap<Schema, Set<Schema>> done = new IdentityHashMap<>();

    private FormerNames() {}

    /** The given schema stays as it is. */
    static Schema addedTo(Schema callers, Schemas registered) {
        if (!registered.hasAliases()) {
            return callers;
        }
        Schema copy = Schemas.parse(callers.toString());
        registered.usableIds().forEach(id -> new FormerNames().add(registered.value(id), copy));
        // Names has indexed that copy as it was.
        return Schemas.parse(copy.toString());
    }

    private void add(Schema registered, Schema callers) {
        if (!done.computeIfAbsent(registered, unused -> Sets.newIdentityHashSet())
                .add(callers)) {
            return;
        }
        for (Schema.Field field : registered.getFields()) {
            Schema.Field own = Names.counterpart(registered, field, callers);
            if (own != null) {
                Types.forEachRecordPair(field.schema(), own.schema(), this::add);
                Names.all(registered, field).stream()
                        .filter(name -> !name.equals(own.name()))
                        .forEach(own::addAlias);
            }
        }
    }
}
