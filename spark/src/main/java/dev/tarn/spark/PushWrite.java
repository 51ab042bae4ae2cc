package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;
import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.DuplicateKeyException;
import dev.tarn.push.PushJob;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.TaskResult;
import dev.tarn.records.DatasetCodec;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** The driver's side of a write. Spark hands it one result for each task, and those attempts alone count. */
final class PushWrite implements BatchWrite {
    private final WriteOptions options;
    private final PushJob.Option[] sealOptions;
    private final StructType rows;
    private final Schema schema;
    private @Nullable Running running;

    private record Running(TarnPush push, SchemaPlan schemas) {}

    PushWrite(WriteOptions options, StructType rows) {
        this.options = options;
        this.sealOptions = options.toSeal();
        this.rows = rows;
        this.schema = SparkType.row(rows).schema();
    }

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        TarnPush push = options.push();
        try {
            SchemaPlan schemas = push.plan(schema);
            running = new Running(push, schemas);
            return new TaskFactory(push, schemas.dataset(), rows);
        } catch (TarnException e) {
            push.abort(e.getMessage());
            throw e;
        }
    }

    /** Any number of attempts may finish. With a coordinator, one that died after its turn would fail the job. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] messages) {
        Running write = requireNonNull(running);
        List<TaskResult> results = Arrays.stream(messages)
                .map(message -> ((TaskFactory.Finished) message).result())
                .toList();
        try {
            write.push.job.checkKeyCount(results, sealOptions);
            write.schemas.register(write.push.client.admin());
            write.push.succeed(await(write.push.job.commit(results, sealOptions)));
        } catch (DuplicateKeyException e) {
            Object key = DatasetCodec.of(write.schemas.dataset()).keys().toJson(e.key());
            throw new TarnException(ErrorCode.INVALID, "The data frame has the key " + key + " more than once", e);
        }
    }

    @Override
    public void abort(WriterCommitMessage[] messages) {
        if (running != null) {
            running.push.abort("The Spark job failed");
        }
    }
}
