package dev.tarn.broker.kafka;

import dev.tarn.log.ShareNotes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps a leader's unsaved bytes to what it saves in a second or so, so that load alone puts no follower out of sync. It
 * refuses nothing. It tells each writer its {@linkplain ShareNotes share}, and the rest waits at the writer, unsent.
 *
 * <ol>
 *   <li>Pushes' room shrinks as the streams' saves get slower, and is down to its floor before any stream is limited.
 *   <li>While that room is full, pushers ask for turns, and the one that has waited longest goes first.
 *   <li>While the streams' room is full, their share falls, so the writers that send the most wait.
 * </ol>
 *
 * <p>See journal/log-overload.md. Thread-safe, and does no I/O.
 */
final class SaveWindow {
    static final long TICK_MS = 100;

    /** An ask is answered by then, so that its pusher can tell a busy leader from a dead one. */
    static final long ASK_WAIT_MS = 2_000;

    static final long LEAST_STREAM_ROOM_BYTES = 8 << 20;
    static final long LEAST_PUSH_ROOM_BYTES = 2 << 20;

    /** Followers drop out at 5 s. With much less than this, batches get so small that a busy node saves fewer bytes. */
    private static final double STREAM_BACKLOG_MS = 1_500;

    private static final double PUSH_BACKLOG_MS = 1_200;

    /** Streams' saves that take up to this long cost a push nothing. */
    private static final double QUICK_SAVE_MS = 250;

    /** Streams' saves that take this long leave pushes only their least room. */
    private static final double SLOW_SAVE_MS = 750;

    /** Rates and delays are means over about this long. */
    private static final double MEMORY_MS = 1_000;

    /** Writers take a save or two to obey a share, so one that moved faster would swing. */
    private static final double SETTLING_MS = 1_500;

    private static final double MOST_GROWTH = 4;

    /** A smaller turn would spend more on its requests than on its bytes. */
    private static final long LEAST_TURN_BYTES = 512 << 10;

    private static final long TURN_LASTS_MS = 2_000;
    private static final long PUSHER_COUNTS_MS = 3_000;

    /** A request that has been appended, and not yet answered. */
    static final class Save {
        private final boolean isPush;
        private final long bytes;
        private final long sinceMs;

        private Save(boolean isPush, long bytes, long sinceMs) {
            this.isPush = isPush;
            this.bytes = bytes;
            this.sinceMs = sinceMs;
        }
    }

    private record Asker(String pusher, long bytes, long sinceMs, long askedMs, LongConsumer answer) {}

    private record Turn(long bytes, long sinceMs) {}

    private final LongSupplier clockMs;
    private final long mostPromisedBytes;
    private long tickedMs;

    private final Set<Save> streamSaves = new HashSet<>();
    private long unsavedStreamBytes;
    private double streamShareBytes = (double) ShareNotes.LARGEST_SHARE_BYTES;

    private final Map<String, Long> pushersSeenMs = new HashMap<>();
    private final Queue<Asker> askers = new PriorityQueue<>(Comparator.comparingLong(Asker::sinceMs));
    private final Map<String, Turn> turns = new HashMap<>();
    private long unsavedPushBytes;
    private long promisedBytes;

    // Sums that fade.
    private double savedStreamBytes;
    private double savedPushBytes;
    private double streamAnswers;
    private double streamWaitsMs;

    /** @param mostPromisedBytes of turns whose blocks are on their way, which must leave memory for streams' requests */
    SaveWindow(long mostPromisedBytes, LongSupplier clockMs) {
        this.mostPromisedBytes = mostPromisedBytes;
        this.clockMs = clockMs;
        tickedMs = clockMs.getAsLong();
    }

    synchronized Save beginStream(long bytes) {
        Save save = new Save(false, bytes, clockMs.getAsLong());
        streamSaves.add(save);
        unsavedStreamBytes += bytes;
        return save;
    }

    synchronized Save beginPush(String pusher, long bytes) {
        long nowMs = clockMs.getAsLong();
        seen(pusher, nowMs);
        unsavedPushBytes += bytes;
        return new Save(true, bytes, nowMs);
    }

    /** Call it once for each save. Returns its writer's share. */
    long end(Save save, long savedBytes) {
        List<Runnable> answers = new ArrayList<>(0);
        long share;
        synchronized (this) {
            if (save.isPush) {
                unsavedPushBytes -= save.bytes;
                savedPushBytes += (double) savedBytes;
                giveTurns(answers);
                share = askers.isEmpty() && hasPushRoom() ? 2 * evenPushShare() : 0;
            } else {
                streamSaves.remove(save);
                unsavedStreamBytes -= save.bytes;
                savedStreamBytes += (double) savedBytes;
                streamAnswers++;
                streamWaitsMs += (double) (clockMs.getAsLong() - save.sinceMs);
                share = (long) streamShareBytes;
            }
        }
        answers.forEach(Runnable::run);
        return Math.min(share, ShareNotes.LARGEST_SHARE_BYTES);
    }

