package dev.tarn.spark;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.Sendable;
import dev.tarn.push.write.WriteIds;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row.Avro;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
 * <p>Releases before 0.4.0 stored no batch, so Spark may bring the rows of one that they left unfinished in other tasks and
 * in another order. So their ids came from the batch, the row's content, and how many equal rows came before it. Those all have one key, and so
 * meet in one task.
 *
 * @param state see {@link Sendable#neededOf}
 * @param batch differs from that of any other batch of any query
 * @param byPlace whether writes get the ids of {@link WriteIds#byPlace}
 */
record StreamRows(Dataset dataset, ClusterState state, WriteRules rules, StructType type, String batch, boolean byPlace)
        implements Serializable {
    /** The task and the place in it, by which a key's rows keep their order. */
    private static final int ORDER_BYTES = 2 * Long.BYTES;

    /** A write, and where its row stands in the batch. */
    record Placed(long task, long index, Change change) {}

    /**
     * Each is a key, and the row after its order. A bad row fails here, as a stored one could never be corrected.
     *
     * @param begun whether an earlier release has sent part of the batch, which must be finished under its ids
     */
    Iterator<Row> entries(Iterator<InternalRow> rows, boolean begun) {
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
            if (!begun) {
                ids.requireSafe(changes);
            }
            return RowFactory.create(key, value.array());
        });
    }

    /** The entries are in their order, and hold all of each key's. */
    Iterator<Placed> changes(Iterator<Row> entries, boolean oldIds) {
        Function<Row, List<Placed>> writes = new Writes(oldIds);
        return Iterators.concat(
                Iterators.transform(entries, entry -> writes.apply(entry).iterator()));
    }

    private static Avro toAvro(SparkType type, InternalRow row) {
        return new Avro((GenericRecord) type.toAvro().apply(row));
    }

    private final class Writes implements Function<Row, List<Placed>> {
        private final RowWrites writes = new RowWrites(dataset, rules);
        private final SparkType avro = SparkType.row(type);
        private final Multiset<HashCode> seen = HashMultiset.create();
        private final boolean oldIds;

        Writes(boolean oldIds) {
            this.oldIds = oldIds;
        }

        @Override
        public List<Placed> apply(Row entry) {
            byte[] value = RowEncoder.value(entry);
            UnsafeRow row = new UnsafeRow(type.size());
            row.pointTo(value, (long) Platform.BYTE_ARRAY_OFFSET + ORDER_BYTES, value.length - ORDER_BYTES);
            List<Change> changes = writes.of(RowEncoder.key(entry), toAvro(avro, row));
            ByteBuffer order = ByteBuffer.wrap(value);
            return Lists.transform(
                    oldIds && (rules.id() == null || byPlace) ? withIds(changes, value) : changes,
                    change -> new Placed(order.getLong(0), order.getLong(Long.BYTES), change));
        }

        private List<Change> withIds(List<Change> changes, byte[] value) {
            HashCode content = Hashing.murmur3_128()
                    .newHasher()
                    .putUnencodedChars(batch)
                    .putBytes(value, ORDER_BYTES, value.length - ORDER_BYTES)
                    .hash();
            String row = BaseEncoding.base64().omitPadding().encode(content.asBytes()) + seen.add(content, 1);
            List<Change> named = new ArrayList<>(changes.size());
            for (Change change : changes) {
                named.add(change.withId(
                        byPlace ? WriteIds.byPlace(row, change, named.size()) : WriteIds.of(row, change)));
            }
            return named;
        }
    }
}
