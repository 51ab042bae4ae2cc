package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.kafka.WaitingFetches.Answer;
import dev.tarn.broker.kafka.WaitingFetches.Ask;
import dev.tarn.broker.kafka.WaitingFetches.Fetch;
import dev.tarn.broker.kafka.WaitingFetches.Scope;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.FetchContext;
import org.apache.kafka.server.FetchManager;
import org.apache.kafka.server.FetchSession.FetchSessionCache;
import org.apache.kafka.server.FetchSessionCacheShard;
import org.apache.kafka.server.FetchSessions;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogReadResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each record is one byte. The clock stands still, so no whole fetch makes up for a move that was missed. */
class WaitingFetchesTest {
    private static final int PARTITIONS = 2_000;
    private static final long FOR_EVER_MS = 600_000;

    private long nowMs;
    private final WaitingFetches waiting = new WaitingFetches(1, () -> nowMs);
    private final FetchSessions sessions = new FetchSessions(
            new FetchManager(
                    Time.SYSTEM,
                    new FetchSessionCache(List.of(new FetchSessionCacheShard(10, 0, Integer.MAX_VALUE, 0)))),
            waiting,
            Long.MAX_VALUE);
    private final FollowerSession session = new FollowerSession();
    private final AtomicIntegerArray ends = new AtomicIntegerArray(PARTITIONS);
    private final int[] positions = new int[PARTITIONS];
    private final List<Integer> touched = new ArrayList<>();
    private final AtomicInteger reads = new AtomicInteger();
    private IntPredicate wanted = _ -> true;
    private boolean forbidden;
    private boolean follows;
    private String reader = "reader";
    private int failing = -1;
    private int shown;
    private Runnable afterFirstRead = () -> {};

    @AfterEach
    void stop() throws Exception {
        waiting.shutdown();
    }

    @Test
    void aMoveCostsOneReadAndTheLastIsNotMissed() {
        var answer = fetch(PARTITIONS, FOR_EVER_MS);
        IntStream.range(1, PARTITIONS).forEach(this::append);
        assertThat(answer).isNotDone();
        append(0);
        assertThat(answer.getNow(null).values()).hasSize(PARTITIONS).allMatch(read -> read.highWatermark() == 1);
        append(0);
        assertThat(reads).hasValue(3 * PARTITIONS);
        assertThat(waiting.watchedPartitions()).isZero();
    }

    @Test
    void quietPartitionsAreReadOnlyNowAndThen() {
        settle();
        append(7);
        assertThat(fetch(1, 0).join().get(7).highWatermark()).isOne();
        assertThat(reads).hasValue(1);
        assertThat(shown).isOne();
        moveTo(7, 1);
        nowMs += WaitingFetches.READERS_QUIET_MS;
        fetch(1, 0).join();
        assertThat(reads).hasValue(PARTITIONS + 1);
        moveTo(7, 0);
        assertThat(FetchResponse.recordsSize(fetch(1, 0).join().get(7))).isOne();
        assertThat(shown).isEqualTo(2);
    }

