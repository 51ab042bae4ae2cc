package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class AppenderTest {
    private static final Duration PATIENCE = Duration.ofSeconds(25);

    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());

    @Test
    void aDeniedRetryMayFollowAnAttemptThatWasSaved() throws InterruptedException {
        CompletableFuture<Attempts> attempts = new CompletableFuture<>();
        try (Appender appender = new Appender(TrafficClass.LIVE, hooks -> {
            attempts.complete(hooks.attempts());
            return producer;
        })) {
            assertThat(denied(appender, () -> attempts.join().ended("1", null, 0)))
                    .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
            assertThat(denied(appender, () -> {})).isEqualTo(ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void aRecordThatTheProducerKeepsRefusingIsOfferedEverLessOftenAndStillSaved() {
        AtomicInteger offers = new AtomicInteger();
        Stopwatch outage = Stopwatch.createStarted();
        MockProducer<byte[], byte[]> recovering =
                new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                    @Override
                    public synchronized Future<RecordMetadata> send(
                            ProducerRecord<byte[], byte[]> record, Callback callback) {
                        offers.incrementAndGet();
                        if (outage.elapsed().toMillis() < 1_000) {
                            callback.onCompletion(null, new TimeoutException("No metadata"));
                        } else {
                            RecordMetadata saved = new RecordMetadata(new TopicPartition("topic", 0), 7, 0, 0, 0, 0);
                            CompletableFuture.runAsync(() -> callback.onCompletion(saved, null));
                        }
                        return new CompletableFuture<>();
                    }
                };
        try (Appender appender = new Appender(TrafficClass.LIVE, unused -> recovering)) {
            assertThat(appender.append("topic", 0, 0, new byte[1]).join().offset())
                    .isEqualTo(7);
        }
        assertThat(offers).hasValueLessThan(150);
    }

    @Test
    void anOutcomeIsNotCalledUnknownWhileTheLogWouldStillTakeTheWrite() {
        WriterClock clock = new WriterClock(() -> 0);
        clock.told(500_000, 0);
        CompletableFuture<RecordMetadata> aborted;
        try (Appender appender = new Appender(TrafficClass.LIVE, unused -> producer, clock, true)) {
            aborted = appender.append("topic", 0, 0, new byte[1]);
            while (!producer.errorNext(new KafkaException("Producer is closed forcefully."))) {
                Thread.onSpinWait();
            }
            assertThat(aborted).isNotDone();
        }
        long timestamp = producer.history().get(0).timestamp();
        assertThat(AppendDeadlines.hasPassed(timestamp, 501_000)).isFalse();
        assertThat(AppendDeadlines.hasPassed(timestamp, 500_000 + Log.STREAM_PATIENCE_MS))
                .isTrue();
    }

    /** H1918. */
    @Test
    void aPassingShortageOfHeapFailsOnlyTheWriteThatMetIt() {
        AtomicBoolean isShort = new AtomicBoolean(true);
        try (Appender appender = new Appender(TrafficClass.LIVE, unused -> {
            if (isShort.getAndSet(false)) {
                throw new OutOfMemoryError();
            }
            return producer;
        })) {
            assertThatThrownBy(appender.append("topic", 0, 0, new byte[1])::join)
                    .hasMessageContaining("heap was full");
            CompletableFuture<RecordMetadata> next = appender.append("topic", 0, 0, new byte[1]);
            while (!producer.completeNext()) {
                Thread.onSpinWait();
            }
            assertThat(next.join().offset()).isZero();
        }
    }

    @Test
    void whatEndsItsThreadIsToldToEveryWriter() {
        try (Appender appender = new Appender(TrafficClass.LIVE, unused -> {
            throw new NoClassDefFoundError("ProducerConfig");
        })) {
            for (int write = 0; write < 2; write++) {
                assertThat(appender.append("topic", 0, 0, new byte[1]))
                        .failsWithin(PATIENCE)
                        .withThrowableThat()
                        .withMessageContaining("NoClassDefFoundError: ProducerConfig");
            }
        }
    }

    @Test
    void anAppendEndsThoughTheProducerNeverAnswers() {
        try (Appender appender = new Appender(TrafficClass.LIVE, unused -> producer)) {
            assertThat(appender.append("topic", 0, 0, new byte[1])
                            .handle((saved, failure) ->
                                    TarnException.from(failure).code())
                            .join())
                    .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        }
    }

    @Test
    void oneThatHaltsAbortsItsProducerAtTheFirstFailureAndSendsNoMore() throws InterruptedException {
        try (Appender appender = new Appender(TrafficClass.LIVE, unused -> producer, null, true)) {
            assertThat(denied(appender, () -> {})).isNotNull();
            assertThat(producer.closed()).isTrue();
            assertThat(appender.append("topic", 0, 0, new byte[1])
                            .handle((saved, failure) ->
                                    TarnException.from(failure).code())
                            .join())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(producer.history()).hasSize(1);
        }
    }

    @Test
    void cancelledAppendsLeaveTheShareTheLineAndTheProducer() {
        MockProducer<byte[], byte[]> next =
                new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());
        try (Appender appender = new Appender(TrafficClass.BULK, unused -> producer.closed() ? next : producer)) {
            CompletableFuture<?> fillsTheWindow = appender.append("deleted", 0, 0, new byte[16 << 20]);
            CompletableFuture<?> waits = appender.append("deleted", 0, 0, new byte[1]);
            await().atMost(PATIENCE).until(() -> !producer.history().isEmpty());
            waits.cancel(false);
            fillsTheWindow.cancel(false);
            await().atMost(PATIENCE).until(producer::closed);

            CompletableFuture<?> other = appender.append("other", 0, 0, new byte[1]);
            await().atMost(PATIENCE).until(next::completeNext);
            other.join();
            assertThat(producer.history()).hasSize(1);
            assertThat(next.history()).extracting(ProducerRecord::topic).containsExactly("other");
        }
    }

    @Test
    void aPushsWholeWindowMayWaitForItsTurn() {
        byte[] block = new byte[1 << 20];
        try (Appender appender = new Appender(TrafficClass.BULK, unused -> producer)) {
            for (int i = 0; i < 256; i++) {
                assertThat(appender.append("push", 0, 0, block)).isNotDone();
            }
        }
    }

    private ErrorCode denied(Appender appender, Runnable meanwhile) throws InterruptedException {
        producer.clear();
        CompletableFuture<?> append = appender.append("topic", 0, 0, new byte[1]);
        while (producer.history().isEmpty()) {
            Thread.sleep(1);
        }
        meanwhile.run();
        producer.errorNext(new TopicAuthorizationException("Denied"));
        return append.handle((saved, failure) -> TarnException.from(failure).code())
                .join();
    }
}
