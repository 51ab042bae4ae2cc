package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.push.PushTarget;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Iterator;
import org.apache.avro.generic.GenericRecord;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;

/** The executors' side of a write. A task talks to the log alone, not to controllers or servers. */
record TaskFactory(ClusterConfig cluster, String region, PushTarget target, byte[] dataset, StructType rows)
        implements DataWriterFactory {
    private static final long TASK_MEMORY_BYTES = 64 << 20;
    private static final SecureRandom ATTEMPTS = new SecureRandom();

    record Finished(TaskResult result) implements WriterCommitMessage {}

    TaskFactory(TarnPush push, Dataset dataset, StructType rows) {
        this(
                push.cluster,
                push.region,
                push.job.target(),
                Dataset.newBuilder()
                        .setSpec(dataset.getSpec())
                        .addAllSchemas(dataset.getSchemasList())
                        .build()
                        .toByteArray(),
                rows);
    }

    @Override
    public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
        DatasetCodec codec = codec();
        SparkType type = SparkType.row(rows);
        Log log = new KafkaLog(cluster, region);
        TaskWriter task = new TaskWriter(log, target, ATTEMPTS.nextLong(), TASK_MEMORY_BYTES);
        return new DataWriter<>() {
            @Override
            public void write(InternalRow row) {
                Row record = toRow(type, row);
                task.put(record.key(codec), record.value(codec));
            }

            @Override
            public WriterCommitMessage commit() {
                return new Finished(await(task.finish()));
            }

            // The blocks of an attempt that the manifest doesn't name are skipped.
            @Override
            public void abort() {}

            @Override
            public void close() {
                log.close();
            }
        };
    }

    Sample sample(Iterator<InternalRow> partition) {
        DatasetCodec codec = codec();
        SparkType type = SparkType.row(rows);
        Sample sample = new Sample();
        boolean wantsMore = true;
        while (wantsMore && partition.hasNext()) {
            wantsMore = sample.add(toRow(type, partition.next()).value(codec));
        }
        return sample;
    }

    private static Row toRow(SparkType type, InternalRow row) {
        return new Row.Avro((GenericRecord) type.toAvro().apply(row));
    }

    private DatasetCodec codec() {
        try {
            return DatasetCodec.of(Dataset.parseFrom(dataset));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
