package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.ShareNotes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A model of a leader that copies its bytes in order at a fixed rate, and of writers that always have more. */
class SaveWindowTest {
    private static final long BYTES_PER_MS = 50_000;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final long LARGEST_REQUEST_BYTES = 16 << 20;

    private record Event(long atMs, Runnable action) {}

    private long nowMs;
    private final SaveWindow window = new SaveWindow(256 << 20, () -> nowMs);
    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::atMs));
    private long roundTripMs = 100;
    private double copiedUntilMs;
    private long savedBytes;
    private long longestSaveMs;

    private final class Writer {
        final String name;
        final boolean pushes;
        long saved;

        Writer(String name, boolean pushes) {
            this.name = name;
            this.pushes = pushes;
            if (pushes) {
                ask(nowMs);
            } else {
                send(BLOCK_BYTES / 16);
            }
        }

        void ask(long sinceMs) {
            window.ask(
                    name,
                    new ShareNotes.Ask(BLOCK_BYTES, (int) (nowMs - sinceMs)),
                    share -> after(1, share == 0 ? () -> ask(sinceMs) : () -> send(share)));
        }

        /** Half of a share is for the next request. */
        void send(long share) {
            long bytes = Math.clamp(share / 2, pushes ? BLOCK_BYTES : 1_000, LARGEST_REQUEST_BYTES);
            SaveWindow.Save save = pushes ? window.beginPush(name, bytes) : window.beginStream(bytes);
            copiedUntilMs = Math.max(copiedUntilMs, (double) nowMs) + (double) bytes / BYTES_PER_MS;
            long tookMs = (long) copiedUntilMs - nowMs + roundTripMs;
            longestSaveMs = Math.max(longestSaveMs, tookMs);
            after(tookMs, () -> {
                saved += bytes;
                savedBytes += bytes;
                long next = window.end(save, bytes);
                after(1, next == 0 ? () -> ask(nowMs) : () -> send(next));
            });
        }
    }

    private void after(long ms, Runnable action) {
        events.add(new Event(nowMs + ms, action));
    }

    /** Returns the share of the leader's rate that was used. */
    private double pass(long ms) {
        savedBytes = 0;
        longestSaveMs = 0;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
            while (!events.isEmpty() && events.element().atMs <= nowMs) {
                events.remove().action.run();
            }
            if (nowMs % SaveWindow.TICK_MS == 0) {
                window.tick();
            }
        }
        return (double) savedBytes / (ms * BYTES_PER_MS);
    }

    private List<Writer> start(int count, boolean push) {
        return IntStream.range(0, count).mapToObj(i -> new Writer("" + i, push)).toList();
    }

    @ParameterizedTest
    @CsvSource({"4,100", "30,100", "1000,100", "5000,100", "30,400"})
    void anyNumberOfPushersSoonFillTheLeaderAndNeverBuryIt(int pushers, long roundTripMs) {
        this.roundTripMs = roundTripMs;
        List<Writer> all = start(pushers, true);
        pass(1_000 + 8 * roundTripMs);
        assertThat(longestSaveMs).isLessThan(2_250);
        assertThat(pass(5_000)).isGreaterThan(0.9);
        assertThat(pass(240_000)).isGreaterThan(0.95);
        assertThat(longestSaveMs).isLessThan(2_250);
        long even = all.stream().mapToLong(writer -> writer.saved).sum() / pushers;
        assertThat(all).allMatch(writer -> writer.saved > even / 2);
    }

    @ParameterizedTest
    @CsvSource({"10,100", "200,100", "2000,100", "200,800"})
    void streamsBeyondThePeakKeepTheLeaderFullAndItsFollowersInSync(int writers, long roundTripMs) {
        this.roundTripMs = roundTripMs;
        // Their load has grown to this, so they have heard of a full window.
        SaveWindow.Save[] backlog = IntStream.range(0, writers)
                .mapToObj(_ -> window.beginStream((64 << 20) / writers))
                .toArray(SaveWindow.Save[]::new);
        pass(200);
        List.of(backlog).forEach(save -> window.end(save, 0));
        start(writers, false);
        pass(10_000);
        assertThat(pass(60_000)).isGreaterThan(0.9);
        assertThat(longestSaveMs).isLessThan(3_000);
    }

    @Test
    void pushesWaitFirst() {
        start(30, true);
        pass(10_000);
        Queue<SaveWindow.Save> writes = new ArrayDeque<>();
        List<Long> shares = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            writes.add(window.beginStream(10_000));
            pass(100);
            if (writes.size() == 10) {
                shares.add(window.end(writes.remove(), 10_000));
            }
        }
        assertThat(pass(1_000)).as("the push beside saves of a second").isBetween(0.1, 0.5);
        assertThat(shares).containsOnly(ShareNotes.LARGEST_SHARE_BYTES);
    }

    @Test
    void turnsThatNobodyUsesLapseAndAnAskIsAlwaysAnswered() {
        List<Long> shares = new ArrayList<>();
        window.ask("gone", new ShareNotes.Ask(8 << 20, 0), _ -> {});
        window.ask("next", new ShareNotes.Ask(BLOCK_BYTES, 0), shares::add);
        pass(SaveWindow.ASK_WAIT_MS + 2 * SaveWindow.TICK_MS);
        assertThat(shares).containsExactly(0L);
        window.ask("next", new ShareNotes.Ask(BLOCK_BYTES, 0), shares::add);
        assertThat(shares.getLast()).isPositive();
    }
}
