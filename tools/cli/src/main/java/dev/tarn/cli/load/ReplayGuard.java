package dev.tarn.cli.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.net.ElapsedClock;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.IdReplay;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back an {@link IdReplay} from too long ago: at an input's first row if that is old, as the recent rows may be in
 * the next input, and otherwise at the first row that {@link SentIds} shows would be lost.
 */
final class ReplayGuard {
    /** Leaves the time that the row takes to reach the log. */
    private static final Duration LONG_AGO =
            Duration.ofMillis(Limits.ID_WINDOW_MS).minusSeconds(10);

    /** An eighth of the heap, at about 100 bytes an id. */
    private static final long IDS_KEPT = Runtime.getRuntime().maxMemory() / 8 / 100;

    private static final int ADDITIONS_KEPT = 10_000;

    private final IdReplay replay;
    private final Dataset dataset;
    private final Duration longAgo;
    private final Consumer<String> notes;
    private final Consumer<Duration> sleep;

    private volatile boolean checked;
    private volatile boolean onlyAdds = true;
    private final Queue<Change> someAdditions = new LinkedBlockingQueue<>(ADDITIONS_KEPT);
    private boolean begun;
    private final Set<Integer> partitionsRead = new HashSet<>();
    /** Null while no id of an earlier run can make a row a repeat. */
    private @Nullable SentIds sent;

    ReplayGuard(IdReplay replay, Dataset dataset, Consumer<String> notes) {
        this(replay, dataset, LONG_AGO, notes, Uninterruptibles::sleepUninterruptibly);
    }

    ReplayGuard(IdReplay replay, Dataset dataset, Duration longAgo, Consumer<String> notes, Consumer<Duration> sleep) {
        this.replay = replay;
        this.dataset = dataset;
        this.longAgo = longAgo;
        this.notes = notes;
        this.sleep = sleep;
    }

    /** For each row of a file, before any is sent. Among themselves, additions may come in any order. */
    void check(List<Change> row) {
        if (hasId(row)) {
            checked = true;
            if (row.stream().anyMatch(change -> change.kind() != Change.Kind.ADD)) {
                onlyAdds = false;
            } else {
                var _ = someAdditions.offer(row.getFirst());
            }
        }
    }

    /** Returns the row once it may be sent. */
    List<Change> admit(List<Change> row) {
        if (hasId(row) && dataset.getTakesIds() && mustWait(row)) {
            sent = null;
            notes.accept(IdReplay.WARNING);
            sleep.accept(IdReplay.WAIT);
        }
        return row;
    }

    private boolean mustWait(List<Change> row) {
        if (!begun) {
            begun = true;
            if (checked && onlyAdds && !replay.remembersKeys(List.copyOf(someAdditions), 0, replay.nowMs())) {
                return false;
            }
            if (replay.find(row, longAgo) == IdReplay.Sent.LONG_AGO && replay.remembersAny()) {
                return true;
            }
            sent = readRecent();
        }
        return sent != null && sent.wouldBeLost(row);
    }

    private @Nullable SentIds readRecent() {
        long offsetMs = replay.nowMs() - elapsedMs();
        SentIds recent = new SentIds(() -> offsetMs + elapsedMs(), longAgo, IDS_KEPT, this::readOlder);
        return replay.readRecent(recent::addRecent) ? recent : null;
    }

    private void readOlder(byte[] key, IdReplay.Reader reader) {
        int partition = KeyPlacement.of(dataset.getSpec()).partition(key);
        if (partitionsRead.add(partition)) {
            replay.readAll(partition, reader);
        }
    }

    private static long elapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(ElapsedClock.nowNanos());
    }

    private static boolean hasId(List<Change> row) {
        return !row.isEmpty() && row.getFirst().id() != null;
    }
}
