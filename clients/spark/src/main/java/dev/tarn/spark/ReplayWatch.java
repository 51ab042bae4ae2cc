package dev.tarn.spark;

import com.google.common.collect.Comparators;
import dev.tarn.protocol.Limits;
import dev.tarn.push.write.IdReplay;
import dev.tarn.push.write.IdReplay.Sent;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Holds back a batch that is an {@link IdReplay} from too long ago. It looks at each batch of a new or repaired query
 * until the ids from before its first rows are forgotten, since a replay may begin with rows that were never sent.
 */
record ReplayWatch(BatchNotes notes, boolean merges, Batch batch) {
    /** In place of a time, until the query has had rows. */
    private static final long NO_ROWS_YET = Long.MAX_VALUE;
    /** Leaves the time of an {@link Attempt}. */
    private static final Duration FIRST_LONG_AGO = Duration.ofMillis(Limits.ID_WINDOW_MS / 2);
    /** A replay that began in time goes on while it can, since waiting makes its additions count again. */
    private static final Duration LATER_LONG_AGO = Duration.ofMillis(Limits.ID_WINDOW_MS * 9 / 10);

    private static final Duration TIME_TO_LOOK = Duration.ofSeconds(30);

    interface Batch {
        /** On the log's clock. */
        long nowMs();

        boolean remembersAny();

        /** An answer from each task that has rows. */
        List<Sent> find(Duration longAgo);

        void hold(long ms);
    }

    /** Returns once the batch may be written. */
    void hold() throws IOException {
        if (notes.startsAnew()) {
            notes.watchUntil(NO_ROWS_YET);
        }
        long untilMs = notes.tried() ? 0 : notes.watchUntilMs();
        if (untilMs == NO_ROWS_YET) {
            notes.watchUntil(holdFirst());
        } else if (untilMs > 0) {
            Duration ran = IdReplay.WAIT.minusMillis(untilMs - batch.nowMs());
            // What the query has sent itself makes a late duplicate, and no replay.
            Duration longAgo = Comparators.max(LATER_LONG_AGO, ran.plus(TIME_TO_LOOK));
            boolean old =
                    ran.compareTo(IdReplay.WAIT) < 0 && batch.find(longAgo).contains(Sent.LONG_AGO);
            long leftMs = untilMs - batch.nowMs();
            if (old && leftMs > 0) {
                batch.hold(leftMs);
            }
            if (old || leftMs <= 0) {
                notes.watchUntil(0);
            }
        }
    }

    /** Returns until when later batches need a look. */
    private long holdFirst() {
        if (!batch.remembersAny()) {
            return 0;
        }
        List<Sent> answers = batch.find(FIRST_LONG_AGO);
        if (answers.isEmpty()) {
            return NO_ROWS_YET;
        }
        Sent sent = Collections.max(answers);
        // Where the log can't be read, waiting would make additions count twice that may well be repeats.
        if (sent == Sent.LONG_AGO || sent == Sent.UNKNOWN || (sent == Sent.UNREADABLE && !merges)) {
            batch.hold(IdReplay.WAIT.toMillis());
            return 0;
        }
        return batch.nowMs() + IdReplay.WAIT.toMillis();
    }
}
