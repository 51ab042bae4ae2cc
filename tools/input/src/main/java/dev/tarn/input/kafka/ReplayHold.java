package dev.tarn.input.kafka;

import dev.tarn.protocol.Limits;
import dev.tarn.push.write.IdReplay;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a batch of a replay back from when its rows' ids may be forgotten until those of all later rows are too. See
 * {@link IdReplay}.
 */
final class ReplayHold {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    /** Allows for the clocks of the topic's producers. */
    private static final long REPEATS_FOR_MS = Limits.ID_WINDOW_MS / 2;

    private long fromMs = Long.MAX_VALUE;
    private long untilMs;
    private boolean warned;

    void add(ConsumerRecord<?, ?> message, Note.Replay replay) {
        if (message.offset() < replay.end()) {
            fromMs = Math.min(fromMs, Math.min(message.timestamp(), replay.sinceMs()) + REPEATS_FOR_MS);
            untilMs = Math.max(untilMs, replay.sinceMs() + IdReplay.WAIT.toMillis());
        }
    }

    boolean holds(long nowMs) {
        boolean holds = fromMs <= nowMs && nowMs < untilMs;
        if (holds && !warned) {
            warned = true;
            LOG.warn(IdReplay.warning((untilMs - nowMs) / 1000));
        }
        return holds;
    }
}
