package dev.tarn.log.span;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpansTest {
    private static final byte[] ERASURE = StreamMarks.erasing(KeyPrints.newBuilder()
            .addPrints(KeyPrint.newBuilder().setScreen(1).setDigest(2))
            .addPrints(KeyPrint.newBuilder().setScreen(3).setDigest(4))
            .build());

    private final Random random = new Random(1);
    private final List<byte[]> written = new ArrayList<>();
    private final List<LogRecord> logged = new ArrayList<>();
    private SpanWriter spans = new SpanWriter(SpanWriter.Sizes.DEFAULT, Ticker.systemTicker());
    private int epoch;
    private long start;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyRecordFromTheTrimOnReadsAsItWasWritten(int seed) {
        random.setSeed(seed);
        spans = new SpanWriter(new SpanWriter.Sizes(2048, 5000 * seed, 30_000), Ticker.systemTicker());
        int trim = 0;
        for (int step = 0; step < 4000; step++) {
            int draw = random.nextInt(200);
            if (draw < 3) {
                // A batch that Kafka refuses, or has already.
                for (int i = 0; i <= draw; i++) {
                    var unused = spans.next(this, epoch, logged.size() + i, ByteBuffer.wrap(put(3000)));
                }
            } else if (draw < 4) {
                // Another leader replaces the log's end, with as many records.
                int lost = random.nextInt(Math.min(5, logged.size() - trim) + 1);
                epoch++;
                for (int at = logged.size() - lost; at < logged.size(); at++) {
                    written.set(at, put(3000));
                    logged.set(at, new LogRecord(at, epoch, 0, written.get(at)));
                }
            } else if (draw < 8) {
                trim = random.nextInt(trim, logged.size() + 1);
                trim(trim);
            } else if (draw < 20) {
                assertReadsFrom(random.nextInt(trim, logged.size() + 1));
            } else {
                append(draw < 40 ? odd() : put(random.nextInt(1000, 9000)));
            }
        }
        assertThat(logged).filteredOn(SpansTest::isShrunk).hasSizeGreaterThan(500);
    }

    @Test
    void putsThatShareTheirNamesShrink() {
        appendPuts(600);
        assertThat(bytes(logged.stream().map(LogRecord::value).toList())).isLessThan(bytes(written) * 3 / 4);
        assertReadsFrom(333);
    }

    @Test
    void aPutNeverStandsForOverFourTimesItsBytes() {
        byte[] same = put(15_000);
        for (int i = 0; i < 20; i++) {
            append(same);
        }
        assertThat(Iterables.getLast(logged).length()).isBetween(same.length / 4 - 16, same.length / 3);
        assertReadsFrom(19);
    }

    @Test
    void aTrimPastAnErasureOrToACutKeepsNothingEarlier() {
        for (byte[] end : List.of(ERASURE, StreamMarks.heartbeat(Dataset.getDefaultInstance()))) {
            appendPuts(10);
            int offset = logged.size();
            append(end);
            appendPuts(10);
            trim(offset + 9);
            assertThat(start).isEqualTo(offset + 1);
        }
    }

    @Test
    void aTrimFindsItsSpanPastOtherRecords() {
        appendPuts(10);
        while (logged.size() < 5_000) {
            append(new byte[100]);
        }
        appendPuts(1);
        trim(11);
        assertThat(start).isZero();
    }

    @Test
    void aPutWithoutItsDictionaryIsAnErrorAndNoOtherValue() {
        appendPuts(10);
        assertThatThrownBy(Iterables.getLast(logged)::asWritten).hasMessageContaining("without its dictionary");
        assertThatThrownBy(() -> PackedValues.unpack(
                        StreamRecord.parseFrom(Iterables.getLast(logged).value())
                                .getPut()
                                .toByteArray()))
                .as("what the last release would do")
                .hasMessageContaining("malformed");

        byte[] otherPart = logged.get(2).value().clone();
        otherPart[otherPart.length / 2]++;
        logged.set(2, new LogRecord(2, epoch, 0, otherPart));
        assertThatThrownBy(() -> open(9).next().join()).hasMessageContaining("has changed");
    }

    /** S1700. A put that can't be unpacked stands in for any failure. */
    @Test
    void aFailureWhileTaggingEndsTheSpan() {
        appendPuts(3);
        byte[] zeros = PackedValues.tryPack(new byte[4000]).orElseThrow();
        zeros[25] ^= -1;
        append(packedPut(zeros));
        appendPuts(10);
        trim(4);
        assertThat(start).isEqualTo(4);
        assertReadsFrom(4);
    }

    private void appendPuts(int count) {
        for (int i = 0; i < count; i++) {
            append(put(15_000));
        }
    }

    private void append(byte[] record) {
        byte[] tagged = spans.next(this, epoch, logged.size(), ByteBuffer.wrap(record));
        written.add(record);
        logged.add(new LogRecord(logged.size(), epoch, 0, tagged == null ? record : tagged));
    }

    private void trim(int offset) {
        spans.end(this);
        SpanStart kept = new SpanStart(offset);
        int next = offset;
        while (next < logged.size()
                && kept.add(next, ByteBuffer.wrap(logged.get(next).value()))) {
            next++;
        }
        start = Math.max(start, kept.offset());
    }

    private void assertReadsFrom(int from) {
        try (Log.Cursor cursor = open(from)) {
            for (int next = from; next < Math.min(logged.size(), from + 30); ) {
                for (LogRecord record : cursor.next().join()) {
                    assertThat(record.offset()).isEqualTo(next);
                    assertThat(record.asWritten()).isEqualTo(written.get(next++));
                }
            }
        }
    }

    private Log.Cursor open(long from) {
        return new SpanCursor(new ListCursor(from), ListCursor::new);
    }

    private static boolean isShrunk(LogRecord record) {
        SpanTag tag = SpanTag.of(ByteBuffer.wrap(record.value()));
        return tag != null && tag.isShrunk();
    }

    private static long bytes(List<byte[]> records) {
        return records.stream().mapToLong(record -> record.length).sum();
    }

    /** Some of a list of names, each with a small number. */
    private byte[] put(int bytes) {
        ByteBuffer value = ByteBuffer.allocate(bytes + 32);
        for (int name = 0; value.position() < bytes; name += random.nextInt(1, 3)) {
            value.putLong(new Random(name).nextLong()).putLong(random.nextInt(20));
        }
        return packedPut(PackedValues.tryPack(value.array()).orElseThrow());
    }

    private byte[] packedPut(byte[] value) {
        return StreamRecord.newBuilder()
                .setFormat(2)
                .setKey(ByteString.copyFromUtf8("key " + random.nextInt()))
                .setPut(ByteString.copyFrom(value))
                .setPacked(true)
                .build()
                .toByteArray();
    }

    private byte[] odd() {
        byte[] noise = new byte[random.nextInt(4000)];
        random.nextBytes(noise);
        byte[] zeros = PackedValues.tryPack(new byte[4000]).orElseThrow();
        return switch (random.nextInt(8)) {
            case 0 -> ERASURE;
            case 1 -> StreamMarks.heartbeat(Dataset.getDefaultInstance());
            case 2 -> packedPut(noise);
            case 3 -> packedPut(Arrays.copyOf(zeros, zeros.length - 1));
            case 4 -> packedPut(zeros);
            case 5 -> put(70_000);
            default -> noise;
        };
    }

    private final class ListCursor implements Log.Cursor {
        private int next;

        ListCursor(long from) {
            next = (int) from;
        }

        @Override
        public CompletableFuture<List<LogRecord>> next() {
            if (next < start) {
                return failedFuture(new TarnException(ErrorCode.NOT_FOUND, "Offset " + next + " is trimmed"));
            }
            int from = next;
            next = Math.min(logged.size(), next + random.nextInt(1, 8));
            return completedFuture(List.copyOf(logged.subList(from, next)));
        }

        @Override
        public void close() {}
    }
}
