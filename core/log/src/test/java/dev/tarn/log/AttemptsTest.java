package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.tarn.known.KnownBug;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.Test;

class AttemptsTest {
    private static final long TOOK_MS = 1_960;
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

    private final KeySharing sharing = new KeySharing();
    private Attempts attempts = new Attempts(sharing);

    @Test
    void onlyAWriterOfSharedKeysAsksForAGraceAndNeverForOneWhoMayGiveUp() {
        assertThat(attempts.stamp("1", List.of(OWN))).isEqualTo(AttemptStamps.UNTIMED);
        putOff();
        assertThat(passesAfter(0, OWN)).isFalse();
        putOff();
        assertThat(passesAfter(TOOK_MS, OWN)).isTrue();
        assertThat(passesAfter(TOOK_MS + 500, OWN)).isFalse();
        assertThat(passesAfter(0, OWN, REMOTE)).isFalse();
    }

    /** A limit: the leader can't tell this client from one that lives, which would never save if it were always put off. */
    @Test
    void onBusyKeysAKilledClientsLastAttemptPassesANewerWriteOnlyWhileItIsPrompt() {
        putOff();
        putOff();
        assertThat(passesAfter(TOOK_MS, OWN)).isTrue();
        for (int i = 0; i < 2; i++) {
            putOff(5, 10_000);
        }
        assertThat(passesAfter(2_800, OWN)).as("after the longest grace").isFalse();
    }

    @Test
    void aStampIsFromBeforeACallerMayHaveGoneUnnoticed() {
        Log.Ends doubted = new Log.Ends() {
            @Override
            public void ended(int index, long offset, Throwable failure) {}

            @Override
            public long doubtMs() {
                return 3_000;
            }
        };
        putOff(10_000, 1);
        long datedBackMs = AttemptStamps.sentMs(attempts.stamp("1", List.of(REMOTE, doubted, OWN)), 15_000);
        assertThat(datedBackMs).isBetween(7_000L, stampedMs() - 3_000);
    }

    @Test
    void aFarBatchThatWasOvertakenGoesAgainAtOnce() {
        assertThat(putOff()).containsExactly(new Attempts.Place(TOPIC, 0));
    }

    @Test
    void oneQuickAnswerOfAnUnsteadyNodeLeavesMostOfTheGrace() {
        putOff();
        putOff(5, 1);
        assertThat(passesAfter(TOOK_MS * 3 / 4, OWN)).isTrue();
    }

    @Test
    void aNewSequenceOfAClientThatSharesKeysNeedsNoTurn() {
        putOff();
        putOff();
        attempts = new Attempts(sharing);
        putOff();
        assertThat(passesAfter(TOOK_MS, OWN)).isTrue();
    }

    @Test
    void sequencesThatOnlyLearnTheTimeGetNoGrace() {
        putOff();
        attempts = new Attempts(sharing);
        putOff();
        assertThat(passesAfter(0, OWN)).isFalse();
    }

    /** A new client's second attempt is overtaken too, and that earns it a turn. */
    @Test
    @KnownBug(value = "H1142", failsWith = "a new far writer's second attempt has a grace")
    void aNewFarWriterNeedsNoTurn() {
        putOff();
        assertThat(passesAfter(TOOK_MS, OWN))
                .as("a new far writer's second attempt has a grace")
                .isTrue();
    }

    @Test
    void aStampIsNotAheadThoughBothClocksAreSlewed() throws InterruptedException {
        Stopwatch since = Stopwatch.createStarted();
        putOff(0, 1);
        Thread.sleep(300);
        assertThat(stampedMs()).isLessThan(since.elapsed().toMillis() * 9 / 11);
    }

    @Test
    void aFigureThatAnAnswerDisprovesIsDropped() {
        putOff(1_000, 10);
        Stopwatch sinceStart = Stopwatch.createStarted();
        putOff(700, 10);
        assertThat(stampedMs() - sinceStart.elapsed().toMillis()).isLessThanOrEqualTo(700);
    }

    @Test
    void anAttemptThatIsPutOffIsNotInDoubt() {
        putOff();
        assertThat(attempts.inDoubt()).isZero();
        attempts.ended("1", null, 0);
        assertThat(attempts.inDoubt()).isOne();
    }

    private boolean passesAfter(long ms, Log.Ends... callers) {
        int stamp = attempts.stamp("1", List.of(callers));
        return AttemptStamps.isWithinGrace(stamp, AttemptStamps.sentMs(stamp, 15_000) + ms);
    }

    private long stampedMs() {
        return AttemptStamps.sentMs(attempts.stamp("1", List.of(REMOTE)), 15_000);
    }

    private Set<Attempts.Place> putOff() {
        return putOff(5, TOOK_MS);
    }

    private Set<Attempts.Place> putOff(long nodeMs, long tookMs) {
        ProduceResponseData answer = new ProduceResponseData();
        answer.responses()
                .add(new TopicProduceResponse()
                        .setTopicId(TOPIC)
                        .setPartitionResponses(List.of(new PartitionProduceResponse()
                                .setErrorCode(Errors.NOT_ENOUGH_REPLICAS.code())
                                .setErrorMessage(AttemptStamps.PutOff.OVERTAKEN.message(nodeMs)))));
        return attempts.ended("1", new ProduceResponse(answer), tookMs);
    }
}
