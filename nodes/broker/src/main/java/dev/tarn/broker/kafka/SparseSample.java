package dev.tarn.broker.kafka;

import com.yammer.metrics.core.Histogram;
import com.yammer.metrics.stats.Sample;
import com.yammer.metrics.stats.Snapshot;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.server.metrics.KafkaYammerMetrics;

/**
 * Has Kafka's percentiles of requests come from a few of them. For each fetch it would update twenty skip lists, which took 2 to 3% of a
 * log node's CPU. Counts, means and maxima still cover every request.
 */
record SparseSample(Sample stock) implements Sample {
    private static final int ONE_IN = 64;

    /** Call it once a port has been made, before its threads start. */
    static void thinRequestHistograms() {
        KafkaYammerMetrics.defaultRegistry().allMetrics().forEach((name, metric) -> {
            if (name.getType().equals("RequestMetrics")
                    && metric instanceof Histogram
                    && Fields.get(metric, "sample") instanceof Sample sample
                    && !(sample instanceof SparseSample)) {
                Fields.set(metric, "sample", new SparseSample(sample));
            }
        });
    }

    @Override
    public void update(long value) {
        if (ThreadLocalRandom.current().nextInt(ONE_IN) == 0) {
            stock.update(value);
        }
    }

    @Override
    public void clear() {
        stock.clear();
    }

    @Override
    public int size() {
        return stock.size();
    }

    @Override
    public Snapshot getSnapshot() {
        return stock.getSnapshot();
    }
}
