package dev.tarn.cli.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Holds back the first row of an input with ids, if that is an {@link IdReplay} from too long ago. */
final class ReplayGuard {
    /** Leaves the time that the row takes to reach the log. */
    private static final Duration LONG_AGO =
            Duration.ofMillis(Limits.ID_WINDOW_MS).minusSeconds(10);

    private final IdReplay replay;
    private final Duration longAgo;
    private final Consumer<String> notes;
    private final Consumer<Duration> sleep;

    private volatile boolean checked;
    private volatile boolean onlyAdds = true;
    private boolean begun;

    ReplayGuard(IdReplay replay, Consumer<String> notes) {
        this(replay, LONG_AGO, notes, Uninterruptibles::sleepUninterruptibly);
    }

    ReplayGuard(IdReplay replay, Duration longAgo, Consumer<String> notes, Consumer<Duration> sleep) {
        this.replay = replay;
        this.longAgo = longAgo;
        this.notes = notes;
        this.sleep = sleep;
    }

    /** For each row of a file, before any is sent. Additions undo nothing, and need no look at the log. */
    void check(List<Change> row) {
        if (hasId(row)) {
            checked = true;
            if (row.stream().anyMatch(change -> change.kind() != Change.Kind.ADD)) {
                onlyAdds = false;
            }
        }
    }

    /** Returns the row once it may be sent. */
    List<Change> admit(List<Change> row) {
        if (!begun && hasId(row)) {
            begun = true;
            boolean harmless = checked && onlyAdds;
            if (!harmless && replay.find(row, longAgo) == IdReplay.Sent.LONG_AGO && replay.remembersAny()) {
                notes.accept(IdReplay.WARNING);
                sleep.accept(IdReplay.WAIT);
            }
        }
        return row;
    }

    private static boolean hasId(List<Change> row) {
        return !row.isEmpty() && row.getFirst().id() != null;
    }
}
