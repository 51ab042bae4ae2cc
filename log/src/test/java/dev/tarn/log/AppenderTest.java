package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.metrics.stats.CumulativeSum;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AppenderTest {
    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());

    @Test
    void aDeniedRetryMayFollowAnAttemptThatWasSaved() throws InterruptedException {
        try (Metrics metrics = new Metrics();
                Appender appender = new Appender(Lane.LIVE, () -> producer, null)) {
            Sensor retries = metrics.sensor("retries");
            retries.add(metrics.metricName("record-retry-total", "producer-metrics"), new CumulativeSum());
            metrics.metrics().forEach(producer::setMockMetrics);
            assertThat(denied(appender, retries::record)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
            assertThat(denied(appender, () -> {})).isEqualTo(ErrorCode.FORBIDDEN);
        }
    }

    private ErrorCode denied(Appender appender, Runnable meanwhile) throws InterruptedException {
        producer.clear();
        CompletableFuture<?> append = appender.append("topic", 0, new byte[1]);
        while (producer.history().isEmpty()) {
            Thread.sleep(1);
        }
        meanwhile.run();
        producer.errorNext(new TopicAuthorizationException("Denied"));
        return append.handle((saved, failure) -> TarnException.from(failure).code())
                .join();
    }
}
