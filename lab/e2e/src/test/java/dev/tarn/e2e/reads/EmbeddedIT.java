package dev.tarn.e2e.reads;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.embedded.Row;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.testing.TestCluster;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a secure cluster, as a user who may only read the datasets ads.*. */
@Tag("long")
class EmbeddedIT {
    private static final int KEYS = 200;
    private static final int PARTITIONS = 2;
    private static final List<Long> ALL = LongStream.range(0, KEYS).boxed().toList();
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static TestCluster cluster;
    private static TarnClient admin;
    private static TarnClient client;

    @TempDir
    private Path dir;

    @BeforeAll
    static void start() {
        cluster = TestCluster.createSecure(1);
        cluster.tarn("security", "user", "reader", "--read", "ads.*");
        cluster.local().up();
        admin = TarnClient.connect(cluster.config().asUser("admin"), "east");
        client = TarnClient.connect(cluster.config().asUser("reader"), "east");
    }

    @AfterAll
    static void stop() {
        client.close();
        admin.close();
        cluster.close();
    }

    @Test
    void itAnswersAsTheServersDoThroughWritesASwapAndARestart() throws IOException {
        create("ads.life");
        push("ads.life", 1_000, "--compress");
        TarnClient.await(admin.admin()
                .setQuota(
                        "ads.life",
                        Quota.newBuilder().setKeysPerSecond(10 * KEYS).build()));
        SimpleMeterRegistry meters = new SimpleMeterRegistry();
        RecordDataset rows;
        try (EmbeddedReader reader = open(options("ads.life").withMeters(meters))) {
            rows = reader.records();
            for (int read = 0; read < 200; read++) {
                assertThat(numbers(rows.getAll(ALL))).isEqualTo(from(1_000));
            }
            assertThat(reader.status().forwardedReads()).isZero();
            assertThat(meters.get("tarn.embedded.reads")
                            .tag("source", "local")
                            .functionCounter()
                            .count())
                    .isEqualTo(200);

            Session session = write("ads.life", RecordWrite.set(1, Map.of("n", 7)), RecordWrite.delete(2));
            assertThat(rows.select("n")
                            .getAll(List.of(1, 2, 1, KEYS), ReadOptions.in(session))
                            .values())
                    .hasToString("[{\"n\": 7}, null, {\"n\": 7}, null]");

            long version = push("ads.life", 2_000);
            soon().until(() -> reader.status().version() == version);
            assertThat(numbers(rows.getAll(ALL))).isEqualTo(from(2_000));
        }
        assertThat(meters.getMeters()).isEmpty();
        assertThat(numbers(rows.getAll(ALL))).isEqualTo(from(2_000));

        Path base = largestFile();
        Object file = Files.getAttribute(base, "unix:ino");
        write("ads.life", RecordWrite.set(3, Map.of("n", 9)));
        try (EmbeddedReader reader = open(options("ads.life"))) {
            soon().until(() -> reader.records().get(3).value().get("n").equals(9L));
            assertThat(Files.getAttribute(base, "unix:ino")).isEqualTo(file);
            assertThat(reader.status().forwardedReads()).isZero();
        }
    }

    @Test
    void aSlowOrFailingListenerHoldsUpNothingAndMissesNothing() throws IOException {
        create("ads.heard");
        push("ads.heard", 1_000);
        try (EmbeddedReader reader = open(options("ads.heard"))) {
            Mirror mirror = new Mirror(reader);
            reader.listen(mirror);
            soon().until(() -> mirror.rows.size() == KEYS);

            Session session = write("ads.heard", RecordWrite.delete(5));
            write("ads.heard", RecordWrite.set(6, Map.of("n", 6)));
            assertThat(reader.records().get(5, ReadOptions.in(session)).value()).isNull();
            soon().until(() -> reader.records().get(6).value().get("n").equals(6L));
            mirror.blocked.countDown();
            soon().until(() -> mirror.rows.size() == KEYS - 1 && mirror.rows.get(6L) == 6);

            long version = push("ads.heard", 2_000);
            write("ads.heard", RecordWrite.set(7, Map.of("n", 7)));
            soon().until(() -> mirror.rows.get(5L) != null && mirror.rows.get(7L) == 7);
            assertThat(mirror.swaps).containsExactly(version - 1, version);
            assertThat(ALL.stream().map(mirror.rows::get))
                    .isEqualTo(numbers(reader.records().getAll(ALL)));
        }
    }

