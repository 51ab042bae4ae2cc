package dev.tarn.input;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.hardwood.Validity;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.ColumnList;
import dev.tarn.records.MapEntries;
import dev.tarn.records.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;

/**
 * A node of a Parquet schema as an Avro type, with the way to assemble its values from a batch of columns.
 *
 * <p>A column has one layer for each optional struct and each list or map above it. A layer tells which items are
 * null, and for a list or map, where each item's elements start in the next layer.
 */
record ParquetField(Schema schema, Binder binder) {
    /** Files share one instance of each record's schema, by which the encoder knows it again. */
    private static final Interner<Schema> RECORDS = Interners.newWeakInterner();

    interface Binder {
        /** Returns the value of each item. The result stays valid when the columns move on to their next batch. */
        IntFunction<@Nullable Object> bind(ColumnReaders batch);
    }

    /** What a node needs to know of those above it. */
    private record Position(String path, int layer, Origin origin, ParquetUnits units) {
        Position field(int index) {
            return new Position(AvroTypes.nested(path, index), layer, origin, units);
        }

        Position nextLayer() {
            return new Position(path, layer + 1, origin, units);
        }
    }

    static ParquetField root(ParquetFileReader file) {
        Origin origin = Origin.of(file.getFileMetaData().keyValueMetadata());
        Position top = new Position(AvroTypes.ROW, 0, origin, ParquetUnits.of(file));
        return struct(file.getFileSchema().getRootNode().children(), top);
    }

    private static ParquetField of(SchemaNode node, Position at) {
        // Old writers repeat a field without wrapping it in a list.
        return node.repetitionType() == RepetitionType.REPEATED
                ? list(node, at, element(node, at.nextLayer()))
                : element(node, at);
    }

    private static ParquetField element(SchemaNode node, Position at) {
        boolean optional = node.repetitionType() == RepetitionType.OPTIONAL;
        if (node instanceof PrimitiveNode leaf) {
            ParquetField field = ParquetLeaves.of(leaf, at.origin(), at.units().of(leaf));
            return optional ? field.orNull(node, ColumnReader::getLeafValidity) : field;
        }
        GroupNode group = (GroupNode) node;
        ParquetField field;
        if (group.isList()) {
            field = list(group, at, element(group.getListElement(), at.nextLayer()));
        } else if (group.isMap()) {
            field = map(group, at);
        } else {
            field = struct(group.children(), optional ? at.nextLayer() : at);
        }
        return optional ? field.orNull(node, column -> column.getLayerValidity(at.layer())) : field;
    }

    private ParquetField orNull(SchemaNode node, Function<ColumnReader, Validity> validity) {
        return new ParquetField(AvroTypes.nullable(schema), batch -> {
            Validity nulls = validity.apply(firstColumn(node, batch));
            IntFunction<@Nullable Object> values = binder.bind(batch);
            return nulls.hasNulls() ? item -> nulls.isNull(item) ? null : values.apply(item) : values;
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
            return item -> {
                GenericData.Record record = new GenericData.Record(schema);
                for (int i = 0; i < fields.size(); i++) {
                    record.put(i, fields.get(i).apply(item));
                }
                return record;
            };
        };
        return new ParquetField(schema, binder);
    }

    private static ParquetField list(SchemaNode node, Position at, ParquetField element) {
        Binder binder = batch -> {
            int[] starts = firstColumn(node, batch).getLayerOffsets(at.layer());
            IntFunction<@Nullable Object> elements = element.binder.bind(batch);
            List<Object> numbers = new ArrayList<>();
            if (node instanceof GroupNode group
                    && group.isList()
                    && addNumbers(group.getListElement(), element.schema, at.layer() + 1, batch, numbers)) {
                Object[] columns = numbers.toArray();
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

    /** Adds the columns of a plain number, or of a struct of those. False for any other node, or if this batch has a null. */
    private static boolean addNumbers(
            SchemaNode node, Schema declared, int layer, ColumnReaders batch, List<Object> columns) {
        ColumnReader column = firstColumn(node, batch);
        Schema type = Types.nonNull(declared);
        boolean optional = node.repetitionType() == RepetitionType.OPTIONAL;
        if (node instanceof PrimitiveNode leaf) {
            Object numbers = ParquetLeaves.plainNumbers(leaf, type, column);
            return numbers != null && !(optional && column.getLeafValidity().hasNulls()) && columns.add(numbers);
        }
        List<SchemaNode> children = ((GroupNode) node).children();
        return type.getType() == Schema.Type.RECORD
                && !(optional && column.getLayerValidity(layer).hasNulls())
                && type.getFields().stream()
                        .allMatch(field -> children.get(field.pos()) instanceof PrimitiveNode child
                                && addNumbers(child, field.schema(), layer, batch, columns));
    }

    /** Avro's maps have text keys. A map whose keys have no plain text becomes a list of its entries. */
    private static ParquetField map(GroupNode node, Position at) {
        List<SchemaNode> entry = ((GroupNode) node.children().getFirst()).children();
        ParquetField key = of(entry.getFirst(), at.nextLayer());
        if (entry.size() != 2 || !hasPlainText(key.schema)) {
            return list(node, at, struct(entry, at.nextLayer()));
        }
        ParquetField value = of(entry.getLast(), at.nextLayer());
        Binder binder = batch -> {
            int[] starts = firstColumn(node, batch).getLayerOffsets(at.layer());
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

    /** All the columns under a node have the same layers down to it. */
    private static ColumnReader firstColumn(SchemaNode node, ColumnReaders batch) {
        return node instanceof PrimitiveNode leaf
                ? batch.getColumnReader(leaf.columnIndex())
                : firstColumn(((GroupNode) node).children().getFirst(), batch);
    }
}
