package dev.tarn.cli.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a second run of an input with ids from counting its additions again, however slow it is.
 *
 * <p>The log shows when the first row was sent before, and no row was sent earlier. While replicas remember all ids
 * since then, rows simply go out again. After that, the ids are read from the log, and their rows left out.
 */
final class Rerun {
    /** The time that a write is given to reach the log. */
    private static final long UNDER_WAY_MS = 60_000;

    /** @param again whether a rerun sent it, so that there was a send in the 10 minutes before */
    record Send(long timeMs, boolean again) {}

    /** The dataset's stream, as far as the log keeps it. */
    interface Stream {
        /** On the log's clock. */
        long nowMs();

        /** The times, in order, at which a write was sent from that time on. */
        List<Send> sends(Change change, long fromMs);

        /** Gives keys and ids, on many threads. Throws if some are gone. */
        void forEachId(long fromMs, long untilMs, BiConsumer<byte[], String> reader);
    }

    /** What the dataset remembers of inputs, for longer than of ids. */
    interface Inputs {
        /** When the first run began that this one continues, or else now. Throws if the input must not be sent. */
        long firstRunMs(Change first, long nowMs);
    }

    private final Stream stream;
    private final Inputs inputs;
    private final long mostIds;
    private boolean begun;
    private long beganMs;
    /** When the earlier runs began. Null if this is the first. */
    private @Nullable Long earlierMs;

    private @Nullable Set<HashCode> sent;

    Rerun(Stream stream, long mostIds, Inputs inputs) {
        this.inputs = inputs;
        this.stream = stream;
        this.mostIds = mostIds;
    }

    /** The writes to send for a row, just before they are sent. */
    List<Change> admit(List<Change> row) {
        if (!begun && !row.isEmpty()) {
            begun = true;
            beganMs = stream.nowMs();
            long firstRunMs = inputs.firstRunMs(row.getFirst(), beganMs);
            if (beganMs - firstRunMs >= Limits.ID_WINDOW_MS - UNDER_WAY_MS) {
                earlierMs = firstRunMs;
                return admit(row);
            }
            List<Send> recent = stream.sends(row.getFirst(), beganMs - Limits.ID_WINDOW_MS);
            if (recent.isEmpty()) {
                return row;
            }
            earlierMs = earliest(row.getFirst(), recent.getFirst());
            // It is never left out, since a further run knows this one by it.
            return within(row, recent.getLast().timeMs + Limits.ID_WINDOW_MS);
        }
        Long fromMs = earlierMs;
        if (fromMs == null) {
            return row;
        }
        if (stream.nowMs() - fromMs < Limits.ID_WINDOW_MS - UNDER_WAY_MS) {
            return within(row, fromMs + Limits.ID_WINDOW_MS);
        }
        Set<HashCode> ids = sent != null ? sent : read(fromMs);
        sent = ids;
        return row.stream()
                .filter(change -> !ids.contains(label(change.key(), Objects.requireNonNull(change.id()))))
                .toList();
    }

    /** Goes back over all runs that each began in time for the one before. */
    private long earliest(Change first, Send send) {
        long fromMs = send.timeMs - Limits.ID_WINDOW_MS;
        Send before = stream.sends(first, fromMs).stream().findFirst().orElse(send);
        if (before.timeMs < send.timeMs) {
            return earliest(first, before);
        }
        if (send.again) {
            // That run may have left rows out, which only the run before it shows. This throws if that one is trimmed.
            stream.forEachId(fromMs, fromMs, (_, _) -> {});
        }
        return send.timeMs;
    }

    private Set<HashCode> read(long fromMs) {
        Set<HashCode> ids = ConcurrentHashMap.newKeySet();
        stream.forEachId(fromMs, beganMs + UNDER_WAY_MS, (key, id) -> {
            if (ids.add(label(key, id)) && ids.size() > mostIds) {
                throw new TarnException(
                        ErrorCode.TOO_LARGE,
                        "An earlier run sent these rows, and its ids are about to be forgotten. The log has more than"
                                + " %,d ids since then, too many to tell which rows would count twice."
                                        .formatted(mostIds)
                                + " Run it again at once, with a larger -Xmx in TARN_JAVA_OPTS");
            }
        });
        return ids;
    }

    /** So that a write that is held up is refused, rather than counted again. */
    private static List<Change> within(List<Change> row, long untilMs) {
        return row.stream().map(change -> change.until(untilMs)).toList();
    }

    private static HashCode label(byte[] key, String id) {
        return Hashing.murmur3_128()
                .newHasher()
                .putInt(key.length)
                .putBytes(key)
                .putString(id, UTF_8)
                .hash();
    }
}
