package dev.tarn.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.KeyHash;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * When earlier runs last sent the ids of those keys that had recent ones as this run began. A row is lost if it is
 * taken for a repeat after an older row of its key has counted again.
 *
 * <p>An id is kept as a label: half of its key's hash, and then half of its own. Past a limit, the keys with the highest
 * hashes are let go, so those that stay are a sample.
 */
final class SentIds {
    private static final long ID_BITS = 0xffff_ffffL;

    private final LongSupplier clockMs;
    private final long longAgoMs;
    private final long limit;
    private final BiConsumer<byte[], IdReplay.Reader> older;
    private final long beganMs;
    private final NavigableMap<Long, Long> lastSentMs = new TreeMap<>();
    /** This run's rows that may have counted, and whether each only adds. */
    private final NavigableMap<Long, Boolean> counted = new TreeMap<>();

    private long labelsBelow = Long.MAX_VALUE;

    /** @param older reads all ids of a key and its neighbours, unless it has done so already */
    SentIds(LongSupplier clockMs, Duration longAgo, long limit, BiConsumer<byte[], IdReplay.Reader> older) {
        this.clockMs = clockMs;
        this.longAgoMs = longAgo.toMillis();
        this.limit = limit;
        this.older = older;
        beganMs = clockMs.getAsLong();
    }

    /** As an {@link IdReplay.Reader}. */
    boolean addRecent(byte[] key, String id, boolean adds, long sentMs) {
        long label = label(key, id);
        if (label < labelsBelow) {
            lastSentMs.merge(label, sentMs, Math::max);
            trim();
        }
        return true;
    }

    /** For each row, just before it is sent. */
    boolean wouldBeLost(List<Change> row) {
        byte[] key = row.getFirst().key();
        long label = label(key, requireNonNull(row.getFirst().id()));
        long nowMs = clockMs.getAsLong();
        if (nowMs - beganMs >= IdReplay.WAIT.toMillis() || !hasKey(label) || counted.containsKey(label)) {
            return false;
        }
        long ageMs = nowMs - lastSentMs.getOrDefault(label, Long.MIN_VALUE / 2);
        boolean adds = row.stream().allMatch(change -> change.kind() == Change.Kind.ADD);
        // Near the window's end a row may be a repeat or not, so it is taken for both.
        if (ageMs < IdReplay.WAIT.toMillis() && followsOldRow(key, label, adds)) {
            return true;
        }
        if (ageMs < longAgoMs) {
            lastSentMs.replace(label, nowMs);
        } else {
            counted.put(label, adds);
            trim();
        }
        return false;
    }

    /** Only the log tells an old row from a new one that a late duplicate follows, and that must stay a repeat. */
    private boolean followsOldRow(byte[] key, long label, boolean adds) {
        List<Long> earlier = counted.subMap(label & ~ID_BITS, true, label | ID_BITS, true).entrySet().stream()
                .filter(row -> !(adds && row.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (!earlier.isEmpty() && earlier.stream().noneMatch(lastSentMs::containsKey)) {
            older.accept(key, this::addOlder);
        }
        return earlier.stream().anyMatch(lastSentMs::containsKey);
    }

    private boolean addOlder(byte[] key, String id, boolean adds, long sentMs) {
        if (sentMs < beganMs - longAgoMs && hasKey(label(key, id))) {
            addRecent(key, id, adds, sentMs);
        }
        return true;
    }

    private boolean hasKey(long label) {
        Long first = lastSentMs.ceilingKey(label & ~ID_BITS);
        return first != null && first <= (label | ID_BITS);
    }

    private void trim() {
        while (!lastSentMs.isEmpty() && lastSentMs.size() + counted.size() > limit) {
            labelsBelow = lastSentMs.lastKey() & ~ID_BITS;
            lastSentMs.tailMap(labelsBelow).clear();
            counted.tailMap(labelsBelow).clear();
        }
    }

    private static long label(byte[] key, String id) {
        return (KeyHash.of(key) & ~ID_BITS) | (KeyHash.of(id.getBytes(UTF_8)) & ID_BITS);
    }
}
