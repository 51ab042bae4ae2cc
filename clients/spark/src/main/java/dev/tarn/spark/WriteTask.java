package dev.tarn.spark;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.proto.Members;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.push.PushTarget;
import dev.tarn.push.TaskWriter;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Row;

/**
 * The executors' side of a write. A task talks to the log alone, not to controllers or servers. One that fails leaves
 * nothing to clean up, since servers skip the blocks of an attempt that the manifest doesn't name.
 *
 * @param members as the driver knows them, since the cluster file's log nodes may be retired
 * @param partitions how many of the dataset's one task writes to
 */
record WriteTask(ClusterConfig cluster, Members members, String region, PushTarget target, int partitions)
        implements FlatMapFunction<Iterator<Row>, byte[]> {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final SecureRandom ATTEMPTS = new SecureRandom();

    @Override
    public Iterator<byte[]> call(Iterator<Row> entries) {
        if (!entries.hasNext()) {
            return Collections.emptyIterator();
        }
        try (Log log = new KafkaLog(cluster, region)) {
            log.useNodesOf(members);
            TaskWriter task = new TaskWriter(log, target, ATTEMPTS.nextLong(), MEMORY_BYTES, partitions);
            entries.forEachRemaining(entry -> task.put(RowEncoder.key(entry), RowEncoder.value(entry)));
            return List.<byte[]>of(Results.pack(await(task.finish()))).iterator();
        }
    }
}
