package dev.tarn.spark;

import com.google.common.collect.Iterators;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.Dataset;
import dev.tarn.push.DeleteFlag;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row.Avro;
import java.util.Iterator;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Turns the data frame's rows into entries: rows that start with the bytes of a key and a value. */
final class RowEncoder implements FlatMapFunction<Iterator<InternalRow>, Row> {
    private static final long serialVersionUID = 1;

    private final byte[] dataset;

    private final boolean newestOnly;
    private final @Nullable String deleteIf;
    private final StructType rows;

    RowEncoder(Dataset dataset, boolean newestOnly, @Nullable String deleteIf, StructType rows) {
        this.deleteIf = deleteIf;
        this.dataset = Dataset.newBuilder()
                .setSpec(dataset.getSpec())
                .addAllSchemas(dataset.getSchemasList())
                .addAllUnshownSchemas(dataset.getUnshownSchemasList())
                .build()
                .toByteArray();
        this.newestOnly = newestOnly;
        this.rows = rows;
    }

    static byte[] key(Row entry) {
        return (byte[]) entry.get(0);
    }

    static byte[] value(Row entry) {
        return (byte[]) entry.get(1);
    }

    @Override
    public Iterator<Row> call(Iterator<InternalRow> task) throws InvalidProtocolBufferException {
        Dataset known = Dataset.parseFrom(dataset);
        DeleteFlag flag = deleteIf == null ? null : new DeleteFlag(known, deleteIf, Map.of());
        DatasetCodec any = DatasetCodec.of(known);
        DatasetCodec codec = newestOnly ? any.newestOnly() : any;
        SparkType type = SparkType.row(rows);
        return Iterators.transform(task, row -> {
            Avro record = new Avro((GenericRecord) type.toAvro().apply(row));
            return RowFactory.create(record.key(codec), flag == null ? record.value(codec) : flag.value(record));
        });
    }
}
