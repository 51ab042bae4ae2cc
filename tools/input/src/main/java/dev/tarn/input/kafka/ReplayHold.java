package dev.tarn.input.kafka;

import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a batch of a replay back from when its rows' ids may be forgotten until those of all later rows are too. See
 * {@link IdReplay}. The feed's own ids are forgotten meanwhile too, so a batch that can undo nothing isn't held.
 */
final class ReplayHold {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    /** Allows for the clocks of the topic's producers. */
    private static final long REPEATS_FOR_MS = Limits.ID_WINDOW_MS / 2;

    /** A write may reach the log this much later than it was let through. */
    private static final long UNDER_WAY_MS = TopicFeed.WINDOW_MS + 5_000;

    /** By the times alone, so that partitions which came back alike share one look at the log. */
    private final Map<Note.Replay, Part> parts = new HashMap<>();

    private static final class Part {
        final List<Change> replayed = new ArrayList<>();
        long fromMs = Long.MAX_VALUE;

        @Nullable
        Boolean mayUndo;
    }

    void add(ConsumerRecord<?, ?> message, List<Change> changes, Note.Replay replay) {
        if (message.offset() < replay.end()) {
            Part part = parts.computeIfAbsent(new Note.Replay(0, replay.sinceMs(), replay.afterMs()), _ -> new Part());
            long oldMs = Math.min(message.timestamp(), replay.sinceMs()) + REPEATS_FOR_MS;
            // What another group has sent since this one left is remembered for a window from then.
            part.fromMs = Math.min(part.fromMs, Math.max(oldMs, replay.afterMs() + Limits.ID_WINDOW_MS - UNDER_WAY_MS));
            part.replayed.addAll(changes);
            part.mayUndo = null;
        }
    }

    /** @param remembersKeys see {@link IdReplay#remembersKeys} */
    boolean holds(long nowMs, BiPredicate<List<Change>, Note.Replay> remembersKeys) {
        return parts.entrySet().stream()
                .anyMatch(entry -> holds(entry.getValue(), entry.getKey(), nowMs, remembersKeys));
    }

    private static boolean holds(
            Part part, Note.Replay replay, long nowMs, BiPredicate<List<Change>, Note.Replay> remembersKeys) {
        long untilMs = replay.sinceMs() + IdReplay.WAIT.toMillis();
        if (nowMs < part.fromMs || nowMs >= untilMs) {
            return false;
        }
        if (part.mayUndo == null) {
            part.mayUndo = remembersKeys.test(part.replayed, replay);
            if (part.mayUndo) {
                LOG.warn(IdReplay.warning((untilMs - nowMs) / 1000));
            }
        }
        return part.mayUndo;
    }
}
