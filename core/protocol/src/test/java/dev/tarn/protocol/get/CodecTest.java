package dev.tarn.protocol.get;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.protocol.get.GetReply.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final byte[][] KEYS = {{1, 2}, {}, {3}};
    private static final View SCORE = new View.Score("embedding", View.Metric.COSINE, new float[] {1.5f, -2});

    private static ByteBuf request(View view) {
        ByteBuf out = Unpooled.buffer();
        RequestCodec.write(new GetRequest(7, 3, KEYS, new long[] {0, 9, 1L << 40}, 50, view), out);
        return out;
    }

    private static ByteBuf reply() {
        ByteBuf out = Unpooled.buffer();
        ReplyCodec.writeHeader(out, 4, Long.MAX_VALUE, 3, 0);
        ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, 2);
        out.writeBytes(KEYS[0]);
        ReplyCodec.writeAnswerHead(out, Outcome.ABSENT, 12, 0);
        ReplyCodec.writeAnswerHead(out, Outcome.BEHIND, 0, 0);
        return out;
    }

    @Test
    void requestsSurviveTheWire() {
        RequestCodec codec = new RequestCodec();
        for (View view : Arrays.asList(SCORE, null, new View.Fields(List.of("a", "é")))) {
            codec.read(request(view));
            assertThat(codec.view()).usingRecursiveComparison().isEqualTo(view);
            assertThat(codec.abroad()).isFalse();
            assertThat(List.of(codec.datasetId(), codec.version(), codec.minPosition(0), codec.minPosition(2)))
                    .containsExactly(7L, 3L, 0L, 1L << 40);
            for (int i = 0; i < KEYS.length; i++) {
                int start = codec.keyOffset(i);
                assertThat(Arrays.copyOfRange(codec.keyBytes(), start, start + codec.keyLength(i)))
                        .isEqualTo(KEYS[i]);
            }
        }
    }

    @Test
    void aPriorityTravelsAsAHeldValueThatTheRealOneReplaces() {
        ByteBuf out = Unpooled.buffer();
        long[] held = {5, GetRequest.NOT_HELD, GetRequest.NOT_HELD};
        RequestCodec.write(new GetRequest(7, 3, KEYS, new long[3], 0, null, true, 100, 0, false, held, 300, true), out);
        RequestCodec codec = new RequestCodec();
        codec.read(out);
        assertThat(codec.priority()).isEqualTo(300);
        assertThat(codec.traced()).isTrue();
        assertThat(codec.heldPosition(0)).isEqualTo(5);
        assertThat(out.getLong(out.writerIndex() - 16) >>> 47)
                .as("key 0, far past any stream")
                .isOne();
        assertThat(out.getLong(out.writerIndex() - 8)).isEqualTo(5);

        codec.read(request(null));
        assertThat(codec.priority()).isEqualTo(Priority.NONE);
    }

    @Test
    void aLoadAndATrialFollowTheStreamsLag() {
        ServerLoad load = new ServerLoad(Priority.CLOSED, true, 1, 2, 3);
        GetReply.Trial trial = new GetReply.Trial("west", 5, 6);
        ByteBuf out = reply();
        ReplyCodec.writeTrailer(out, Long.MAX_VALUE, load);
        ReplyCodec.writeTrial(out, trial);
        GetReply reply = ReplyCodec.read(out, get(KEYS));
        assertThat(reply.streamLagMs()).isEqualTo(GetReply.UNKNOWN_LAG_MS);
        assertThat(reply.load()).isEqualTo(load);
        assertThat(reply.trial()).isEqualTo(trial);
    }

    @Test
    void repliesSurviveTheWire() {
        GetReply reply = ReplyCodec.read(reply(), get(KEYS));
        assertThat(reply.lagMs()).isEqualTo(GetReply.UNKNOWN_LAG_MS);
        assertThat(reply.outcomes()).containsExactly(Outcome.FOUND, Outcome.ABSENT, Outcome.BEHIND);
        assertThat(reply.values()).isDeepEqualTo(new byte[][] {KEYS[0], null, null});
        assertThat(reply.positions()).containsExactly(0, 12, 0);
    }

    private static byte[] storedEntry(EntryLayout layout) {
        byte[] entry = new byte[layout.sizeOf(KEYS[0].length, KEYS[2].length)];
        if (layout.equals(EntryLayout.STREAM)) {
            LittleEndian.putLong(entry, EntryLayout.OFFSET_AT, 41);
        }
        layout.write(entry, 0, KEYS[0], KEYS[2]);
        return entry;
    }

    private static GetReply readStored(byte[] entry, EntryLayout layout, byte[] key) {
        ByteBuf out = Unpooled.buffer();
        ReplyCodec.writeHeader(out, 4, 0, 1, entry.length);
        ReplyCodec.writeEntryHead(out.writeBytes(entry), entry.length, layout.headerBytes(), 0);
        return ReplyCodec.read(out, get(key));
    }

    @Test
    void storedEntriesGiveTheirValueAndPosition() {
        GetReply inBase = readStored(storedEntry(EntryLayout.BASE), EntryLayout.BASE, KEYS[0]);
        GetReply streamed = readStored(storedEntry(EntryLayout.STREAM), EntryLayout.STREAM, KEYS[0]);
        assertThat(List.of(inBase.values()[0], streamed.values()[0])).containsExactly(KEYS[2], KEYS[2]);
        assertThat(List.of(inBase.positions()[0], streamed.positions()[0])).containsExactly(0L, 42L);
    }

    @Test
    void aStoredEntryWithAnyBitFlippedOrOfAnotherKeyIsRefused() {
        for (EntryLayout layout : List.of(EntryLayout.BASE, EntryLayout.STREAM)) {
            for (int bit = 0; bit < storedEntry(layout).length * Byte.SIZE; bit++) {
                byte[] entry = storedEntry(layout);
                entry[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
                assertThatThrownBy(() -> readStored(entry, layout, KEYS[0])).hasMessageContaining("damaged");
            }
            for (byte[] other : new byte[][] {{1}, {1, 3}, {1, 2, 3}, {1, 2, 3, 4}}) {
                assertThatThrownBy(() -> readStored(storedEntry(layout), layout, other))
                        .hasMessageContaining("another key");
            }
        }
    }

    @Test
    void damagedBytesAreReadOrRefusedCleanly() {
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            ByteBuf bytes = round % 2 == 0 ? request(SCORE) : reply();
            bytes.setByte(random.nextInt(bytes.writerIndex()), random.nextInt());
            bytes.writerIndex(bytes.writerIndex() - random.nextInt(3));
            try {
                if (round % 2 == 0) {
                    new RequestCodec().read(bytes);
                } else {
                    ReplyCodec.read(bytes, get(KEYS));
                }
            } catch (TarnException expected) {
                refused++;
            }
        }
        assertThat(refused).isBetween(10_000, 19_999);
    }

    private static GetRequest get(byte[]... keys) {
        return new GetRequest(7, 3, keys, new long[keys.length], 0, null);
    }
}
