package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose caller has gone must not land on top of one that was begun afterward. */
@Timeout(180)
class AbandonedWritesIT {
    private static final byte[] HEARTBEAT = StreamMarks.heartbeat(Dataset.getDefaultInstance());

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path root;

    private static LogCluster cluster;
    private static long topics;

    private final Topic topic = Topic.stream(++topics);

    @AutoClose
    private final Log first = new KafkaLog(cluster.config, "east");

    @AutoClose
    private final Log second = new KafkaLog(cluster.config, "west");

    private static final class Caller implements Log.Ends {
        final CompletableFuture<Void> ended = new CompletableFuture<>();
        volatile boolean gone;

        @Override
        public void ended(int index, long offset, Throwable failure) {
            if (failure == null) {
                ended.complete(null);
            } else {
                ended.completeExceptionally(failure);
            }
        }

        @Override
        public boolean mayBeGivenUp() {
            return true;
        }

        @Override
        public Optional<byte[]> standIn() {
            return gone ? Optional.of(HEARTBEAT) : Optional.empty();
        }
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = new LogCluster(root, 3);
        cluster.start(0, 1, 2);
        cluster.awaitReady(0, 1, 2);
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @BeforeEach
    void connect() throws Exception {
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            LogCluster.create(admin, topic, 1);
        }
        cluster.awaitInSync(topic, 3);
        first.append(topic, 0, HEARTBEAT).get();
        second.append(topic, 0, HEARTBEAT).get();
    }

    @Test
    void aRetryAfterAFailoverLeavesOutOnlyTheWritesOfThoseWhoHaveGone() throws Exception {
        int leader = leader();
        cluster.kill(leader);
        try {
            Caller caller = new Caller();
            first.appendAll(topic, new int[] {0}, _ -> put("key", "old"), caller);
            CompletableFuture<Long> wanted = first.append(topic, 0, put("other", "wanted"));
            Thread.sleep(100);
            caller.gone = true;
            second.append(topic, 0, put("key", "new")).get();
            caller.ended.get();
            wanted.get();

            assertThat(values("key")).containsExactly("new");
            assertThat(values("other")).containsExactly("wanted");
        } finally {
            cluster.start(leader);
            cluster.awaitReady(leader);
        }
    }

    @Test
    void aCallerThatLeavesBeforeItsWriterHasReachedTheLogWritesNothing() throws Exception {
        Caller caller = new Caller();
        try (Log late = new KafkaLog(cluster.config, "east")) {
            caller.gone = true;
            late.appendAll(topic, new int[] {0}, _ -> put("key", "old"), caller);
            caller.ended.get();
        }
        assertThat(values("key")).isEmpty();
    }

    /**
     * Without a clock, closing is as abrupt as a kill. The leader takes longer to read the large write, so the small one is
     * usually first.
     */
    @Test
    void whatAClosedWriterLeftWithAPausedLeaderUndoesNothing() throws Exception {
        for (int round = 0; round < 4; round++) {
            String key = "key" + round;
            CompletableFuture<Long> newer;
            Log closed = new KafkaLog(cluster.config, "east");
            closed.append(topic, 0, HEARTBEAT).get();
            int leader = leader();
            cluster.signal("STOP", leader);
            try {
                var _ = closed.append(topic, 0, put(key, "old" + " ".repeat(1_000_000)));
                Thread.sleep(100);
                closed.close();
                newer = second.append(topic, 0, put(key, "new"));
                Thread.sleep(100);
            } finally {
                cluster.signal("CONT", leader);
            }
            newer.get();
            Thread.sleep(1_000);
            assertThat(values(key)).as("the key's values").endsWith("new");
        }
    }

    /** S616. */
    @Test
    void aClosedSequenceReportsItsWriteOnlyOnceThatCantLand() throws Exception {
        first.tellTime(System.currentTimeMillis(), 0);
        Log sequence = first.haltingOnFailure();
        sequence.append(topic, 0, HEARTBEAT).get();
        int leader = leader();
        CompletableFuture<Long> older;
        cluster.signal("STOP", leader);
        try {
            older = sequence.append(topic, 0, put("key", "old"));
            Thread.sleep(500);
            sequence.close();
            // Unless another leader has saved it by now.
            assertThat(older).isNotCompletedExceptionally();
        } finally {
            cluster.signal("CONT", leader);
        }
        older.exceptionally(_ -> -1L).get();
        second.append(topic, 0, put("key", "new")).get();
        assertThat(values("key")).endsWith("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"client", "sequence", "client of a sequence"})
    void closingWaitsForTheAnswerAndNoLonger(String closes) throws Exception {
        first.tellTime(System.currentTimeMillis(), 0);
        Log writer = closes.equals("client") ? first : first.haltingOnFailure();
        writer.append(topic, 0, HEARTBEAT).get();
        int leader = leader();
        CompletableFuture<Long> write;
        CompletableFuture<Void> closed;
        cluster.signal("STOP", leader);
        try {
            write = writer.append(topic, 0, put("key", "old"));
            Thread.sleep(500);
            closed = CompletableFuture.runAsync((closes.equals("sequence") ? writer : first)::close);
            Thread.sleep(1_500);
            assertThat(!closed.isDone() || write.state() == Future.State.SUCCESS)
                    .as("it closes only after the answer")
                    .isTrue();
        } finally {
            cluster.signal("CONT", leader);
        }
        closed.get();
        assertThat(write).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writersThatKeepMeetingAtAKeySaveAllOnceAndInOrder(boolean gateways) throws Exception {
        BiFunction<Log, byte[], CompletableFuture<?>> send =
                gateways ? this::asAGateway : (log, write) -> log.append(topic, 0, write);
        List<CompletableFuture<?>> saves = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            saves.add(send.apply(first, put("hot", "a" + i)));
            saves.add(send.apply(second, put("hot", "b" + i)));
            Thread.sleep(2);
        }
        saves.forEach(CompletableFuture::join);
        List<String> values = values("hot");
        for (String writer : List.of("a", "b")) {
            assertThat(values.stream().filter(value -> value.startsWith(writer)))
                    .isEqualTo(IntStream.range(0, 500).mapToObj(i -> writer + i).toList());
        }
    }

    private CompletableFuture<Void> asAGateway(Log log, byte[] write) {
        Caller caller = new Caller();
        log.appendAll(topic, new int[] {0}, _ -> write, caller);
        return caller.ended;
    }

    private int leader() throws Exception {
        return cluster.config.nodes().stream()
                .map(KafkaLayout::brokerId)
                .toList()
                .indexOf(cluster.describe(topic).getFirst().leader().id());
    }

    private List<String> values(String key) throws Exception {
        long end = second.append(topic, 0, HEARTBEAT).get();
        List<String> values = new ArrayList<>();
        try (Log.Cursor cursor = second.open(topic, 0, 0, LogRecord.NO_EPOCH)) {
            for (LogRecord saved : KafkaLogIT.read(cursor, end)) {
                StreamRecord record = StreamRecord.parseFrom(saved.value());
                if (record.getKey().toStringUtf8().equals(key)) {
                    values.add(record.getPut().toStringUtf8().strip());
                }
            }
        }
        return values;
    }

    private static byte[] put(String key, String value) {
        return StreamRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setPut(ByteString.copyFromUtf8(value))
                .build()
                .toByteArray();
    }
}