    /** @param answer gets the pusher's share, or 0 if it must ask again. Any thread may call it */
    void ask(String pusher, ShareNotes.Ask ask, LongConsumer answer) {
        List<Runnable> answers = new ArrayList<>();
        synchronized (this) {
            long nowMs = clockMs.getAsLong();
            seen(pusher, nowMs);
            long bytes = Math.clamp(ask.bytes(), 0, ShareNotes.LARGEST_SHARE_BYTES);
            askers.add(new Asker(pusher, bytes, nowMs - ask.waitedMs(), nowMs, answer));
            giveTurns(answers);
        }
        answers.forEach(Runnable::run);
    }

    /** Call it every {@link #TICK_MS}. */
    void tick() {
        List<Runnable> answers = new ArrayList<>(0);
        synchronized (this) {
            long nowMs = clockMs.getAsLong();
            // A process that was paused has learned nothing meanwhile.
            long stepMs = Math.min(nowMs - tickedMs, 5 * TICK_MS);
            tickedMs = nowMs;
            double kept = Math.exp(-stepMs / MEMORY_MS);
            savedStreamBytes *= kept;
            savedPushBytes *= kept;
            streamAnswers *= kept;
            streamWaitsMs *= kept;
            steerStreams(stepMs);

            pushersSeenMs.values().removeIf(seenMs -> nowMs - seenMs > PUSHER_COUNTS_MS);
            turns.values().removeIf(turn -> nowMs - turn.sinceMs > TURN_LASTS_MS);
            promisedBytes = turns.values().stream().mapToLong(Turn::bytes).sum();
            giveTurns(answers);
            askers.removeIf(asker -> nowMs - asker.askedMs >= ASK_WAIT_MS && answers.add(() -> asker.answer.accept(0)));
        }
        answers.forEach(Runnable::run);
    }

    private void steerStreams(long stepMs) {
        double room = Math.max(LEAST_STREAM_ROOM_BYTES, savedStreamBytes * STREAM_BACKLOG_MS / MEMORY_MS);
        double ratio = Math.min(MOST_GROWTH, room / Math.max(1, unsavedStreamBytes));
        double share = streamShareBytes * Math.pow(ratio, stepMs / SETTLING_MS);
        if (ratio < 1) {
            // A share holds a request that is under way, and the next.
            share = Math.max(Math.min(share, 2 * largestFitting(room)), room / streamSaves.size());
        }
        streamShareBytes = Math.min(share, (double) ShareNotes.LARGEST_SHARE_BYTES);
    }

    /** The size to which the largest requests must be cut for all to fit. */
    private double largestFitting(double room) {
        long[] sizes =
                streamSaves.stream().mapToLong(save -> save.bytes).sorted().toArray();
        double left = room;
        int whole = 0;
        while (whole < sizes.length - 1 && sizes[whole] * (sizes.length - whole) <= left) {
            left -= (double) sizes[whole++];
        }
        return left / (sizes.length - whole);
    }

    private void seen(String pusher, long nowMs) {
        pushersSeenMs.put(pusher, nowMs);
        Turn used = turns.remove(pusher);
        promisedBytes -= used == null ? 0 : used.bytes;
    }

    private void giveTurns(List<Runnable> answers) {
        while (!askers.isEmpty() && hasPushRoom()) {
            Asker next = askers.remove();
            long share = Math.clamp(evenPushShare(), LEAST_TURN_BYTES, ShareNotes.LARGEST_SHARE_BYTES / 2);
            Turn turn = new Turn(Math.max(share, next.bytes), clockMs.getAsLong());
            turns.put(next.pusher, turn);
            promisedBytes += turn.bytes;
            answers.add(() -> next.answer.accept(share));
        }
    }

    private boolean hasPushRoom() {
        return unsavedPushBytes + promisedBytes < pushRoomBytes() && promisedBytes < mostPromisedBytes;
    }

    private long evenPushShare() {
        return Math.ceilDiv(pushRoomBytes(), Math.max(1, pushersSeenMs.size()));
    }

    private long pushRoomBytes() {
        double streamSaveMs = streamWaitsMs / (streamAnswers + 1);
        double spare = Math.clamp((SLOW_SAVE_MS - streamSaveMs) / (SLOW_SAVE_MS - QUICK_SAVE_MS), 0, 1);
        return Math.max(LEAST_PUSH_ROOM_BYTES, (long) (savedPushBytes * spare * PUSH_BACKLOG_MS / MEMORY_MS));
    }
}
