package dev.tarn.store.lookup;

import static dev.tarn.store.Fixtures.CLOSED;
import static dev.tarn.store.Fixtures.CORRUPT;
import static dev.tarn.store.Fixtures.answer;
import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.baseAnswers;
import static dev.tarn.store.Fixtures.baseValue;
import static dev.tarn.store.Fixtures.batch;
import static dev.tarn.store.Fixtures.compactFully;
import static dev.tarn.store.Fixtures.lastEntries;
import static dev.tarn.store.Fixtures.scrub;
import static dev.tarn.store.Fixtures.sealedBase;
import static dev.tarn.store.Fixtures.truncate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.proto.BaseReply;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.store.Fixtures;
import dev.tarn.store.base.Base;
import dev.tarn.store.file.Residence;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stores that are read directly give the same answers as mapped ones. */
class ColdBatchTest {
    private static final int KEYS = 300;

    private final EntryCache cache = new EntryCache();
    private Path dir;
    private StreamStore stream;
    private Base base;
    private int diskReads;

    @BeforeEach
    void open(@TempDir Path temporary) {
        dir = temporary;
        stream = StreamStore.open(dir.resolve("stream"), 4 << 20);
        base = sealedBase(dir.resolve("base"), KEYS);
        leaveMemory();
    }

    @AfterEach
    void close() {
        stream.close();
        base.close();
        cache.resize(0);
    }

    @Test
    void eachEntryIsReadFromTheDiskOnceAndThenFromTheCache() {
        cache.resize(64 << 20);
        assertThat(new LookupSource(stream, base, 0).isCold()).isTrue();
        assertThat(read(KEYS + 5)).isEqualTo(baseAnswers(KEYS, KEYS + 5));
        assertThat(diskReads).isEqualTo(KEYS);
        applyPut(stream, 3, "streamed");
        assertThat(read(4)).containsExactly(baseValue(0), baseValue(1), baseValue(2), "streamed");
        assertThat(diskReads).isZero();
        scrub(base);
    }

    @Test
    void aSwapFindsTheNewValuesOfCachedKeysInTheCache() {
        cache.resize(64 << 20);
        applyPut(stream, 0, "before the cut");
        applyPut(stream, 1, "after the cut");
        List<String> old = read(KEYS / 2);
        BlockBuilder rows = new BlockBuilder(Fixtures.ATTEMPT);
        IntStream.range(0, KEYS).forEach(i -> rows.add(Fixtures.key(i), ("next-" + i).getBytes(UTF_8)));
        byte[] block = rows.finish();
        BaseReply.Builder feed = BaseReply.newBuilder().setTo(1);
        feed.addBlocksBuilder()
                .setBlock(UnsafeByteOperations.unsafeWrap(Bytes.concat(new byte[7], block), 7, block.length));

        try (Base next = Base.open(dir.resolve("next"))) {
            next.dataResidence().leaveMemory(cache);
            next.append(0, feed.build(), stream, 1);
            next.seal(Fixtures.manifest(1, block), 0);
            assertThat(read(KEYS / 2)).isEqualTo(old);
            assertThat(diskReads).isZero();

            LookupBatch swapped = batch(stream, next, 1, KEYS);
            swapped.locate();
            assertThat(fetchAndRead(swapped))
                    .isEqualTo(IntStream.range(0, KEYS)
                            .mapToObj(i -> i == 1 ? "after the cut" : "next-" + i)
                            .toList());
            assertThat(diskReads).isEqualTo(KEYS / 2);
        }
        assertThat(read(KEYS / 2)).as("after a rollback").isEqualTo(old);
    }

    @Test
    void filesThatAreLoadedAreMappedAgain() {
        for (Residence files : List.of(stream.residence(), base.dataResidence())) {
            files.awaitLoading(cache);
            while (!files.load(1_000)) {
                assertThat(new LookupSource(stream, base, 0).isCold()).isTrue();
            }
            assertThat(files.seemsLoaded()).isTrue();
        }
        assertThat(new LookupSource(stream, base, 0).isCold()).isFalse();
        assertThat(read(KEYS)).isEqualTo(baseAnswers(KEYS, KEYS));
        assertThat(diskReads).isZero();
    }

