package dev.tarn.input.kafka;

import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import java.util.ArrayList;
import java.util.List;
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

    private final List<Change> replayed = new ArrayList<>();
    private long fromMs = Long.MAX_VALUE;
    private long untilMs;
    private @Nullable Boolean mayUndo;

    void add(ConsumerRecord<?, ?> message, List<Change> changes, Note.Replay replay) {
        if (message.offset() < replay.end()) {
            fromMs = Math.min(fromMs, Math.min(message.timestamp(), replay.sinceMs()) + REPEATS_FOR_MS);
            untilMs = Math.max(untilMs, replay.sinceMs() + IdReplay.WAIT.toMillis());
            replayed.addAll(changes);
            mayUndo = null;
        }
    }

    /** @param remembersKeys see {@link IdReplay#remembersKeys} */
    boolean holds(long nowMs, BiPredicate<List<Change>, Long> remembersKeys) {
        if (nowMs < fromMs || nowMs >= untilMs) {
            return false;
        }
        if (mayUndo == null) {
            mayUndo = remembersKeys.test(replayed, untilMs - IdReplay.WAIT.toMillis());
            if (mayUndo) {
                LOG.warn(IdReplay.warning((untilMs - nowMs) / 1000));
            }
        }
        return mayUndo;
    }
}
