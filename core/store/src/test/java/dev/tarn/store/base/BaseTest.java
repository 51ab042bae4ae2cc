package dev.tarn.store.base;

import static dev.tarn.store.Fixtures.ABSENT;
import static dev.tarn.store.Fixtures.ATTEMPT;
import static dev.tarn.store.Fixtures.CLOSED;
import static dev.tarn.store.Fixtures.CORRUPT;
import static dev.tarn.store.Fixtures.answer;
import static dev.tarn.store.Fixtures.append;
import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.assertFails;
import static dev.tarn.store.Fixtures.baseAnswers;
import static dev.tarn.store.Fixtures.batch;
import static dev.tarn.store.Fixtures.block;
import static dev.tarn.store.Fixtures.flip;
import static dev.tarn.store.Fixtures.key;
import static dev.tarn.store.Fixtures.manifest;
import static dev.tarn.store.Fixtures.read;
import static dev.tarn.store.Fixtures.scrub;
import static dev.tarn.store.Fixtures.sealedBase;
import static dev.tarn.store.Fixtures.truncate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BaseReply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BaseTest {
    @TempDir
    Path dir;

    private StreamStore stream;

    @BeforeEach
    void openStream() {
        stream = StreamStore.open(dir.resolve("stream"), 4096);
    }

    @Test
    void findsEveryKeyAndNoOtherAfterReopening() {
        sealedBase(dir.resolve("base"), 50_000).close();
        try (Base base = Base.open(dir.resolve("base"))) {
            base.warm(Long.MAX_VALUE);
            scrub(base);
            assertThat(read(stream, base, 0, 60_000)).isEqualTo(baseAnswers(50_000, 60_000));
        }
    }

    @Test
    void aBaseOverARetiredOnesFilesEndsUpAsOneInNewFiles() throws IOException {
        for (int keys : new int[] {0, 100, 90_000}) {
            SpareBase retired = spare("retired" + keys, 50_000);
            Object file = Files.getAttribute(retired.directory().resolve("blocks"), "fileKey");
            Path fresh = dir.resolve("fresh" + keys);
            sealedBase(fresh, keys).close();

            Path reused = dir.resolve("reused" + keys);
            try (Base base = Base.openOver(reused, retired)) {
                byte[][] blocks = {block(ATTEMPT, 0, keys / 2), block(ATTEMPT, keys / 2, keys)};
                append(base, blocks);
                base.seal(manifest(2, blocks), 0);
                scrub(base);
                assertThat(read(stream, base, 0, 95_000)).isEqualTo(baseAnswers(keys, 95_000));
            }
            assertThat(Files.getAttribute(reused.resolve("blocks"), "fileKey")).isEqualTo(file);
            assertThat(reused.toFile().list()).containsExactlyInAnyOrder("blocks", "index");
            assertThat(reused.resolve("blocks")).hasSameBinaryContentAs(fresh.resolve("blocks"));
            assertThat(reused.resolve("index")).hasSameBinaryContentAs(fresh.resolve("index"));
        }
    }

    @Test
    void aRetiredBasesBlocksNeverPassForTheNewOnesAfterACrash() throws IOException {
        SpareBase retired = spare("retired", 400_000);
        byte[] left = Files.readAllBytes(retired.directory().resolve("blocks"));
        assertThat(left.length).isGreaterThan(8 << 20);
        assertThat(Arrays.mismatch(left, new byte[left.length])).isEqualTo(-1);

        // Of the same size, so the old second block would follow it exactly.
        append(Base.openOver(dir.resolve("base"), retired), block(ATTEMPT + 1, 0, 200_000));
        try (Base reopened = Base.open(dir.resolve("base"))) {
            assertThat(reopened.position()).isEqualTo(1);
        }
    }

    @Test
    void aSparesZerosAreNotTakenForBlocksThatStillWaitInMemory() throws IOException {
        Path wiped = Files.createDirectory(dir.resolve("retired"));
        Files.write(wiped.resolve("blocks"), new byte[8 << 20]);
        try (Base base = Base.openOver(dir.resolve("base"), new SpareBase(wiped))) {
            for (int first = 0; base.diskBytes() < 5 << 20; first += 100) {
                append(base, block(ATTEMPT, first, first + 100));
            }
            assertThat(base.read(base.position() / 2, Integer.MAX_VALUE).getTo())
                    .isEqualTo(base.position());
        }
    }

    private SpareBase spare(String name, int keys) {
        sealedBase(dir.resolve(name), keys).close();
        SpareBase spare = new SpareBase(dir.resolve(name));
        long cursor = 0;
        while (cursor != SpareBase.WIPED) {
            cursor = spare.wipe(cursor);
        }
        return spare;
    }

    @Test
    void anEmptyPartitionAnswersAbsent() {
        try (Base base = Base.open(dir.resolve("base"))) {
            assertThat(read(stream, base, 0, 1)).containsExactly(CLOSED);
            base.seal(manifest(0), 0);
            base.warm(Long.MAX_VALUE);
            scrub(base);
            assertThat(read(stream, base, 0, 1)).containsExactly(ABSENT);
        }
    }

    @Test
    void skipsOtherAttemptsAndBlocksPastTheEnd() {
        try (Base base = Base.open(dir.resolve("base"))) {
            byte[] counted = block(ATTEMPT, 0, 5);
            append(base, block(8, 0, 10), counted, block(ATTEMPT, 5, 10));
            base.seal(manifest(2, counted), 0);
            assertThat(read(stream, base, 0, 10)).isEqualTo(baseAnswers(5, 10));
            List<String> values = new ArrayList<>();
            base.forEach((_, value) -> values.add(new String(value, UTF_8)));
            assertThat(values).isEqualTo(baseAnswers(5, 5));
        }
    }

    @Test
    void reportsADuplicateWithItsKey() {
        Base base = Base.open(dir.resolve("base"));
        byte[][] blocks = {block(ATTEMPT, 0, 5), block(ATTEMPT, 4, 9)};
        append(base, blocks);
        assertThatThrownBy(() -> base.seal(manifest(2, blocks), 0))
                .isInstanceOfSatisfying(
                        BadPushException.class,
                        e -> assertThat(e.failure().getDuplicateKey().toByteArray())
                                .isEqualTo(key(4)));
        assertThat(base.sealed()).isFalse();
    }

    @Test
    void blamesThePushForWrongTotalsAndMalformedBlocks() {
        Base base = Base.open(dir.resolve("base"));
        append(base, block(ATTEMPT, 0, 5), new byte[] {1, 2, 3});
        for (byte[] claimed : List.of(block(ATTEMPT, 0, 4), block(ATTEMPT, 0, 6), block(ATTEMPT, 1, 6))) {
            assertThatThrownBy(() -> base.seal(manifest(1, claimed), 0))
                    .isInstanceOf(BadPushException.class)
                    .hasMessageContaining("manifest");
        }
        assertThatThrownBy(() -> base.seal(manifest(2, block(ATTEMPT, 0, 5)), 0))
                .isInstanceOf(BadPushException.class)
                .hasMessageContaining("offset 1");
    }

    @Test
    void blamesTheDiskForDamageAfterAppending() throws IOException {
        Base base = Base.open(dir.resolve("base"));
        append(base, block(ATTEMPT, 0, 5));
        flip(dir.resolve("base/blocks"), 70);
        base.seal(manifest(1, block(ATTEMPT, 0, 5)), 0);
        assertThat(read(stream, base, 0, 2)).containsExactly(CORRUPT, "base-1");
        assertFails(ErrorCode.CORRUPT, () -> scrub(base));
        assertFails(ErrorCode.CORRUPT, () -> base.read(0, 1));
    }

    @Test
    void aResumedBaseWithItsNotesBlamesTheDiskForDamage() throws IOException {
        try (Base first = Base.open(dir.resolve("base"))) {
            append(first, block(ATTEMPT, 0, 5));
            first.sync();
        }
        Base base = Base.open(dir.resolve("base"));
        assertThat(dir.resolve("base/keys")).exists();
        flip(dir.resolve("base/blocks"), 70);
        base.seal(manifest(1, block(ATTEMPT, 0, 5)), 0);
        assertThat(read(stream, base, 0, 2)).containsExactly(CORRUPT, "base-1");
        assertFails(ErrorCode.CORRUPT, () -> scrub(base));
        assertFails(ErrorCode.CORRUPT, () -> base.read(0, 1));
    }

    @Test
    void aBaseThatLostItsNotesReadsItsBlocksToSealAndBlamesTheDiskForDamage() throws IOException {
        try (Base first = Base.open(dir.resolve("base"))) {
            append(first, block(ATTEMPT, 0, 5));
        }
        Base base = Base.open(dir.resolve("base"));
        base.sync();
        Files.delete(dir.resolve("base/keys"));
        flip(dir.resolve("base/blocks"), 70);
        assertFails(ErrorCode.CORRUPT, () -> base.seal(manifest(1, block(ATTEMPT, 0, 5)), 0));
    }

    @Test
    void blocksThatWaitForAWholePageCanBeCopiedAndSealed() {
        int perBlock = 10_000;
        byte[][] blocks = IntStream.range(0, 30)
                .mapToObj(i -> block(ATTEMPT, i * perBlock, (i + 1) * perBlock))
                .toArray(byte[][]::new);
        Base source = Base.open(dir.resolve("source"));
        Base copy = Base.open(dir.resolve("copy"));
        for (int i = 0; i < blocks.length; i++) {
            append(source, blocks[i]);
            if (i % 10 == 9) {
                copy.close();
                copy = Base.open(dir.resolve("copy"));
            }
            while (copy.position() < source.position()) {
                copy.append(copy.position(), source.read(copy.position(), 1));
            }
        }
        for (Base base : List.of(source, copy)) {
            base.seal(manifest(blocks.length, blocks), 0);
            scrub(base);
            assertThat(read(stream, base, 0, 300_001)).isEqualTo(baseAnswers(300_000, 300_001));
            base.close();
        }
        assertThat(dir.resolve("copy/blocks")).hasSameBinaryContentAs(dir.resolve("source/blocks"));
    }

    @Test
    void aPeerResumesItsCopyAfterTornWrites() throws IOException {
        Random random = new Random(1);
        byte[][] blocks = IntStream.range(0, 100)
                .mapToObj(i -> block(ATTEMPT, i * 50, i * 50 + 50))
                .toArray(byte[][]::new);
        Base building = Base.open(dir.resolve("source"));
        append(building, Arrays.copyOf(blocks, 40));
        assertThat(building.append(40, BaseReply.newBuilder().setTo(45).build()))
                .isTrue();
        assertThat(building.append(40, BaseReply.newBuilder().setTo(50).build()))
                .isFalse();
        append(building, Arrays.copyOfRange(blocks, 40, 100));
        building.seal(manifest(105, blocks), 0);
        building.close();

        Base source = Base.open(dir.resolve("source"));
        Base copy = Base.open(dir.resolve("copy"));
        while (copy.position() < 105) {
            copy.append(copy.position(), source.read(copy.position(), random.nextInt(5000)));
            if (random.nextInt(3) == 0) {
                copy.close();
                truncate(dir.resolve("copy/blocks"), copy.diskBytes() - random.nextInt(30));
                copy = Base.open(dir.resolve("copy"));
            }
        }
        copy.seal(manifest(105, blocks), 0);
        assertThat(read(stream, copy, 0, 5001)).isEqualTo(baseAnswers(5000, 5001));
        assertThat(copy.read(105, 1000).getTo()).isEqualTo(105);
    }

    @Test
    void aBaseDeletedUnderALookupReadsAsClosed() {
        Base base = sealedBase(dir.resolve("base"), 2);
        LookupBatch batch = batch(stream, base, 0, 2);
        batch.locate();
        assertThat(batch.locatedBytes(0)).isEqualTo(21);
        base.delete();
        batch.touch();
        assertThat(answer(batch, 0)).isEqualTo(CLOSED);
        assertThat(read(stream, base, 0, 3)).containsOnly(CLOSED);
        assertThat(dir.resolve("base")).doesNotExist();
    }

    @Test
    void keysWithTheSameHashAreToldApart() {
        try (Base base = sealedBase(dir.resolve("base"), 2)) {
            applyPut(stream, 0, "streamed");
            LookupBatch batch = new LookupBatch();
            batch.add(key(9), 0, key(9).length, KeyHash.of(key(0)), stream, base, 0);
            batch.run();
            assertThat(answer(batch, 0)).isEqualTo(ABSENT);
        }
    }
}
