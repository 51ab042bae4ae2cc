package dev.tarn.spark;

import com.google.common.collect.Iterators;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.Marker;
import java.util.Iterator;
import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.Row;

/** The executors' side of a micro-batch. A task has whole partitions of the dataset, and ends once their writes are saved. */
record StreamTask(Target target, StreamRows rows, Round round, long generation, long batch)
        implements VoidFunction<Iterator<Row>> {
    @Override
    public void call(Iterator<Row> entries) {
        if (!entries.hasNext()) {
            return;
        }
        Marker marker =
                new Marker(rows.dataset().getSpec(), round.feed(), round.epoch(), round.source()).onlyIn(generation);
        PooledClient.use(target, connection -> {
            connection
                    .resender()
                    .save(
                            new SchemaPlan(rows.dataset(), Map.of()),
                            Iterators.transform(
                                    rows.changes(entries),
                                    row -> marker.mark(row.change(), round.number(), batch, row.task(), row.index())));
            return true;
        });
    }
}