    @Test
    void keysOfOtherPartitionsAndDamagedOnesComeFromTheServers() throws IOException {
        Dataset dataset = create("ads.part");
        push("ads.part", 1_000);
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        List<Long> held = ALL.stream()
                .filter(key -> placement.partition(key.toString().getBytes(UTF_8)) == 1)
                .toList();
        List<Long> expected = held.stream().map(key -> key + 1_000).toList();
        try (EmbeddedReader reader = open(options("ads.part").withPartitions(List.of(1)))) {
            assertThat(numbers(reader.records().getAll(held))).isEqualTo(expected);
            assertThat(numbers(reader.records().getAll(ALL))).isEqualTo(from(1_000));
            assertThat(List.of(reader.status().localReads(), reader.status().forwardedReads()))
                    .containsExactly(1L, 1L);
            assertThat(held).allMatch(key -> reader.holds(key.toString().getBytes(UTF_8)));
            List<Long> scanned = new CopyOnWriteArrayList<>();
            reader.scan(row -> scanned.add(row.key().asLong()));
            assertThat(scanned).containsExactlyInAnyOrderElementsOf(held);

            try (RandomAccessFile file = new RandomAccessFile(largestFile().toFile(), "rw")) {
                file.seek(file.length() / 2);
                file.write(new byte[64]);
            }
            soon().until(() -> {
                assertThat(numbers(reader.records().getAll(held))).isEqualTo(expected);
                return reader.status().forwardedReads() > 1 && reader.status().localReads() > 1;
            });
        }
    }

    @Test
    void itStartsOverWhenItsDatasetIsReplacedOrALossIsAccepted() throws IOException {
        create("ads.anew");
        push("ads.anew", 1_000);
        try (EmbeddedReader reader = open(options("ads.anew"))) {
            TarnClient.await(admin.admin().deleteDataset("ads.anew"));
            soon().until(() -> !reader.status().ready());
            assertRefused(
                    ErrorCode.NOT_FOUND, "no dataset", () -> reader.records().get(1));
            create("ads.anew");
            long version = push("ads.anew", 5_000);
            soon().until(() -> reader.status().version() == version);
            assertThat(numbers(reader.records().getAll(ALL))).isEqualTo(from(5_000));
        }
        Path beforeLoss = Files.createFile(largestFile().resolveSibling("marker"));
        TarnClient.await(admin.admin()
                .submit(Command.newBuilder()
                        .setDataset("ads.anew")
                        .setAcceptLoss(Nothing.getDefaultInstance())
                        .build()));
        soon().until(() -> client.admin().state().getDatasetsOrThrow("ads.anew").getLossesAccepted() == 1);
        try (EmbeddedReader reader = open(options("ads.anew"))) {
            assertThat(beforeLoss).doesNotExist();
            assertThat(numbers(reader.records().getAll(ALL))).isEqualTo(from(5_000));
        }
    }

    @Test
    void whatItCantHoldIsRefusedWithTheCause() throws IOException {
        create("secret");
        push("secret", 1_000);
        create("ads.small");
        push("ads.small", 1_000);
        create("ads.other");
        assertRefused(ErrorCode.FORBIDDEN, "lacks the read", () -> open(options("secret")));
        assertRefused(ErrorCode.NOT_FOUND, "no dataset", () -> open(options("ads.none")));
        assertRefused(
                ErrorCode.INVALID,
                "partitions 0 to 1",
                () -> open(options("ads.small").withPartitions(List.of(2))));
        assertRefused(
                ErrorCode.UNAVAILABLE,
                "disk is full",
                () -> EmbeddedReader.open(client, options("ads.small").withMaxDiskBytes(1_000), Duration.ofSeconds(5)));
        try (EmbeddedReader reader = open(options("ads.small"))) {
            assertRefused(ErrorCode.CONFLICT, "is using", () -> open(options("ads.small")));
            assertRefused(ErrorCode.FORBIDDEN, "", () -> reader.records().delete(1));
        }
        assertRefused(ErrorCode.CONFLICT, "holds the data of", () -> open(options("ads.other")));
    }