    @Test
    void aFileThatIsCutShortReadsAsCorruptAndOneThatIsClosedAsClosed() throws IOException {
        truncate(dir.resolve("base/blocks"), 0);
        assertThat(read(2)).containsOnly(CORRUPT);
        LookupBatch batch = batch(stream, base, 0, 2);
        batch.locate();
        base.delete();
        assertThat(fetchAndRead(batch)).containsOnly(CLOSED);
    }

    @Test
    void noKeyGoesBackWhileTheStreamIsOverwrittenAndCompacted() {
        cache.resize(16 << 20);
        AtomicIntegerArray applied = new AtomicIntegerArray(KEYS);
        IntStream.range(0, KEYS).forEach(key -> applyPut(stream, key, value(key, 0)));
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            Random random = new Random(1);
            for (int i = 0; i < 6_000; i++) {
                int key = random.nextInt(KEYS);
                applyPut(stream, key, value(key, applied.get(key) + 1));
                applied.incrementAndGet(key);
                if (i % 200 == 0) {
                    compactFully(stream);
                    leaveMemory();
                }
            }
        });
        int fromDisk = 0;
        for (boolean last = false; !last; fromDisk += diskReads) {
            last = writing.isDone();
            int[] floors = IntStream.range(0, KEYS).map(applied::get).toArray();
            List<String> answers = read(KEYS);
            for (int key = 0; key < KEYS; key++) {
                int round = Integer.parseInt(answers.get(key).split(" ", 2)[0]);
                assertThat(round).isGreaterThanOrEqualTo(floors[key]);
                assertThat(answers.get(key)).isEqualTo(value(key, round));
            }
        }
        writing.join();
        assertThat(fromDisk).isGreaterThan(KEYS);
        assertThat(stream.compactedBytes()).isPositive();
        assertThat(lastEntries(stream)).hasSize(KEYS);
    }

    /** A key's size changes with each write. */
    private static String value(int key, int round) {
        return round + " " + ("" + key).repeat(new Random(key * 1_000L + round).nextInt(8_000));
    }

    @Test
    void aWideBatchOfSmallEntriesHoldsLittleMoreThanTheirBytes() {
        int keys = 10_000;
        base.close();
        base = sealedBase(dir.resolve("wide"), keys);
        leaveMemory();
        LookupBatch batch = batch(stream, base, 0, keys + 5);
        batch.locate();
        assertThat(new ColdBatch(batch).heldBytes()).isLessThan(batch.locatedBytes(0, keys) + (2 << 20));

        cache.resize(64 << 20);
        assertThat(read(700)).isEqualTo(baseAnswers(700, 700));
        assertThat(fetchAndRead(batch)).isEqualTo(baseAnswers(keys, keys + 5));
        assertThat(diskReads).isEqualTo(keys - 700);
        assertThat(read(keys + 5)).isEqualTo(baseAnswers(keys, keys + 5));
        assertThat(diskReads).isZero();
    }

    private void leaveMemory() {
        stream.residence().leaveMemory(cache);
        base.dataResidence().leaveMemory(cache);
    }

    private List<String> read(int keys) {
        LookupBatch batch = batch(stream, base, 0, keys);
        batch.locate();
        return fetchAndRead(batch);
    }

    private List<String> fetchAndRead(LookupBatch batch) {
        ColdBatch cold = new ColdBatch(batch);
        CompletableFuture<Boolean> fetched = new CompletableFuture<>();
        cold.fetch(Runnable::run, () -> fetched.complete(true));
        fetched.orTimeout(1, MINUTES).join();
        diskReads = cold.diskReads();
        List<String> answers = new ArrayList<>();
        for (int key = 0; key < batch.count(); key++) {
            answers.add(answer(batch, key));
        }
        cold.release();
        return answers;
    }
}
