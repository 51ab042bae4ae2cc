package dev.tarn.store.stream;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tarn.store.stream.StreamEntry.Identity;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * What the index has to know of some entries of one segment, encoded as in {@link SegmentHints}:
 * {@code hash:8 check:2 offset:8 position:4 size:4} for each that has an identity.
 */
final class HintBuffer {
    static final int HINT_BYTES = 26;

    private ByteBuffer hints = ByteBuffer.allocate(0);

    @FunctionalInterface
    interface Visitor {
        void visit(long hash, int check, long offset, int position, int size);
    }

    /** For a chunk that lies at this position of the segment. */
    void add(StreamChunk chunk, long position, IndexHasher hasher) {
        byte[] bytes = chunk.bytes();
        chunk.visit((start, size) -> {
            if (StreamLayout.kind(bytes, start).identity != Identity.NONE) {
                if (hints.remaining() < HINT_BYTES) {
                    hints = ByteBuffer.allocate(2 * (hints.capacity() + HINT_BYTES))
                            .order(LITTLE_ENDIAN)
                            .put(hints.flip());
                }
                hints.putLong(hasher.ofEntry(bytes, start)).putShort((short) IndexHasher.check(bytes, start));
                hints.putLong(StreamLayout.offset(bytes, start));
                hints.putInt((int) position + start).putInt(size);
            }
        });
    }

    int bytes() {
        return hints.position();
    }

    /** Shows them in parts of at most so many. */
    void forEachPart(int most, Consumer<ByteBuffer> action) {
        for (int at = 0; at < bytes(); at += most * HINT_BYTES) {
            action.accept(
                    hints.slice(at, Math.min(most * HINT_BYTES, bytes() - at)).order(LITTLE_ENDIAN));
        }
    }

    void clear() {
        hints.clear();
    }

    /** Leaves the buffer's position as it is. */
    static void visit(ByteBuffer hints, Visitor visitor) {
        for (int at = hints.position(); at < hints.limit(); at += HINT_BYTES) {
            visitor.visit(
                    hints.getLong(at),
                    hints.getShort(at + 8),
                    hints.getLong(at + 10),
                    hints.getInt(at + 18),
                    hints.getInt(at + 22));
        }
    }
}
