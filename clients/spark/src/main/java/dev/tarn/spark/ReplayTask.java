package dev.tarn.spark;

import com.google.common.collect.Lists;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import dev.tarn.push.write.IdReplay.Sent;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Row;

/** Asks the log when a task's rows were last sent, by any query. A task without rows gives no answer. */
record ReplayTask(Target target, StreamRows rows, Duration longAgo) implements FlatMapFunction<Iterator<Row>, Sent> {
    @Override
    public Iterator<Sent> call(Iterator<Row> entries) {
        List<Change> changes = Lists.newArrayList(rows.changes(entries));
        if (changes.isEmpty()) {
            return Collections.emptyIterator();
        }
        Sent sent = StreamSink.patiently(target, client -> new IdReplay(client, rows.dataset()).find(changes, longAgo));
        return List.of(sent).iterator();
    }
}