    @Test
    void itStopsAnsweringOnceItsRightIsTakenAway() throws IOException {
        create("lent");
        push("lent", 1_000);
        cluster.tarn("security", "user", "guest", "--read", "lent");
        soon().ignoreExceptions()
                .until(() -> cluster.run("--user", "guest", "get", "lent", "1").exitCode() == 0);
        try (TarnClient guest = TarnClient.connect(cluster.config().asUser("guest"), "east");
                EmbeddedReader reader = EmbeddedReader.open(guest, options("lent"), PATIENCE)) {
            assertThat(numbers(reader.records().getAll(ALL))).isEqualTo(from(1_000));
            cluster.tarn("security", "user", "guest", "--read", "other");
            soon().during(Duration.ofSeconds(1))
                    .untilAsserted(() -> assertRefused(
                            ErrorCode.FORBIDDEN, "", () -> reader.records().getAll(ALL)));
            assertRefused(ErrorCode.FORBIDDEN, "", () -> reader.scan(_ -> {}));
        }
    }

    @Test
    void aListenerHearsOfValuesThatExpire() {
        String schema = """
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "n", "type": "long"}]}""";
        cluster.tarn(
                "dataset", "create", "ads.ttl", "--key", "id", "--partitions", "1", "--ttl", "3s", "--schema", schema);
        TarnClient.await(admin.admin().describe("ads.ttl"));
        try (EmbeddedReader reader = open(options("ads.ttl"))) {
            Mirror mirror = new Mirror(reader);
            mirror.blocked.countDown();
            reader.listen(mirror);
            soon().until(() -> !mirror.swaps.isEmpty());
            soon().until(() -> {
                write("ads.ttl", RecordWrite.put(1, Map.of("n", 1)), RecordWrite.set(2, Map.of("n", 2)));
                return mirror.rows.size() == 2;
            });
            await().atMost(Duration.ofMinutes(1)).until(() -> mirror.rows.isEmpty());
        }
    }

    @Test
    void pushedKeysAreNotAbsentWhileAFirstPushLoads() throws IOException {
        create("ads.first");
        Tap tap = new Tap(call -> !call.hasFetchBase());
        try (EmbeddedReader reader = EmbeddedReader.start(client, options("ads.first"), tap::over)) {
            reader.ready().join();
            long version = push("ads.first", 1_000);
            soon().until(() -> client.records("ads.first").get(1).version() == version);
            await().atMost(Duration.ofSeconds(20))
                    .untilAsserted(() ->
                            assertThat(reader.records().getAll(ALL).values()).doesNotContainNull());
            assertThat(reader.status().version()).isZero();
        }
    }

    @Test
    void aReadThatMustWaitIsRefusedOnTheClientsOwnThread() throws IOException {
        create("ads.callback");
        push("ads.callback", 1_000);
        Thread test = Thread.currentThread();
        try (TarnClient own = TarnClient.connect(cluster.config().asUser("reader"), "east");
                EmbeddedReader reader =
                        EmbeddedReader.open(own, options("ads.callback").withPartitions(List.of(0)), PATIENCE)) {
            assertRefused(ErrorCode.INVALID, "Can't wait for a read", () -> {
                while (true) {
                    TarnClient.await(own.records("ads.callback")
                            .getAllAsync(ALL, ReadOptions.DEFAULT)
                            .thenApply(_ -> Thread.currentThread().equals(test)
                                    ? null
                                    : reader.records().getAll(ALL))
                            .orTimeout(30, TimeUnit.SECONDS));
                }
            });
        }
    }

    @Test
    void aClosedReaderFreesItsDirectoryAndItsMemoryEvenIfItIsHeldUp() throws IOException {
        create("ads.closed");
        push("ads.closed", 1_000);
        WeakReference<Tap> inside = readAndCloseHeldUp();
        await().atMost(Duration.ofSeconds(30))
                .ignoreException(TarnException.class)
                .until(() -> {
                    open(options("ads.closed")).close();
                    return true;
                });
        await().atMost(Duration.ofSeconds(30)).until(() -> {
            System.gc();
            return inside.get() == null;
        });
    }

