package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.RawDataset;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S1892, where the newer write goes through the same gateway. */
class CallerOrderTest {
    private final FakeCluster cluster = new FakeCluster();
    private final RawDataset data = cluster.connect().raw("d");
    private final Caller doubted = new Caller();

    private final class Caller implements RemoteCaller {
        Long thereMs;
        TarnException gone;

        @Override
        public long doubtMs() {
            return thereMs == null ? 0 : cluster.loop.nowMs() - thereMs + 1;
        }

        @Override
        public Optional<TarnException> refusalIfGone() {
            return Optional.ofNullable(gone);
        }

        @Override
        public void lookAgain() {}
    }

    CallerOrderTest() {
        cluster.await(put(doubted, 1));
        cluster.loop.runFor(10);
        doubted.thereMs = cluster.loop.nowMs();
        cluster.loop.runFor(100);
        var unused = put(new Caller(), 1);
    }

    private CompletableFuture<Map<Integer, Long>> put(Caller caller, int key) {
        return data.save(dataset -> List.of(Write.put(new byte[] {(byte) key}, new byte[1])), new Session(), caller);
    }

    @Test
    void aWriteThatMayHaveBeenGivenUpIsNotSentAfterAnotherCallersOfItsKey() {
        var old = put(doubted, 1);
        cluster.loop.runFor(500);
        assertThat(old).isNotDone();

        doubted.gone = new TarnException(ErrorCode.INVALID, "It has closed");
        cluster.loop.runFor(100);
        assertThat(old).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("It has closed");
    }

    @Test
    void itIsSentOnceItsCallerHasBeenSeen() {
        var held = put(doubted, 1);
        cluster.loop.runFor(500);
        doubted.thereMs = cluster.loop.nowMs();
        assertThat(cluster.await(held)).hasSize(1);
    }

    /** S2050. */
    @Test
    void itsCallersLaterWritesStayBehindIt() {
        var held = put(doubted, 1);
        var otherKey = put(doubted, 2);
        cluster.loop.runFor(500);
        assertThat(otherKey).isNotDone();

        doubted.thereMs = null;
        var later = put(doubted, 1);
        assertThat(cluster.await(later).get(0))
                .isGreaterThan(cluster.await(held).get(0));
        assertThat(cluster.await(otherKey)).hasSize(1);
    }

    @Test
    void itIsRefusedInTimeIfItsCallerIsNeverSeen() {
        var held = put(doubted, 1);
        cluster.loop.runFor(WriteQueue.PATIENCE_MS + 100);
        assertThat(held).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("Nothing was written");
    }

    @Test
    void otherKeysAndItsOwnWritesHoldNothingBack() {
        var first = put(doubted, 2);
        var second = put(doubted, 2);
        assertThat(cluster.await(second).get(0))
                .isGreaterThan(cluster.await(first).get(0));
    }
}
