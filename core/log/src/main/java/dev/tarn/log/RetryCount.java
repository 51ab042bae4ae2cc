package dev.tarn.log;

import java.util.Map;
import java.util.function.DoubleSupplier;
import org.apache.kafka.clients.producer.Producer;

/** How many records a producer has sent again. Kafka reports a record's last failure, and not whether it was the first. */
record RetryCount(DoubleSupplier total) {
    /** No two of its readings are equal. */
    static final RetryCount UNKNOWN = new RetryCount(() -> Double.NaN);

    static final Mark NO_MARK = UNKNOWN.mark();

    record Mark(DoubleSupplier total, double before) {
        boolean noneSince() {
            return total.getAsDouble() == before;
        }
    }

    static RetryCount of(Producer<?, ?> producer) {
        return producer.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().name().equals("record-retry-total")
                        && metric.getKey().group().equals("producer-metrics"))
                .map(Map.Entry::getValue)
                .map(metric -> new RetryCount(() -> (Double) metric.metricValue()))
                .findAny()
                .orElse(UNKNOWN);
    }

    Mark mark() {
        return new Mark(total, total.getAsDouble());
    }
}
