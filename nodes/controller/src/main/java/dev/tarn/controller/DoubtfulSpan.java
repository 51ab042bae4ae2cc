package dev.tarn.controller;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.runtime.Loop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the records around a push's as-of time, and cuts before the first that may be later. It refuses the push if that
 * could hide one of them or count one twice, unless the user has confirmed exactly those additions. For one cut, on the loop.
 */
final class DoubtfulSpan {
    private static final int PARTITIONS_AT_ONCE = 32;
    private static final long PATIENCE_MS = 15_000;

    private final Loop loop;
    private final Log log;
    private final Dataset dataset;
    private final Version current;
    private final long timeMs;
    private final CompletableFuture<Void> verdict = new CompletableFuture<>();
    private final long earlyMs;
    /** The push has what was saved by then, whatever its event times, so those settle nothing. */
    private final boolean exported;

    private final List<String> confirmed;
    private final List<Long> cut = new ArrayList<>();
    private int nextPartition;
    private long closeAdditions;

    /**
     * @param earlyMs how far the log's stamps may be behind
     */
    DoubtfulSpan(Controller.Environment world, Dataset dataset, long timeMs, long earlyMs, BeginPush begin) {
        exported = begin.hasExported();
        confirmed = begin.getCloseAdditionsList();
        this.earlyMs = earlyMs;
        loop = world.loop();
        log = world.log();
        this.dataset = dataset;
        this.timeMs = timeMs;
        current = Patches.floor(dataset, States.newestVersion(dataset), begin.getPatch());
    }

    /** The span is [from, to) in each partition. The fold raises a cut to the current version's, so it reaches that far too. */
    CompletableFuture<List<Long>> cut(List<Long> from, List<Long> to) {
        if (timeMs < current.getAsOfMs()) {
            // The fold refuses it.
            return CompletableFuture.completedFuture(from);
        }
        cut.addAll(to);
        CompletableFuture<?>[] readers = new CompletableFuture<?>[PARTITIONS_AT_ONCE];
        Arrays.setAll(
                readers,
                _ -> checkRest(from, to).exceptionally(failure -> {
                    verdict.completeExceptionally(failure);
                    return null;
                }));
        CompletableFuture.allOf(readers).thenRun(() -> verdict.complete(null));
        return verdict.thenRun(this::requireConfirmed).thenApply(_ -> List.copyOf(cut));
    }

    /** The state covers this time and this many additions, so it is of no use on another night. */
    private void requireConfirmed() {
        String state = Check.tag(dataset.getId(), timeMs, closeAdditions);
        if (closeAdditions > 0 && !confirmed.contains(state)) {
            throw refusal("and "
                    + (closeAdditions == 1 ? "1 addition or append was" : closeAdditions + " additions or appends were")
                    + " saved within a second of that" + (exported ? "" : ", without an event time")
                    + ". No clock can tell whether the data has such a write, so it could count twice or not at all."
                    + " Nothing was pushed. To accept that for those writes alone, and go by when the log saved them, add "
                    + Check.CLOSE_ADDITIONS.flagOrSparkOption(state)
                    + (exported ? "" : ". Writes with event times never stop a push"));
        }
    }

    private CompletableFuture<Void> checkRest(List<Long> from, List<Long> to) {
        while (nextPartition < from.size() && !verdict.isDone()) {
            int partition = nextPartition++;
            long end = Math.max(to.get(partition), current.getCut(partition));
            if (from.get(partition) < end) {
                Log.Cursor cursor =
                        log.open(Topic.stream(dataset.getId()), partition, from.get(partition), LogRecord.NO_EPOCH);
                return read(cursor, partition, end)
                        .whenComplete((_, _) -> cursor.close())
                        .thenComposeAsync(_ -> checkRest(from, to), loop);
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> read(Log.Cursor cursor, int partition, long end) {
        CompletableFuture<List<LogRecord>> next = cursor.next().exceptionally(failure -> {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Reading the records around the cut failed", failure);
        });
        Loop.Timer timer = loop.schedule(
                PATIENCE_MS,
                () -> next.completeExceptionally(
                        new TarnException(ErrorCode.UNAVAILABLE, "The log did not give the records around the cut")));
        return next.thenComposeAsync(
                records -> {
                    timer.cancel();
                    records.stream()
                            .filter(record -> record.offset() < end)
                            .forEach(record -> judge(record, partition));
                    return records.getLast().offset() + 1 >= end || verdict.isDone()
                            ? CompletableFuture.completedFuture(null)
                            : read(cursor, partition, end);
                },
                loop);
    }

    private void judge(LogRecord logged, int partition) {
        if (logged.appendTimeMs() >= timeMs - earlyMs) {
            cutBefore(logged, partition);
        }
        StreamRecord record;
        try {
            record = StreamRecord.parseFrom(logged.value());
        } catch (InvalidProtocolBufferException skippedByAllReplicas) {
            return;
        }
        if (record.hasEventMs() && record.getEventMs() >= timeMs) {
            cutBefore(logged, partition);
        }
        if (logged.offset() < current.getCut(partition)) {
            if (!record.hasHeartbeat() && !record.hasErased() && logged.appendTimeMs() > timeMs) {
                throw refusal(
                        "which is before the cut of version " + current.getNumber()
                                + ". Run the job again on newer data, since a later --as-of would hide the writes that this input lacks. Only a rollback brings older data back");
            }
        } else if ((record.hasAdd() || record.hasAppend()) && (exported || !record.hasEventMs())) {
            closeAdditions++;
        }
    }

    private void cutBefore(LogRecord logged, int partition) {
        cut.set(partition, Math.min(cut.get(partition), logged.offset()));
    }

    private TarnException refusal(String reason) {
        return new TarnException(
                ErrorCode.CONFLICT, "The push is as of " + Instant.ofEpochMilli(timeMs) + ", " + reason);
    }
}
