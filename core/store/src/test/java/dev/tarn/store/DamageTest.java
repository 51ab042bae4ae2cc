package dev.tarn.store;

import static com.google.protobuf.ByteString.copyFrom;
import static dev.tarn.store.Fixtures.CORRUPT;
import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.assertFails;
import static dev.tarn.store.Fixtures.baseAnswers;
import static dev.tarn.store.Fixtures.baseValue;
import static dev.tarn.store.Fixtures.flip;
import static dev.tarn.store.Fixtures.put;
import static dev.tarn.store.Fixtures.read;
import static dev.tarn.store.Fixtures.scrub;
import static dev.tarn.store.Fixtures.sealedBase;
import static dev.tarn.store.Fixtures.truncate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.BaseSlots;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips each byte of small stores, and cuts their files short. */
class DamageTest {
    private static final int KEYS = 12;
    private static final int ASKED = 60;

    @TempDir
    Path dir;

    @Test
    void aFlippedByteInABaseIsNeverAWrongAnswer() throws IOException {
        StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096);
        sealedBase(dir.resolve("base"), KEYS).close();
        for (Path file : StoreFiles.openDirectory(dir.resolve("base"))) {
            int unnoticed = 0;
            for (long at = 0; at < Files.size(file); at++) {
                flip(file, at);
                try (Base base = Base.open(dir.resolve("base"))) {
                    assertRightOrCorrupt(read(stream, base, 0, ASKED), baseAnswers(KEYS, ASKED));
                    scrub(base);
                    unnoticed++;
                } catch (TarnException e) {
                    assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT);
                }
                flip(file, at);
            }
            // Only the padding before the slots is never read.
            assertThat(unnoticed).isLessThan(file.endsWith("index") ? BaseSlots.SLOT_BYTES : 1);
        }
    }

    @Test
    void aTruncatedBaseDoesNotOpen() throws IOException {
        sealedBase(dir, KEYS).close();
        for (Path file : StoreFiles.openDirectory(dir)) {
            byte[] whole = Files.readAllBytes(file);
            for (int size = 0; size < whole.length; size++) {
                truncate(file, size);
                assertFails(ErrorCode.CORRUPT, () -> Base.open(dir));
                Files.write(file, whole);
            }
        }
    }

    @Test
    void filesTruncatedUnderAReaderReadAsCorrupt() throws IOException {
        int keys = 2000;
        for (String victim : List.of("blocks", "index", "segment")) {
            Path home = dir.resolve(victim);
            try (Base base = sealedBase(home.resolve("base"), keys);
                    StreamStore stream = StreamStore.open(home.resolve("stream"), 1 << 20)) {
                IntStream.range(0, keys / 2).forEach(i -> applyPut(stream, i, baseValue(i)));
                for (int round = 0; round < 500; round++) {
                    read(stream, base, 0, keys); // Compiled code takes a fault differently.
                }
                truncate(
                        victim.equals("segment")
                                ? StoreFiles.openDirectory(home.resolve("stream"))
                                        .getFirst()
                                : home.resolve("base").resolve(victim),
                        5000);
                List<String> answers = read(stream, base, 0, keys);
                assertThat(answers).contains(CORRUPT);
                assertRightOrCorrupt(answers, baseAnswers(keys, keys));
                assertFails(ErrorCode.CORRUPT, () -> {
                    scrub(base);
                    Fixtures.lastEntries(stream);
                });
            }
        }
    }

    @Test
    void aFlippedByteInAnOpenStreamStoreIsNeverAWrongAnswer() throws IOException {
        try (StreamStore stream = filledStream()) {
            for (Path file : StoreFiles.openDirectory(dir)) {
                for (long at = 0; at < Files.size(file); at++) {
                    flip(file, at);
                    assertRightOrCorrupt(read(stream, null, 0, ASKED), baseAnswers(KEYS, ASKED));
                    assertFails(ErrorCode.CORRUPT, () -> stream.readChunk(0, 1 << 20));
                    flip(file, at);
                }
            }
        }
    }

    @Test
    void aDamagedStreamStoreReopensBeforeTheDamage() throws IOException {
        Random random = new Random(4);
        for (int round = 0; round < 100; round++) {
            filledStream().close();
            List<Path> files = StoreFiles.openDirectory(dir);
            Path file = files.get(random.nextInt(files.size()));
            flip(file, random.nextLong(Files.size(file)));
            try (StreamStore stream = StreamStore.open(dir, 400)) {
                int position = (int) stream.state().position();
                assertThat(position).isLessThan(KEYS);
                assertThat(read(stream, null, 0, ASKED)).isEqualTo(baseAnswers(position, ASKED));
            }
        }
    }

    @Test
    void aDamagedChunkIsRefused() {
        byte[] chunk = new StreamChunkBuilder(3)
                .add(put(0, 4, "value"))
                .finish(6, 1, LogClock.at(1))
                .encoded()
                .toByteArray();
        for (int at = 0; at < chunk.length; at++) {
            byte[] flipped = chunk.clone();
            flipped[at] ^= 4;
            byte[] cut = Arrays.copyOf(chunk, at);
            assertFails(ErrorCode.CORRUPT, () -> StreamChunk.parse(copyFrom(flipped)));
            assertFails(ErrorCode.CORRUPT, () -> StreamChunk.parse(copyFrom(cut)));
        }
        assertFails(
                ErrorCode.CORRUPT,
                () -> StreamChunk.parse(copyFrom(Frame.stamp(StreamChunk.FORMAT, chunk, chunk.length, 5, 6)
                        .bytes())));
    }

    private StreamStore filledStream() {
        StreamStore stream = StreamStore.open(dir, 400);
        IntStream.range((int) stream.state().position(), KEYS).forEach(i -> applyPut(stream, i, baseValue(i)));
        return stream;
    }

    private static void assertRightOrCorrupt(List<String> answers, List<String> expected) {
        for (int i = 0; i < answers.size(); i++) {
            assertThat(answers.get(i)).isIn(expected.get(i), CORRUPT);
        }
    }
}
