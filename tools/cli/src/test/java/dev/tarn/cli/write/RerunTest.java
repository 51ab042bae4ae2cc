package dev.tarn.cli.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RerunTest implements Rerun.Stream {
    private static final byte[] KEY = {1};
    private static final long MINUTE = 60_000;

    private record Sent(String id, long timeMs, boolean again) {}

    private final List<Sent> log = new ArrayList<>();
    private final List<Integer> counted = new ArrayList<>();
    private long nowMs = 100 * MINUTE;
    private long trimmedMs;
    /** Of an input that the dataset remembers as unfinished. */
    private long firstRunMs = Long.MAX_VALUE;

    @Test
    void eachRowCountsOnceThoughTheLaterRunsAreSlower() {
        run(60, 1_000, 1_000);
        nowMs += 7 * MINUTE;
        run(70, 6_000, 1_000);
        run(100, 20_000, 1_000);
        assertThat(counted).isEqualTo(IntStream.range(0, 100).boxed().toList());
    }

    @Test
    void eachRowCountsOnceThoughTheRerunIsLate() {
        run(3, 1_000, 1_000);
        firstRunMs = log.getFirst().timeMs;
        nowMs += 11 * MINUTE;
        run(3, 1_000, 1_000);
        assertThat(counted).as("the rows that counted").containsExactly(0, 1, 2);
    }

    @Test
    void idsMayBeUsedAgainTheNextDay() {
        run(3, 1_000, 1_000);
        nowMs += 24 * 60 * MINUTE;
        run(3, 20 * MINUTE, 1_000);
        assertThat(counted).containsExactly(0, 1, 2, 0, 1, 2);
    }

    @Test
    void aRunStopsRatherThanGuessPastItsMemory() {
        run(60, 1_000, 10);
        run(60, 1_000, 10);
        assertThatThrownBy(() -> run(60, 20_000, 10)).hasMessageContaining("-Xmx");
        assertThat(counted).doesNotHaveDuplicates();
    }

    @Test
    void aThirdRunStopsIfTheFirstIsTrimmed() {
        run(5, 1_000, 1_000);
        nowMs += 9 * MINUTE;
        trimmedMs = 100 * MINUTE;
        run(5, 1_000, 1_000);
        nowMs += 4 * MINUTE;
        trimmedMs = 102 * MINUTE;
        assertThatThrownBy(() -> run(5, 1_000, 1_000)).hasMessage("trimmed");
        assertThat(counted).containsExactly(0, 1, 2, 3, 4);
    }

    private void run(int rows, long rowMs, long mostIds) {
        Rerun rerun = new Rerun(this, mostIds, (_, beganMs) -> Math.min(firstRunMs, beganMs));
        for (int row = 0; row < rows; row++, nowMs += rowMs) {
            Change given = Change.delete(KEY).withId("" + row);
            for (Change change : rerun.admit(List.of(given))) {
                if (sends(change, nowMs - Limits.ID_WINDOW_MS).isEmpty()) {
                    counted.add(row);
                }
                log.add(new Sent(change.id(), nowMs, !change.equals(given)));
            }
        }
    }

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public List<Rerun.Send> sends(Change change, long fromMs) {
        return log.stream()
                .filter(sent -> sent.id.equals(change.id()) && sent.timeMs >= Math.max(fromMs, trimmedMs))
                .map(sent -> new Rerun.Send(sent.timeMs, sent.again))
                .toList();
    }

    @Override
    public void forEachId(long fromMs, long untilMs, BiConsumer<byte[], String> reader) {
        if (fromMs < trimmedMs) {
            throw new IllegalStateException("trimmed");
        }
        log.stream()
                .filter(sent -> sent.timeMs >= fromMs && sent.timeMs <= untilMs)
                .forEach(sent -> reader.accept(KEY, sent.id));
    }
}
