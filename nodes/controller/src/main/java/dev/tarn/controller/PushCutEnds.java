package dev.tarn.controller;

import dev.tarn.log.ClockReading;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Where a stream ends as a push begins. No offset is ever past the saved end. One is <em>proven</em> once every write
 * that was saved before the push began is known to lie below it. For the loop's thread.
 */
final class PushCutEnds {
    /** A partition that takes longer is asked instead, if its end is needed at all. */
    private static final long MARK_TIMEOUT_MS = 2_000;

    private static final int PARTITIONS_NAMED = 10;

    private final Controller.Environment world;
    private final Dataset dataset;
    private final List<Long> offsets;
    private final BitSet proven = new BitSet();
    private final List<ClockReading> clocks = new ArrayList<>();

    /** @param reported by whichever brokers answered, and negative where none did */
    PushCutEnds(Controller.Environment world, Dataset dataset, List<Long> reported) {
        this.world = world;
        this.dataset = dataset;
        offsets = new ArrayList<>(reported);
        for (int partition = 0; partition < offsets.size(); partition++) {
            if (offsets.get(partition) < 0) {
                offsets.set(partition, highestCut(partition));
            }
        }
    }

    private long highestCut(int partition) {
        return dataset.getPushesList().stream()
                .filter(push -> States.running(push) || (push.getPatch() && push.getCutCount() > 0))
                .mapToLong(push -> push.getCut(partition))
                .reduce(States.newestVersion(dataset).getCut(partition), Math::max);
    }

    List<Long> offsets() {
        return List.copyOf(offsets);
    }

    boolean isProven(int partition) {
        return proven.get(partition);
    }

    /** Those of the brokers that saved a mark. */
    List<ClockReading> clocks() {
        return List.copyOf(clocks);
    }

    /** Proves the ends of the partitions that save a heartbeat soon. It never fails. */
    CompletableFuture<Void> mark() {
        Loop loop = world.loop();
        long sentMs = loop.nowMs();
        CompletableFuture<Void> done = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(MARK_TIMEOUT_MS, () -> done.complete(null));
        List<CompletableFuture<Log.Saved>> marks = StreamMarks.append(world.log(), dataset, offsets.size());
        StreamMarks.all(IntStream.range(0, offsets.size())
                        .mapToObj(partition -> marks.get(partition)
                                .thenAcceptAsync(
                                        mark -> {
                                            if (!done.isDone()) {
                                                setProven(partition, mark.offset());
                                                clocks.add(ClockReading.of(mark.appendTimeMs(), sentMs, loop.nowMs()));
                                            }
                                        },
                                        loop))
                        .toList())
                .whenCompleteAsync(
                        (_, _) -> {
                            timer.cancel();
                            done.complete(null);
                        },
                        loop);
        return done;
    }

    List<Integer> unproven(IntPredicate needed) {
        return IntStream.range(0, offsets.size())
                .filter(partition -> !isProven(partition) && needed.test(partition))
                .boxed()
                .toList();
    }

    /** Asks their current leaders. The push's own topic is the new one by which those are known. */
    CompletableFuture<Void> prove(List<Integer> partitions, BeginPush push) {
        if (partitions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        LogAdmin admin = world.admin();
        Topic batch = Topic.batch(dataset.getId(), push.getPushId());
        return admin.create(batch, Partitions.placed(dataset), push.getRegion())
                .thenCompose(_ -> admin.currentEnds(Topic.stream(dataset.getId()), partitions, batch)
                        .exceptionally(failure -> {
                            throw unknown(partitions, TarnException.from(failure));
                        }))
                .thenAcceptAsync(
                        ends -> IntStream.range(0, ends.size()).forEach(i -> setProven(partitions.get(i), ends.get(i))),
                        world.loop());
    }

    /** It has outlasted a failover, so another controller would do no better. */
    private static TarnException unknown(List<Integer> partitions, TarnException cause) {
        return cause.code() != ErrorCode.UNAVAILABLE
                ? cause
                : new TarnException(
                        ErrorCode.CONFLICT,
                        "The push has no cut: the stream saves nothing in partitions "
                                + partitions.stream().limit(PARTITIONS_NAMED).toList()
                                + ", and no copy at hand can prove where they end. Bring their log nodes back, or push"
                                + " as of a cut or a time from before they stalled",
                        cause);
    }

    private void setProven(int partition, long end) {
        offsets.set(partition, end);
        proven.set(partition);
    }
}
