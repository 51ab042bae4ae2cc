package dev.tarn.spark;

import com.google.common.collect.Lists;
import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import dev.tarn.push.write.IdReplay.Sent;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.function.FlatMapFunction;
import org.apache.spark.sql.Row;

/** Asks the log when a task's rows were last sent, by any query. */
record ReplayTask(Target target, StreamRows rows) implements FlatMapFunction<Iterator<Row>, Sent> {
    /** Leaves the time of an {@link Attempt}. */
    private static final Duration LONG_AGO = Duration.ofMillis(Limits.ID_WINDOW_MS / 2);

    @Override
    public Iterator<Sent> call(Iterator<Row> entries) {
        List<Change> changes = Lists.newArrayList(rows.changes(entries));
        Sent sent =
                StreamSink.patiently(target, client -> new IdReplay(client, rows.dataset()).find(changes, LONG_AGO));
        return List.of(sent).iterator();
    }
}
