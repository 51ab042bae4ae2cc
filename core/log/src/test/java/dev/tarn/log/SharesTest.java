package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes 1 and 2 lead a topic's two partitions. */
@Timeout(60)
class SharesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(25);
    private static final int BYTES = 1_000;

    private volatile List<PartitionInfo> partitions = ledBy(1, 2);
    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer());
    private final CompletableFuture<Shares> told = new CompletableFuture<>();
    private final Set<String> patientTopics = new HashSet<>();
    private long nowMs;

    private static List<PartitionInfo> ledBy(int... leaders) {
        return IntStream.range(0, leaders.length)
                .mapToObj(i -> new PartitionInfo("topic", i, new Node(leaders[i], "host", 1), new Node[0], new Node[0]))
                .toList();
    }

    private static void answer(Shares shares, Errors error, @Nullable String message) {
        ProduceResponseData data = new ProduceResponseData();
        data.responses()
                .add(new TopicProduceResponse()
                        .setPartitionResponses(List.of(new PartitionProduceResponse()
                                .setErrorCode(error.code())
                                .setErrorMessage(message))));
        shares.answered("1", new ProduceResponse(data), () -> {});
    }

    private Shares.Gate gate(Shares shares) {
        shares.useProducer(topic -> partitions, () -> {});
        Shares.Route route = shares.route("topic");
        assertThat(route.follow()).isTrue();
        return route.gate(0);
    }

    @Test
    void aPusherSendsNothingWithoutAShareUnlessItsLeaderTellsNoneOrIsSilent() {
        Shares shares = new Shares(true, () -> {}, () -> nowMs);
        Shares.Gate gate = gate(shares);
        for (; nowMs < 60_000; nowMs += 2_000) {
            assertThat(gate.admits(0, BYTES)).isFalse();
            answer(shares, Errors.INVALID_REQUIRED_ACKS, ShareNotes.note(0));
        }
        nowMs += 6_000;
        assertThat(gate.admits(0, BYTES)).isTrue();
        assertThat(gate.admits(0, BYTES)).isFalse();

        answer(shares, Errors.INVALID_REQUIRED_ACKS, null);
        assertThat(gate.admits(0, BYTES)).isTrue();
        gate.sent(Shares.UNTOLD_PUSH_BYTES);
        assertThat(gate.admits(0, BYTES)).isFalse();
        answer(shares, Errors.NONE, ShareNotes.note(16 << 20));
        assertThat(gate.admits(0, BYTES)).isTrue();
    }

    @Test
    void aPusherKeepsItsPlaceForAsLongAsItsLeaderAnswers() {
        Shares shares = new Shares(true, () -> {}, () -> nowMs);
        Shares.Gate gate = gate(shares);
        for (; nowMs < 3L * TrafficClass.BULK.deliveryTimeoutMs; nowMs += 2_000) {
            answer(shares, Errors.INVALID_REQUIRED_ACKS, ShareNotes.note(0));
            assertThat(gate.admits(0, BYTES)).isFalse();
            assertThat(shares.sinceProgressMs()).isZero();
        }
        nowMs += TrafficClass.BULK.deliveryTimeoutMs;
        assertThat(shares.sinceProgressMs()).isGreaterThan(TrafficClass.BULK.deliveryTimeoutMs);
    }

    @Test
    void aStalledPartitionHoldsItsLeadersOthersUpForSecondsOnlyAndIsNoOverload() {
        Shares shares = new Shares(false, () -> {}, () -> nowMs);
        Shares.Gate gate = gate(shares);
        assertThat(gate.admits(0, BYTES)).isTrue();
        gate.sent(BYTES);
        for (; nowMs < 6_000; nowMs += 1_500) {
            answer(shares, Errors.REQUEST_TIMED_OUT, ShareNotes.note(BYTES));
            assertThat(gate.admits(0, BYTES)).isFalse();
            assertThat(gate.savingForMs()).isZero();
        }
        assertThat(gate.admits(0, BYTES)).isTrue();
    }

    @Test
    void writesPassThoseThatWaitForAnotherLeaderAndKeepTheirOrderWhenThatChanges() {
        try (Appender appender = limitedAtNodeOne(false)) {
            for (int i = 1; i <= 3; i++) {
                var unused = appender.append("topic", 0, 0, value(i));
            }
            var unusedPassing = appender.append("topic", 0, 1, value(4));
            await().atMost(PATIENCE).until(() -> sent().contains(4));
            assertThat(sent()).containsExactly(0, 1, 4);

            partitions = ledBy(2, 2);
            var unusedLast = appender.append("topic", 0, 0, value(5));
            await().atMost(PATIENCE).until(() -> sent().contains(5));
            assertThat(sent()).containsExactly(0, 1, 4, 2, 3, 5);
        }
    }

    @Test
    void aLastingOverloadRefusesWritesThatWereNeverSent() {
        try (Appender appender = limitedAtNodeOne(false)) {
            List<CompletableFuture<?>> writes = IntStream.range(1, 100)
                    .<CompletableFuture<?>>mapToObj(i -> appender.append("topic", 0, 0, value(i)))
                    .toList();
            CompletableFuture<?> last = writes.get(writes.size() - 1);
            await().atMost(PATIENCE).pollInterval(Duration.ofMillis(250)).until(() -> saveOne() && last.isDone());
            assertThat(last.handle(
                            (saved, failure) -> TarnException.from(failure).code()))
                    .isCompletedWithValue(ErrorCode.OVERLOADED);
            assertThat(sent()).doesNotContain(99).isSorted();
        }
    }

    @Test
    void aSequenceOnlySlowsDownAndKeepsItsWholeOrder() {
        try (Appender appender = limitedAtNodeOne(true)) {
            int count = (int) (Appender.OVERLOAD_WAIT_MS / 250) + 4;
            List<CompletableFuture<?>> writes = IntStream.rangeClosed(1, count)
                    .<CompletableFuture<?>>mapToObj(i -> appender.append("topic", 0, i == count ? 1 : 0, value(i)))
                    .toList();
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(250))
                    .until(() -> saveOne() && writes.stream().allMatch(CompletableFuture::isDone));
            assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
            assertThat(sent()).hasSize(count + 1).isSorted();
        }
    }

    @Test
    void aWriterThatSlowsDownByItselfIsNotRefused() {
        patientTopics.add("topic");
        try (Appender appender = limitedAtNodeOne(false)) {
            int count = (int) (Appender.OVERLOAD_WAIT_MS / 250) + 4;
            List<CompletableFuture<?>> writes = IntStream.rangeClosed(1, count)
                    .<CompletableFuture<?>>mapToObj(i -> appender.append("topic", 0, 0, value(i)))
                    .toList();
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(250))
                    .until(() -> saveOne() && writes.stream().allMatch(CompletableFuture::isDone));
            assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
            assertThat(sent()).hasSize(count + 1).isSorted();
        }
    }

    /** Node 1 has saved a first record, and takes one at a time. */
    private Appender limitedAtNodeOne(boolean halts) {
        Appender appender = new Appender(
                TrafficClass.LIVE,
                hooks -> {
                    hooks.shares().useProducer(topic -> partitions, () -> {});
                    told.complete(hooks.shares());
                    return producer;
                },
                true,
                null,
                halts,
                new KeySharing(),
                patientTopics);
        CompletableFuture<?> first = appender.append("topic", 0, 0, value(0));
        await().atMost(PATIENCE).until(() -> told.isDone() && saveOne() && first.isDone());
        return appender;
    }

    private boolean saveOne() {
        producer.completeNext();
        answer(told.join(), Errors.NONE, ShareNotes.note(1));
        return true;
    }

    private static byte[] value(int number) {
        return new byte[] {0, (byte) number};
    }

    private List<Integer> sent() {
        return producer.history().stream()
                .filter(record -> record.value() != null)
                .map(record -> (int) record.value()[1])
                .toList();
    }
}
