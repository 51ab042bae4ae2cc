package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.Test;

class AttemptsTest {
    private static final Uuid TOPIC = new Uuid(1, 2);
    private static final Log.Ends OWN = (index, offset, failure) -> {};
    private static final Log.Ends REMOTE = new Log.Ends() {
        @Override
        public void ended(int index, long offset, Throwable failure) {}

        @Override
        public boolean mayBeGivenUp() {
            return true;
        }
    };

    private final Attempts attempts = new Attempts();

    @Test
    void onlyABatchThatNobodyCanGiveUpInsistsAndOnlyAfterItWasPutOffTwiceInARow() {
        putOff();
        long sentNanos = System.nanoTime();
        assertThat(insists(OWN)).isFalse();
        putOff();
        assertThat(insists(OWN, REMOTE)).isFalse();
        assertThat(attempts.hasInsistedSince(sentNanos)).isFalse();
        assertThat(insists(OWN)).isTrue();
        assertThat(attempts.hasInsistedSince(sentNanos)).isTrue();
        assertThat(attempts.inDoubt()).isZero();

        attempts.ended("1", null);
        assertThat(insists(OWN)).isFalse();
    }

    /** A leader takes an attempt without a stamp even after a newer write, and its writer may have been killed by then. */
    @KnownBug(value = "S615", failsWith = "goes without a stamp")
    void everyAttemptOnABusyKeyCanBeStopped() {
        putOff();
        putOff();
        assertThat(insists(OWN)).as("the attempt goes without a stamp").isFalse();
    }

    private boolean insists(Log.Ends... callers) {
        return attempts.insists("1", TOPIC, 0, List.of(callers));
    }

    private void putOff() {
        ProduceResponseData answer = new ProduceResponseData();
        answer.responses()
                .add(new TopicProduceResponse()
                        .setTopicId(TOPIC)
                        .setPartitionResponses(List.of(new PartitionProduceResponse()
                                .setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code())
                                .setErrorMessage(AttemptStamps.putOff(5)))));
        attempts.ended("1", new ProduceResponse(answer));
    }
}