    @Test
    void aPartitionThatNoRequestNamesStillEndsTheWait() {
        settle();
        var answer = fetch(1, FOR_EVER_MS);
        assertThat(answer).isNotDone();
        append(1_500);
        assertThat(answer.getNow(null)).containsOnlyKeys(1_500);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null))
                .as("until it has been taken")
                .containsOnlyKeys(1_500);
    }

    @Test
    void aMoveJustAfterTheFirstReadIsNeitherMissedNorRememberedAsQuiet() {
        afterFirstRead = () -> append(3);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null).get(3).highWatermark()).isOne();
        moveTo(3, 1);
        assertThat(fetch(1, 0).join()).isEmpty();
        afterFirstRead = () -> {};
        assertThat(fetch(1, FOR_EVER_MS).getNow(null).get(3).highWatermark()).isEqualTo(2);
    }

    @Test
    void oneRequestsAppendsLeaveInOneAnswer() {
        settle();
        var answer = fetch(1, FOR_EVER_MS);
        waiting.willMove(name(3));
        waiting.willMove(name(4));
        assertThat(answer).isNotDone();
        ends.incrementAndGet(4);
        append(3);
        assertThat(answer.getNow(null).values()).hasSize(2).allMatch(read -> FetchResponse.recordsSize(read) == 1);
    }

    @Test
    void anErrorOrTheTimeEndsTheWait() {
        assertThat(fetch(1, 50)).succeedsWithin(Duration.ofSeconds(20));
        settle();
        assertThat(fetch(1, 50)).succeedsWithin(Duration.ofSeconds(20));
        var answer = fetch(1, FOR_EVER_MS);
        failing = 5;
        waiting.checkAndComplete(new TopicPartitionOperationKey("topic", 5));
        assertThat(answer.getNow(null).get(5).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void aPartitionThatLeavesIsForgottenAndOneThatComesBackIsRead() {
        settle();
        wanted = partition -> partition != 9;
        touched.add(9);
        var answer = fetch(1, FOR_EVER_MS);
        append(9);
        assertThat(answer).isNotDone();
        append(8);
        assertThat(answer.getNow(null)).containsOnlyKeys(8);
        moveTo(8, 1);
        wanted = _ -> true;
        touched.add(9);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null)).containsOnlyKeys(9);
    }

    @Test
    void aWithdrawnRightEndsTheReadingAndOneThatIsGivenBackMissesNothing() {
        settle();
        forbidden = true;
        append(11);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null)).isEmpty();
        moveTo(12, 1);
        append(12);
        append(12);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null)).isEmpty();
        assertThat(shown).isEqualTo(PARTITIONS);
        forbidden = false;
        assertThat(fetch(1, FOR_EVER_MS).getNow(null).values())
                .hasSize(2)
                .allMatch(read -> FetchResponse.recordsSize(read) == 1);
    }

    @Test
    void aFollowerIsAnsweredWhenItMayHaveMoreToAskForAndSoonEnoughToStayInSync() {
        follows = true;
        settle();
        assertThat(fetch(1, FOR_EVER_MS)).as("a brief fetch").succeedsWithin(Duration.ofSeconds(60));
        assertThat(reads).hasValue(0);
        nowMs += WaitingFetches.QUIET_MS;
        var whole = fetch(1, FOR_EVER_MS);
        assertThat(reads).hasValue(PARTITIONS);
        assertThat(whole).isNotDone();
        waiting.hurryFollowers();
        assertThat(whole).succeedsWithin(Duration.ofSeconds(60));
        nowMs += WaitingFetches.QUIET_MS;
        assertThat(fetch(1, FOR_EVER_MS)).as("a whole one in a hurry").succeedsWithin(Duration.ofSeconds(60));
    }

    @Test
    void anotherKindOfReaderHasAllReadAgain() {
        settle();
        reader = "from another region";
        fetch(1, 0).join();
        assertThat(reads).hasValue(PARTITIONS);
    }

    @Test
    void anEndedSessionAnswersItsFetchAndLeavesNothingBehind() {
        settle();
        var answer = fetch(1, FOR_EVER_MS);
        sessions.trim(Time.SYSTEM.milliseconds());
        assertThat(answer).isNotDone();
        sessions.trim(Long.MAX_VALUE);
        assertThat(answer).isDone();
        assertThat(waiting.watchedPartitions()).isZero();
        append(2);
        assertThat(fetch(1, FOR_EVER_MS).getNow(null)).isEmpty();
        assertThat(fetch(1, FOR_EVER_MS).getNow(null).get(2).highWatermark()).isOne();
    }

    /** Each writer waits until its record has been read, so one wake-up that is missed stops it for good. */
    @Test
    void noMoveIsMissedWhileFetchesComeAndGo() throws Exception {
        settle();
        int each = 5_000;
        AtomicIntegerArray taken = new AtomicIntegerArray(PARTITIONS);
        List<Thread> writers = IntStream.range(0, 2)
                .mapToObj(seed -> Thread.ofPlatform().daemon().start(() -> {
                    Random random = new Random(seed);
                    for (int i = 0; i < each; i++) {
                        int partition = 2 * random.nextInt(3) + seed;
                        waiting.willMove(name(partition));
                        append(partition);
                        while (taken.get(partition) < ends.get(partition)
                                && !Thread.currentThread().isInterrupted()) {
                            LockSupport.parkNanos(random.nextInt(20_000));
                        }
                    }
                }))
                .toList();
        try {
            for (int records = 0; records < 2 * each; ) {
                for (var part : fetch(1, FOR_EVER_MS).get(60, TimeUnit.SECONDS).entrySet()) {
                    int size = FetchResponse.recordsSize(part.getValue());
                    records += size;
                    moveTo(part.getKey(), taken.addAndGet(part.getKey(), size));
                }
            }
        } finally {
            writers.forEach(Thread::interrupt);
        }
        assertThat(positions).startsWith(IntStream.range(0, 6).map(ends::get).toArray());
    }

    /** The first fetch makes Kafka's session, and the second seats it. */
    private void settle() {
        fetch(1, 0).join();
        fetch(1, 0).join();
        reads.set(0);
    }

    private void moveTo(int partition, int position) {
        positions[partition] = position;
        touched.add(partition);
    }

    private void append(int partition) {
        ends.incrementAndGet(partition);
        waiting.checkAndComplete(new TopicPartitionOperationKey("topic", partition));
    }

    private static TopicPartition name(int partition) {
        return new TopicPartition("topic", partition);
    }

    /** Goes through both ends of a session, and takes the steps that Kafka does between them. */
    private CompletableFuture<Map<Integer, FetchResponseData.PartitionData>> fetch(int minBytes, long waitMs) {
        List<Integer> considered =
                session.startsAnew() ? IntStream.range(0, PARTITIONS).boxed().toList() : List.copyOf(touched);
        touched.clear();
        Map<TopicPartition, FetchRequest.PartitionData> now = new HashMap<>();
        considered.stream()
                .filter(wanted::test)
                .forEach(i -> now.put(
                        name(i),
                        new FetchRequest.PartitionData(Uuid.ONE_UUID, positions[i], 0, 100, Optional.empty())));
        var changes = session.update(
                Set.copyOf(considered.stream().map(WaitingFetchesTest::name).toList()), now);
        Map<TopicIdPartition, FetchRequest.PartitionData> named = new LinkedHashMap<>();
        changes.named().forEach((partition, from) -> named.put(new TopicIdPartition(from.topicId, partition), from));
        short version = ApiKeys.FETCH.latestVersion();
        FetchContext context = sessions.newContext(
                version, changes.metadata(), follows, named, changes.forgotten(), session.topicNames());
        List<Ask> asks = new ArrayList<>();
        context.foreachPartition((partition, from) -> asks.add(new Ask(partition, from)));
        shown = asks.size();
        CompletableFuture<List<Answer>> answer = new CompletableFuture<>();
        if (forbidden || asks.isEmpty()) {
            answer.complete(List.of());
        } else {
            FetchSessions.Visit visit = sessions.takeVisit();
            assertThat(visit.scope() == Scope.ALONE || visit.shown() == shown).isTrue();
            Fetch fetch = new Fetch(reader, follows, asks, minBytes, waitMs, (some, again) -> {
                List<LogReadResult> found = some.stream().map(this::read).toList();
                if (!again) {
                    afterFirstRead.run();
                }
                return found;
            });
            visit.session().begin(fetch, visit.scope(), answer::complete).start();
        }
        return answer.thenApply(answers -> {
            var parts = new LinkedHashMap<TopicIdPartition, FetchResponseData.PartitionData>();
            answers.forEach(part -> parts.put(
                    part.partition(),
                    new FetchResponseData.PartitionData()
                            .setPartitionIndex(part.partition().partition())
                            .setErrorCode(part.read().error().code())
                            .setHighWatermark(part.read().highWatermark())
                            .setLogStartOffset(0)
                            .setRecords(part.read().info().records)));
            FetchResponse response = context.updateAndGenerateResponseData(parts, List.of());
            Map<Integer, FetchResponseData.PartitionData> byNumber = new HashMap<>();
            if (session.answered(response)) {
                response.responseData(session.topicNames(), version)
                        .forEach((partition, part) -> byNumber.put(partition.partition(), part));
            }
            return byNumber;
        });
    }

    private LogReadResult read(Ask ask) {
        reads.incrementAndGet();
        if (ask.partition().partition() == failing) {
            return new LogReadResult(Errors.NOT_LEADER_OR_FOLLOWER);
        }
        int end = ends.get(ask.partition().partition());
        MemoryRecords records =
                MemoryRecords.readableRecords(ByteBuffer.allocate((int) (end - ask.from().fetchOffset)));
        return new LogReadResult(
                new FetchDataInfo(new LogOffsetMetadata(ask.from().fetchOffset), records),
                Optional.empty(),
                end,
                0,
                end,
                0,
                0,
                OptionalLong.empty(),
                Errors.NONE);
    }
}
