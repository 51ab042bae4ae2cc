package dev.tarn.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.push.write.IdReplay;
import dev.tarn.push.write.IdReplay.Sent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayWatchTest implements ReplayWatch.Batch {
    private static final long WAIT_MS = IdReplay.WAIT.toMillis();

    @TempDir
    Path checkpoint;

    private long nowMs = 1_000_000;
    private long batches;
    private boolean remembersAny = true;
    private List<Sent> answers = List.of();
    private int looks;
    private long oldBeforeMs;

    @Test
    void oldRowsInALaterBatchWaitUntilTheIdsFromBeforeTheQueryAreForgotten() throws IOException {
        assertThat(waitMs(Sent.NEVER)).isZero();
        nowMs += 60_000;
        assertThat(waitMs(Sent.UNKNOWN, Sent.LATELY)).isZero();
        assertThat(waitMs(Sent.NEVER, Sent.LONG_AGO)).isEqualTo(WAIT_MS - 60_000);
        assertThat(waitMs(Sent.LONG_AGO)).isZero();
    }

    @Test
    void anEmptyBatchIsNotTheFirst() throws IOException {
        assertThat(waitMs()).isZero();
        assertThat(waitMs(Sent.UNKNOWN)).isEqualTo(WAIT_MS);
    }

    @Test
    void theLogIsReadNoLongerThanEarlierIdsLast() throws IOException {
        assertThat(waitMs(Sent.LATELY)).isZero();
        nowMs += WAIT_MS;
        assertThat(waitMs(Sent.LONG_AGO)).isZero();
        assertThat(looks).isOne();
    }

    @Test
    void aQuerysOwnIdsMakeNoBatchWait() throws IOException {
        remembersAny = false;
        assertThat(waitMs(Sent.LONG_AGO)).isZero();
        remembersAny = true;
        assertThat(waitMs(Sent.LONG_AGO)).isZero();
    }

    @Test
    void whatTheQueryHasSentItselfIsNeverOld() throws IOException {
        long beganMs = nowMs;
        assertThat(waitMs(Sent.NEVER)).isZero();
        nowMs += 570_000;
        assertThat(waitMs(Sent.LATELY)).isZero();
        assertThat(oldBeforeMs).isLessThan(beganMs);
    }

    /** Runs the next batch, as a driver that has just started would. */
    private long waitMs(Sent... ofTasks) throws IOException {
        answers = List.of(ofTasks);
        long batch = batches++;
        Files.writeString(Files.createDirectories(checkpoint.resolve("offsets")).resolve("" + batch), "offsets");
        BatchNotes notes = new BatchNotes(checkpoint.toString(), new Configuration(), "query", batch, true);
        long beforeMs = nowMs;
        new ReplayWatch(notes, false, this).hold();
        notes.markSaved();
        return nowMs - beforeMs;
    }

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public boolean remembersAny() {
        return remembersAny;
    }

    @Override
    public List<Sent> find(Duration longAgo) {
        looks++;
        oldBeforeMs = nowMs - longAgo.toMillis();
        return answers;
    }

    @Override
    public void hold(long ms) {
        nowMs += ms;
    }
}
