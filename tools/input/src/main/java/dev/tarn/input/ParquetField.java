package dev.tarn.input;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import dev.tarn.input.ColumnBatch.Depth;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.ColumnList;
import dev.tarn.records.MapEntries;
import dev.tarn.records.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;

/**
 * A node of a Parquet schema as an Avro type, with the way to assemble its values from a batch of columns.
 */
record ParquetField(Schema schema, Binder binder) {
    /** Files share one instance of each record's schema, by which the encoder knows it again. */
    private static final Interner<Schema> RECORDS = Interners.newWeakInterner();

    interface Binder {
        /** Returns the value of each item. */
        IntFunction<@Nullable Object> bind(List<ColumnBatch> batch);
    }

    /** Items that are plain numbers, or structs of those, none of them null. See {@link ColumnList} for the columns. */
    record Numbers(List<Object> columns, boolean areStructs, IntFunction<@Nullable Object> boxed)
            implements IntFunction<@Nullable Object> {
        @Override
        public @Nullable Object apply(int item) {
            return boxed.apply(item);
        }
    }

    /** What a node needs to know of those above it. */
    private record Position(String path, Depth depth, TimeConventions origin, ParquetUnits units) {
        Position field(int index) {
            return new Position(AvroTypes.nested(path, index), depth, origin, units);
        }

        Position within(int itemDefinition) {
            return new Position(path, depth.inner(itemDefinition), origin, units);
        }
    }

    static ParquetField root(ParquetFileReader file) {
        TimeConventions origin = TimeConventions.of(file.getFileMetaData().keyValueMetadata());
        Position top = new Position(AvroTypes.ROW, Depth.ROWS, origin, ParquetUnits.of(file));
        return struct(file.getFileSchema().getRootNode().children(), top);
    }

    private static ParquetField of(SchemaNode node, Position at) {
        // Old writers repeat a field without wrapping it in a list.
        return node.repetitionType() == RepetitionType.REPEATED
                ? list(node, at, node, at.within(node.maxDefinitionLevel()))
                : element(node, at);
    }

    private static ParquetField element(SchemaNode node, Position at) {
        boolean optional = node.repetitionType() == RepetitionType.OPTIONAL;
        if (node instanceof PrimitiveNode leaf) {
            ParquetField field =
                    ParquetLeaves.of(leaf, at.depth(), at.origin(), at.units().of(leaf));
            return optional ? field.orNull(node, at) : field;
        }
        GroupNode group = (GroupNode) node;
        ParquetField field;
        if (group.isList()) {
            field = list(group, at, group.getListElement(), at.within(group.maxDefinitionLevel() + 1));
        } else if (group.isMap()) {
            field = map(group, at);
        } else {
            field = struct(group.children(), at);
        }
        return optional ? field.orNull(node, at) : field;
    }

    private ParquetField orNull(SchemaNode node, Position at) {
        return new ParquetField(AvroTypes.nullable(schema), batch -> {
            BitSet nulls = firstColumn(node, batch).nulls(at.depth(), node.maxDefinitionLevel());
            IntFunction<@Nullable Object> values = binder.bind(batch);
            return nulls.isEmpty() ? values : item -> nulls.get(item) ? null : values.apply(item);
        });
    }

    private static ParquetField struct(List<SchemaNode> nodes, Position at) {
        List<ParquetField> children = IntStream.range(0, nodes.size())
                .mapToObj(i -> of(nodes.get(i), at.field(i)))
                .toList();
        Schema schema = RECORDS.intern(AvroTypes.record(
                at.path(),
                nodes.stream().map(SchemaNode::name).toList(),
                children.stream().map(ParquetField::schema).toList()));
        Binder binder = batch -> {
            List<IntFunction<@Nullable Object>> fields =
                    children.stream().map(child -> child.binder.bind(batch)).toList();
            IntFunction<@Nullable Object> records = item -> {
                GenericData.Record record = new GenericData.Record(schema);
                for (int i = 0; i < fields.size(); i++) {
                    record.put(i, fields.get(i).apply(item));
                }
                return record;
            };
            List<Object> columns = fields.stream()
                    .flatMap(field -> field instanceof Numbers plain && !plain.areStructs
                            ? plain.columns.stream()
                            : Stream.empty())
                    .toList();
            return columns.size() == fields.size() ? new Numbers(columns, true, records) : records;
        };
        return new ParquetField(schema, binder);
    }

    private static ParquetField list(SchemaNode node, Position at, SchemaNode item, Position inner) {
        return list(node, at, element(item, inner), inner);
    }

    private static ParquetField list(SchemaNode node, Position at, ParquetField element, Position inner) {
        Binder binder = batch -> {
            int[] starts = firstColumn(node, batch).starts(at.depth(), inner.depth());
            IntFunction<@Nullable Object> elements = element.binder.bind(batch);
            if (elements instanceof Numbers numbers) {
                Object[] columns = numbers.columns.toArray();
                return item -> new ColumnList(columns, starts[item], starts[item + 1], elements);
            }
            return item -> {
                List<@Nullable Object> list = new ArrayList<>(starts[item + 1] - starts[item]);
                for (int i = starts[item]; i < starts[item + 1]; i++) {
                    list.add(elements.apply(i));
                }
                return list;
            };
        };
        return new ParquetField(Schema.createArray(element.schema), binder);
    }

    /** Avro's maps have text keys. A map whose keys have no plain text becomes a list of its entries. */
    private static ParquetField map(GroupNode node, Position at) {
        List<SchemaNode> entry = ((GroupNode) node.children().getFirst()).children();
        Position inner = at.within(node.maxDefinitionLevel() + 1);
        ParquetField key = of(entry.getFirst(), inner);
        if (entry.size() != 2 || !hasPlainText(key.schema)) {
            return list(node, at, struct(entry, inner), inner);
        }
        ParquetField value = of(entry.getLast(), inner);
        Binder binder = batch -> {
            int[] starts = firstColumn(node, batch).starts(at.depth(), inner.depth());
            IntFunction<@Nullable Object> keys = key.binder.bind(batch);
            IntFunction<@Nullable Object> values = value.binder.bind(batch);
            return item -> {
                MapEntries map = new MapEntries();
                for (int i = starts[item]; i < starts[item + 1]; i++) {
                    map.put(nonNull(node, keys.apply(i)), values.apply(i));
                }
                return map;
            };
        };
        return new ParquetField(Schema.createMap(value.schema), binder);
    }

    private static Object nonNull(GroupNode map, @Nullable Object key) {
        if (key == null) {
            throw new TarnException(ErrorCode.INVALID, "the map " + map.name() + " has a null key");
        }
        return key;
    }

    private static boolean hasPlainText(Schema key) {
        Schema type = Types.nonNull(key);
        return switch (type.getType()) {
            case STRING -> true;
            case INT, LONG, BOOLEAN -> type.getLogicalType() == null;
            default -> false;
        };
    }

    /** All the columns under a node have the same levels down to it. */
    private static ColumnBatch firstColumn(SchemaNode node, List<ColumnBatch> batch) {
        return node instanceof PrimitiveNode leaf
                ? batch.get(leaf.columnIndex())
                : firstColumn(((GroupNode) node).children().getFirst(), batch);
    }
}