    private WeakReference<Tap> readAndCloseHeldUp() {
        AtomicBoolean holdsUp = new AtomicBoolean();
        CountDownLatch heldUp = new CountDownLatch(1);
        CountDownLatch goesOn = new CountDownLatch(1);
        Tap tap = new Tap(_ -> {
            if (holdsUp.get()) {
                heldUp.countDown();
                Uninterruptibles.awaitUninterruptibly(goesOn);
            }
            return true;
        });
        try (EmbeddedReader reader = EmbeddedReader.start(client, options("ads.closed"), tap::over)) {
            reader.ready().join();
            soon().pollInSameThread()
                    .until(() -> reader.records().get(1).value() != null
                            && reader.status().localReads() > 0);
            holdsUp.set(true);
            Uninterruptibles.awaitUninterruptibly(heldUp);
        } finally {
            goesOn.countDown();
        }
        return new WeakReference<>(tap);
    }

    /** Sees each call of a reader to the servers, on the reader's own thread, and lets only some pass. */
    private record Tap(Predicate<Call> passes) {
        Transport over(Transport real) {
            return new Transport() {
                @Override
                public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
                    return real.get(address, request, timeoutMs);
                }

                @Override
                public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
                    return passes.test(call) ? real.call(address, call, timeoutMs) : new CompletableFuture<>();
                }
            };
        }
    }

    /** Its first call for changes blocks, and then fails. */
    private static final class Mirror implements ChangeListener {
        final CountDownLatch blocked = new CountDownLatch(1);
        final List<Long> swaps = new CopyOnWriteArrayList<>();
        volatile Map<Long, Long> rows = Map.of();

        private final EmbeddedReader reader;
        private final AtomicBoolean failed = new AtomicBoolean();

        Mirror(EmbeddedReader reader) {
            this.reader = reader;
        }

        @Override
        public void onSwap(long version) {
            Map<Long, Long> next = new ConcurrentHashMap<>();
            reader.scan(row -> apply(row, next));
            swaps.add(version);
            rows = next;
        }

        @Override
        public void onChanges(List<Row> changed) {
            Uninterruptibles.awaitUninterruptibly(blocked);
            if (!failed.getAndSet(true)) {
                throw new IllegalStateException("The application's own fault");
            }
            changed.forEach(row -> apply(row, rows));
        }

        private static void apply(Row row, Map<Long, Long> to) {
            GenericRecord value = row.record();
            to.compute(row.key().asLong(), (_, _) -> value == null ? null : (Long) value.get("n"));
        }
    }

    private static ConditionFactory soon() {
        return await().atMost(PATIENCE);
    }

    private static void assertRefused(ErrorCode code, String message, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        TarnException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private EmbeddedOptions options(String dataset) {
        return EmbeddedOptions.of(dataset, dir.resolve("reader"));
    }

    private static EmbeddedReader open(EmbeddedOptions options) {
        return EmbeddedReader.open(client, options, PATIENCE);
    }

    private Path largestFile() throws IOException {
        try (Stream<Path> files = Files.walk(dir.resolve("reader"))) {
            return files.max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private static Dataset create(String name) {
        cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "" + PARTITIONS);
        return TarnClient.await(admin.admin().describe(name));
    }

    /** Key k gets the number first + k. */
    private long push(String name, long first, String... flags) throws IOException {
        Path file = Files.writeString(
                dir.resolve("rows.jsonl"),
                ALL.stream()
                        .map(key ->
                                "{\"id\":%d,\"n\":%d,\"text\":\"%s\"}\n".formatted(key, first + key, "ab".repeat(200)))
                        .collect(Collectors.joining()));
        return cluster.tarn(Stream.concat(
                                Stream.of("push", name, file.toString(), "--as-of", cluster.cut(name)),
                                Stream.of(flags))
                        .toArray(String[]::new))
                .path("version")
                .asLong();
    }

    private static Session write(String name, RecordWrite... writes) {
        Session session = new Session();
        TarnClient.await(admin.records(name).writeAsync(List.of(writes), session))
                .requireSaved();
        return session;
    }

    private static List<Long> from(long first) {
        return ALL.stream().map(key -> first + key).toList();
    }

    private static List<Long> numbers(ReadResult<GenericRecord> result) {
        return result.values().stream().map(row -> (Long) row.get("n")).toList();
    }
}
