package dev.tarn.push;

import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the hidden writes that a push's rows aren't seen to have. The rows have a key's writes if its row is the last put, or if they
 * lack the key after a delete. Any thread may call, but a key's writes must come in their order.
 */
final class LackedWrites {
    private enum Kind {
        PUT,
        DELETE,
        /** Only the servers know what the key reads as. */
        UNKNOWN
    }

    private record Effect(Kind kind, long valueHash) {
        static final Effect UNKNOWN = new Effect(Kind.UNKNOWN, 0);

        static Effect put(byte[] value) {
            return new Effect(Kind.PUT, KeyHash.of(value));
        }

        static Effect of(StreamRecord write) {
            if (write.hasPut()) {
                byte[] stored = write.getPut().toByteArray();
                return put(write.getPacked() ? PackedValues.unpack(stored) : stored);
            }
            return write.hasDelete() ? new Effect(Kind.DELETE, 0) : UNKNOWN;
        }
    }

    private record Key(long writes, Effect effect, boolean isLacked) {}

    private final Map<Long, Key> byKeyHash = new ConcurrentHashMap<>();
    private final boolean isPatch;
    private final boolean isOrdered;

    LackedWrites(boolean isPatch, boolean isOrdered) {
        this.isPatch = isPatch;
        this.isOrdered = isOrdered;
    }

    void noteWrite(StreamRecord write) {
        Effect own = Effect.of(write);
        boolean mayBeIgnored =
                isOrdered || !write.getId().isEmpty() || !write.getLabel().isEmpty() || write.getMarksCount() > 0;
        byKeyHash.compute(KeyHash.of(write.getKey().toByteArray()), (hash, before) -> {
            Effect effect = before == null || !mayBeIgnored || own.equals(before.effect) ? own : Effect.UNKNOWN;
            return new Key(before == null ? 1 : before.writes + 1, effect, !isPatch && effect.kind != Kind.DELETE);
        });
    }

    void noteRow(byte[] key, byte[] value) {
        if (!byKeyHash.isEmpty()) {
            byKeyHash.computeIfPresent(
                    KeyHash.of(key),
                    (hash, known) -> new Key(known.writes, known.effect, !known.effect.equals(Effect.put(value))));
        }
    }

    /** For a row whose value isn't at hand. */
    void noteKey(long keyHash) {
        byKeyHash.computeIfPresent(keyHash, (hash, known) -> new Key(known.writes, known.effect, true));
    }

    /** For a full push whose rows aren't seen at all. */
    void noteAnyKey() {
        Set.copyOf(byKeyHash.keySet()).forEach(this::noteKey);
    }

    long count() {
        return byKeyHash.values().stream()
                .filter(Key::isLacked)
                .mapToLong(Key::writes)
                .sum();
    }
}
