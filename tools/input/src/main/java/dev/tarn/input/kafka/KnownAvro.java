package dev.tarn.input.kafka;

import static java.util.Objects.requireNonNull;

import dev.tarn.records.AvroTypes;
import dev.tarn.records.MapEntries;
import dev.tarn.records.Names;
import dev.tarn.records.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Leaves the fields that a dataset lacks out of an Avro row, at any depth. */
final class KnownAvro {
    private KnownAvro() {}

    static GenericRecord prune(GenericRecord row, Schema dataset, Predicate<String> steers, Set<String> unknown) {
        return copyRecord(row, narrow(row.getSchema(), List.of(dataset), "", steers, unknown));
    }

    /** A name is known if any of the dataset's types that the value may go to has it. */
    private static Schema narrow(
            Schema type, List<Schema> places, String path, Predicate<String> steers, Set<String> unknown) {
        List<Schema> alike =
                KnownFields.ofKind(KnownFields.branches(places), type.getType()).toList();
        return switch (type.getType()) {
            case UNION ->
                Schema.createUnion(type.getTypes().stream()
                        .map(branch -> narrow(branch, places, path, steers, unknown))
                        .toList());
            case ARRAY ->
                Schema.createArray(narrow(
                        type.getElementType(),
                        alike.stream().map(Schema::getElementType).toList(),
                        path,
                        steers,
                        unknown));
            case MAP ->
                Schema.createMap(narrow(
                        type.getValueType(),
                        alike.stream().map(Schema::getValueType).toList(),
                        path,
                        steers,
                        unknown));
            case RECORD -> alike.isEmpty() ? type : narrowRecord(type, alike, path, steers, unknown);
            default -> type;
        };
    }

    private static Schema narrowRecord(
            Schema type, List<Schema> records, String path, Predicate<String> steers, Set<String> unknown) {
        List<String> names = new ArrayList<>();
        List<Schema> types = new ArrayList<>();
        for (Schema.Field field : type.getFields()) {
            String name = steers.test(field.name()) ? field.name() : knownName(type, field, records);
            List<Schema> places = KnownFields.fields(records, name).toList();
            if (places.isEmpty() && !steers.test(name)) {
                unknown.add(path + name);
            } else {
                List<Schema> either = steers.test(name) ? KnownFields.withItems(places) : places;
                names.add(name);
                types.add(narrow(field.schema(), either, path + name + ".", _ -> false, unknown));
            }
        }
        return AvroTypes.record(type.getFullName(), names, types);
    }

    /** A producer that renames a field keeps the dataset's name for it as an alias. */
    private static String knownName(Schema type, Schema.Field field, List<Schema> records) {
        return Stream.concat(Stream.of(field.name()), field.aliases().stream())
                .filter(name -> field.equals(Names.find(type, name)))
                .filter(name -> KnownFields.fields(records, name).findAny().isPresent())
                .findFirst()
                .orElse(field.name());
    }

    private static GenericRecord copyRecord(GenericRecord record, Schema narrowed) {
        GenericRecord copy = new GenericData.Record(narrowed);
        for (Schema.Field field : narrowed.getFields()) {
            Schema.Field source = requireNonNull(Names.find(record.getSchema(), field.name()));
            copy.put(field.pos(), copy(record.get(source.pos()), field.schema()));
        }
        return copy;
    }

    private static @Nullable Object copy(@Nullable Object value, Schema narrowed) {
        if (value == null) {
            return null;
        }
        Schema plain = Types.nonNull(narrowed);
        Schema type = plain.isUnion() ? plain.getTypes().get(GenericData.get().resolveUnion(plain, value)) : plain;
        return switch (value) {
            case GenericRecord record -> copyRecord(record, type);
            case Collection<?> items ->
                items.stream().map(item -> copy(item, type.getElementType())).toList();
            case Map<?, ?> map -> {
                MapEntries entries = new MapEntries();
                map.forEach((key, item) -> entries.put(key, copy(item, type.getValueType())));
                yield entries;
            }
            default -> value;
        };
    }
}
