package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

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
    void onlyABatchThatSomebodyMayGiveUpIsStamped() {
        assertThat(Attempts.needsStamp(List.of(OWN))).isFalse();
        assertThat(Attempts.needsStamp(List.of(OWN, REMOTE))).isTrue();
    }

    @Test
    void anAttemptThatIsPutOffIsNotInDoubt() {
        putOff();
        assertThat(attempts.inDoubt()).isZero();
        attempts.ended("1", null);
        assertThat(attempts.inDoubt()).isOne();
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
