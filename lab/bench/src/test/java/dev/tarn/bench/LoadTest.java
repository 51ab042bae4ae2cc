package dev.tarn.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.KeyPlacement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadTest {
    private static final String SMALL = """
            keys = 1000
            value_bytes = { min = 20, mean = 100, max = 1000 }
            batch_keys = 50
            reads_per_second = 200
            absent_share = 0.1
            warmup_seconds = 0
            seconds = 1
            """;

    private final Workload workload = Workload.parse(SMALL, List.of());
    private final Corpus corpus = new Corpus(workload);

    LoadTest() throws IOException {}

    @Test
    void everyShippedWorkloadIsValid() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("workloads"))) {
            assertThat(files.map(file -> Workload.read(file, List.of("seed = 5"))))
                    .isNotEmpty()
                    .allMatch(read ->
                            read.seed() == 5 && read.at(7, read.seconds() + 1).readsPerSecond() == 7);
        }
    }

    @Test
    void aBadFileNamesItsMistake(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("w.toml"), "\uFEFF" + SMALL.replace("\n", "\r\n"));
        assertThat(Workload.read(file, List.of())).isEqualTo(workload);
        assertThatThrownBy(() -> Workload.read(file, List.of("sekw = 1"))).hasMessageContaining("sekw");
        assertThatThrownBy(() -> Workload.read(file, List.of("keys = 3"))).hasMessageContaining("keys must be");
    }

    @Test
    void sizesHaveTheirMeanAndBatchesAreDistinct() {
        assertThat(IntStream.range(0, 50_000)
                        .map(number -> corpus.value(number, 1).length)
                        .average()
                        .orElseThrow())
                .isBetween(95.0, 105.0);
        assertThat(new KeyPicker(workload, new SplittableRandom(1), 0).pickBatch())
                .hasSize(50)
                .doesNotHaveDuplicates();
    }

    @Test
    void aBatchByPrefixIsOneMembersRowsInOnePartition() {
        Workload placed = Workload.of(SMALL, "by_prefix = true", "value_bytes = 200", "absent_share = 0.0");
        Corpus rows = new Corpus(placed);
        long[] batch = new KeyPicker(placed, new SplittableRandom(1), 0).pickBatch();
        assertThat(batch).hasSize(50).doesNotHaveDuplicates();
        assertThat(LongStream.of(batch)
                        .mapToObj(rows::keyOf)
                        .map(new KeyPlacement(1000, 1)::partition)
                        .distinct())
                .hasSize(1);
        assertThat(rows.tagOf(batch[0], ByteBuffer.wrap(rows.value(batch[0], 7))))
                .isEqualTo(7);
        assertThat(rows.tagOf(batch[1], ByteBuffer.wrap(rows.value(batch[0], 7))))
                .isZero();
    }

    @Test
    void theCheckerCatchesEachKindOfWrongAnswer() {
        byte[] first = corpus.value(1, 1);
        byte[] damaged = corpus.value(2, 1);
        damaged[damaged.length - 1]++;
        AnswerChecker checker = new AnswerChecker(corpus);
        long[] keys = {1, 2, 1000};
        assertThat(checker.isRight(keys, answer(first, corpus.value(2, -5), null)))
                .isTrue();
        assertThat(List.of(
                        answer(first, damaged, null),
                        answer(first, first, null),
                        answer(first, null, null),
                        answer(first, corpus.value(2, 1), corpus.value(1000, 1)),
                        answer(first, corpus.value(2, 2), null),
                        answer(corpus.value(1, 2), corpus.value(2, 2), null)))
                .noneMatch(wrong -> checker.isRight(keys, wrong));
    }

    @Test
    void aRunCountsRightAndFailedReads() {
        Target.Reader sound = keys -> {
            List<byte[]> values = new ArrayList<>();
            for (byte[] key : keys) {
                long number = Long.parseLong(new String(key, 4, 12, StandardCharsets.US_ASCII));
                values.add(number < corpus.keys() ? corpus.value(number, 1) : null);
            }
            return CompletableFuture.completedFuture(new Target.Answer(values, 1, 3));
        };
        Target.Reader broken = keys -> CompletableFuture.failedFuture(new IOException());
        WindowReport window = new Load(workload, readThrough(sound, broken), Duration.ofMinutes(1))
                .run(List.of(), _ -> {})
                .getFirst();
        assertThat(window.wrongReads()).isZero();
        assertThat(window.failedReads()).isBetween(60L, 140L);
        assertThat(window.keysPerSecond()).isEqualTo(50 * (window.reads() - window.failedReads()));
        assertThat(window.p99Ms()).isGreaterThan(59_000);
    }

    @Test
    void aRunThatCannotHoldItsLimitEndsEarly() {
        Target broken = readThrough(keys -> CompletableFuture.failedFuture(new IOException()));
        Load load = new Load(Workload.of(SMALL, "seconds = 600"), broken, Duration.ofMinutes(1));
        load.giveUpAbove(5);
        var last = load.at(Duration.ofSeconds(599), load::gaveUp);

        assertThat(load.run(List.of(last), _ -> {})).singleElement().matches(window -> window.p99Ms() > 5);
        assertThat(last.resultNow()).isTrue();
    }

    private static Target readThrough(Target.Reader... readers) {
        return new Target() {
            @Override
            public List<Reader> readers() {
                return List.of(readers);
            }

            @Override
            public CompletableFuture<?> write(byte[] key, byte[] value) {
                throw new AssertionError("The workload has no writes");
            }

            @Override
            public long serverCpuNanos() {
                return 0;
            }
        };
    }

    private static Target.Answer answer(byte[]... values) {
        return new Target.Answer(Arrays.asList(values), 1, 0);
    }
}
