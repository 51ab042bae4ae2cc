package dev.tarn.spark;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.feed.Resender;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.CountedWrites;
import dev.tarn.spark.StreamRows.Placed;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.Row;
import org.jspecify.annotations.Nullable;

/**
 * The executors' side of a micro-batch. A task has whole partitions of the dataset, and ends once their writes are saved.
 *
 * @param old when an earlier release wrote some of the batch
 */
record StreamTask(
        Target target,
        StreamRows rows,
        Round round,
        long generation,
        long batch,
        @Nullable Attempt old,
        Confirmed confirmed)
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
                                    uncounted(rows.changes(entries, old != null), connection.client()),
                                    row -> marker.mark(row.change(), round.number(), batch, row.task(), row.index())));
            return true;
        });
    }

    private Iterator<Placed> uncounted(Iterator<Placed> changes, TarnClient client) {
        Attempt span = old;
        if (span == null) {
            return changes;
        }
        List<Placed> all = Lists.newArrayList(changes);
        Predicate<Change> counted = Resender.patiently(() -> CountedWrites.find(
                client,
                rows.dataset(),
                Lists.transform(all, Placed::change),
                span.fromMs(),
                span.untilMs(),
                confirmed));
        return all.stream().filter(row -> !counted.test(row.change())).iterator();
    }
}
