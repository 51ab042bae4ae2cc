package dev.tarn.records;

import dev.tarn.proto.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Tells which columns an input or a push lacks. A column at any depth is named by its path, with dots. */
public final class ColumnPaths {
    private ColumnPaths() {}

    /** By their names of today. */
    public static Set<String> lackedBy(Manifest push, Schemas known) {
        Set<String> lacked = new TreeSet<>();
        // The first release's manifests list nothing.
        if (push.getSchemaId() > 0) {
            push.getLackedColumnsList().stream()
                    .filter(path -> !isPartlyFilled(push, known, path))
                    .forEach(path -> lacked.add(respell(known.newestValue(), path)));
            lacked.addAll(lacking(known.newestValue(), known.value(push.getSchemaId())));
        }
        return lacked;
    }

    /** The columns that at least one file of a push lacked. */
    public static Set<String> lackedInPartBy(Manifest push, Schemas known) {
        Set<String> lacked = lackedBy(push, known);
        Stream.concat(push.getLackedColumnsList().stream(), push.getPartlyLackedColumnsList().stream())
                .forEach(path -> lacked.add(respell(known.newestValue(), path)));
        return lacked;
    }

    /** Release 0.6.0 listed a column that any one file lacked. One that all lacked is null in every row, or has its default. */
    private static boolean isPartlyFilled(Manifest push, Schemas known, String path) {
        Schema.Field field = known.value(push.getSchemaId()).getField(path);
        return field != null
                && field.pos() < push.getFilledPercentsCount()
                && push.getFilledPercents(field.pos()) % 100 != 0;
    }

    public static List<String> lackedByAll(List<Manifest> pushes, Schemas known) {
        return inAll(pushes.stream().map(push -> lackedBy(push, known)).toList());
    }

    /** The paths that each set has, or has a record around. */
    public static List<String> inAll(List<Set<String>> each) {
        return each.stream()
                .flatMap(Set::stream)
                .distinct()
                .filter(path -> each.stream().allMatch(lacked -> isWithin(path, lacked)))
                .toList();
    }

    /** A path by the names that its fields have in a type, which may have renamed them. */
    private static String respell(Schema declared, String path) {
        Schema type = Types.nonNull(declared);
        return switch (type.getType()) {
            case ARRAY -> respell(type.getElementType(), path);
            case MAP -> respell(type.getValueType(), path);
            case RECORD -> {
                // A name may have dots of its own.
                int dot = Names.find(type, path) == null ? path.indexOf('.') : -1;
                Schema.Field field = Names.find(type, dot < 0 ? path : path.substring(0, dot));
                yield field == null
                        ? path
                        : dot < 0
                                ? field.name()
                                : field.name() + "." + respell(field.schema(), path.substring(dot + 1));
            }
            default -> path;
        };
    }

    public static boolean isWithin(String path, Set<String> columns) {
        int dot = path.lastIndexOf('.');
        return columns.contains(path) || (dot > 0 && isWithin(path.substring(0, dot), columns));
    }

    /** The paths of a record's fields, at any depth, that an input has under none of their names. */
    public static List<String> lacking(Schema record, Schema input) {
        List<String> paths = new ArrayList<>();
        collect(record, input, "", paths);
        return paths;
    }

    private static void collect(Schema declared, Schema given, String prefix, List<String> paths) {
        Schema type = Types.nonNull(declared);
        Schema input = Types.nonNull(given);
        if (type.getType() != input.getType()) {
            return;
        }
        switch (type.getType()) {
            case ARRAY -> collect(type.getElementType(), input.getElementType(), prefix, paths);
            case MAP -> collect(type.getValueType(), input.getValueType(), prefix, paths);
            case RECORD -> collectFields(type, input, prefix, paths);
            default -> {}
        }
    }

    private static void collectFields(Schema record, Schema input, String prefix, List<String> paths) {
        Map<String, Schema.Field> columns = new HashMap<>();
        for (Schema.Field column : input.getFields()) {
            Schema.Field field = Names.find(record, column.name());
            if (field != null) {
                columns.put(field.name(), column);
            }
        }
        for (Schema.Field field : record.getFields()) {
            // The input's own alias may be what ties it to the field.
            Schema.Field column = columns.getOrDefault(field.name(), Names.find(input, field.name()));
            if (column != null) {
                collect(field.schema(), column.schema(), prefix + field.name() + ".", paths);
            } else {
                paths.add(prefix + field.name());
            }
        }
    }
}
