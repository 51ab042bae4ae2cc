package dev.tarn.records;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** For each record and enum of one schema, the types that stand in its place in the dataset's others. */
final class TypeCounterparts {
    private record Place(int schemaId, String type) {}

    /** By the type's full name. */
    private final Map<String, Map<Place, Schema>> counterparts = new HashMap<>();

    TypeCounterparts(Schemas schemas, int id) {
        Schema row = schemas.row(id);
        schemas.usableIds().forEach(other -> pair(row, schemas.row(other), other));
    }

    /** Whether any schema has such a field or symbol in that place. */
    boolean has(Misfit.Unknown unknown) {
        return counterparts.getOrDefault(unknown.type(), Map.of()).values().stream()
                .anyMatch(type -> Types.isRecord(type)
                        ? Names.find(type, unknown.name()) != null
                        : type.hasEnumSymbol(unknown.name()));
    }

    private void pair(Schema own, Schema other, int otherId) {
        if (own.isUnion() || other.isUnion()) {
            branches(own).forEach(one -> branches(other).forEach(another -> pair(one, another, otherId)));
        } else if (own.getType() == other.getType()) {
            switch (own.getType()) {
                case ARRAY -> pair(own.getElementType(), other.getElementType(), otherId);
                case MAP -> pair(own.getValueType(), other.getValueType(), otherId);
                case RECORD, ENUM -> pairNamed(own, other, otherId);
                default -> {}
            }
        }
    }

    private void pairNamed(Schema own, Schema other, int otherId) {
        Map<Place, Schema> known = counterparts.computeIfAbsent(own.getFullName(), name -> new HashMap<>());
        if (known.put(new Place(otherId, other.getFullName()), other) == null && Types.isRecord(own)) {
            for (Schema.Field field : own.getFields()) {
                Schema.Field same = Names.counterpart(own, field, other);
                if (same != null) {
                    pair(field.schema(), same.schema(), otherId);
                }
            }
        }
    }

    private static Stream<Schema> branches(Schema type) {
        return (type.isUnion() ? type.getTypes() : List.of(type)).stream();
    }
}
