package dev.tarn.spark;

import com.google.common.collect.Iterators;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.Sendable;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row.Avro;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;

/**
 * A micro-batch's rows on their way through the shuffle, and their writes.
 *
 * @param state see {@link Sendable#neededOf}
 */
record StreamRows(Dataset dataset, ClusterState state, WriteRules rules, StructType type) implements Serializable {
    /** The task and the place in it, by which a key's rows keep their order. */
    private static final int ORDER_BYTES = 2 * Long.BYTES;

    /** A write, and where its row stands in the batch. */
    record Placed(long task, long index, Change change) {}

    /** Each is a key, and the row after its order. A bad row fails here, as a stored one could never be corrected. */
    Iterator<Row> entries(Iterator<InternalRow> rows) {
        Sendable sendable = new Sendable(state, dataset);
        RowWrites writes = new RowWrites(dataset, rules);
        IdRules ids = IdRules.of(dataset, rules);
        SparkType avro = SparkType.row(type);
        FlagCheck.requireDeclared(rules.deleteIf(), Map.of(avro.schema(), "The query"));
        UnsafeProjection compact = UnsafeProjection.create(type);
        int task = TaskContext.getPartitionId();
        long[] index = {0};
        return Iterators.transform(rows, row -> {
            byte[] bytes = compact.apply(row).getBytes();
            ByteBuffer value = ByteBuffer.allocate(ORDER_BYTES + bytes.length)
                    .putLong(task)
                    .putLong(index[0]++)
                    .put(bytes);
            Avro fields = toAvro(avro, row);
            byte[] key = fields.key(writes.codec());
            List<Change> changes = writes.of(key, fields);
            changes.forEach(sendable::require);
            ids.requireSafe(changes);
            return RowFactory.create(key, value.array());
        });
    }

    /** For stored entries, whose keys may be spelt for the dataset that the query fed before. */
    Iterator<Row> rekeyed(Iterator<Row> entries) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        SparkType avro = SparkType.row(type);
        return Iterators.transform(entries, entry -> {
            byte[] value = RowEncoder.value(entry);
            return RowFactory.create(toAvro(avro, rowIn(value)).key(codec), value);
        });
    }

    private UnsafeRow rowIn(byte[] value) {
        UnsafeRow row = new UnsafeRow(type.size());
        row.pointTo(value, (long) Platform.BYTE_ARRAY_OFFSET + ORDER_BYTES, value.length - ORDER_BYTES);
        return row;
    }

    /** The entries are in their order, and hold all of each key's. */
    Iterator<Placed> changes(Iterator<Row> entries) {
        RowWrites writes = new RowWrites(dataset, rules);
        SparkType avro = SparkType.row(type);
        return Iterators.concat(Iterators.transform(entries, entry -> {
            byte[] value = RowEncoder.value(entry);
            ByteBuffer order = ByteBuffer.wrap(value);
            return Iterators.transform(
                    writes.of(RowEncoder.key(entry), toAvro(avro, rowIn(value))).iterator(),
                    change -> new Placed(order.getLong(0), order.getLong(Long.BYTES), change));
        }));
    }

    private static Avro toAvro(SparkType type, InternalRow row) {
        return new Avro((GenericRecord) type.toAvro().apply(row));
    }
}
