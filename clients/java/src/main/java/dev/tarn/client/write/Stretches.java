package dev.tarn.client.write;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/**
 * Reads short stretches of a stream. A second cursor on a partition would cost a thread and connections of its own, so
 * the stretches that are asked for during one pass share the next. Thread-safe.
 */
public final class Stretches {
    private record Place(Topic topic, int partition) {}

    private record Stretch(long from, long to, ObjLongConsumer<StreamRecord> reader, CompletableFuture<Void> done) {}

    private final Loop loop;
    private final Log log;
    /** For each partition with a pass under way, what waits for the next. Only the loop touches it. */
    private final Map<Place, List<Stretch>> waiting = new HashMap<>();

    public Stretches(Loop loop, Log log) {
        this.loop = loop;
        this.log = log;
    }

    /** The stretch must not be empty, and ends before {@code to}. The reader must not block. */
    public CompletableFuture<Void> read(
            Topic topic, int partition, long from, long to, ObjLongConsumer<StreamRecord> reader) {
        Place place = new Place(topic, partition);
        Stretch stretch = new Stretch(from, to, reader, new CompletableFuture<>());
        Loop.Timer timeout = loop.schedule(
                Log.STREAM_PATIENCE_MS,
                () -> stretch.done.completeExceptionally(
                        new TarnException(ErrorCode.UNAVAILABLE, "The log doesn't answer")));
        loop.execute(() -> {
            boolean idle = !waiting.containsKey(place);
            waiting.computeIfAbsent(place, unused -> new ArrayList<>()).add(stretch);
            if (idle) {
                beginPass(place);
            }
        });
        return stretch.done.whenComplete((done, failure) -> timeout.cancel());
    }

    private void beginPass(Place place) {
        List<Stretch> pass = waiting.getOrDefault(place, List.of()).stream()
                .filter(stretch -> !stretch.done.isDone())
                .toList();
        waiting.remove(place);
        if (pass.isEmpty()) {
            return;
        }
        long from = pass.stream().mapToLong(Stretch::from).min().orElseThrow();
        Log.Cursor cursor;
        try {
            cursor = log.open(place.topic, place.partition, from, LogRecord.NO_EPOCH);
        } catch (TarnException closed) {
            pass.forEach(stretch -> stretch.done.completeExceptionally(closed));
            return;
        }
        waiting.put(place, new ArrayList<>());
        var unused = CompletableFuture.allOf(pass.stream().map(Stretch::done).toArray(CompletableFuture<?>[]::new))
                .whenCompleteAsync(
                        (done, failure) -> {
                            cursor.close();
                            beginPass(place);
                        },
                        loop);
        readOn(cursor, pass);
    }

    private void readOn(Log.Cursor cursor, List<Stretch> pass) {
        List<Stretch> open =
                pass.stream().filter(stretch -> !stretch.done.isDone()).toList();
        if (open.isEmpty()) {
            return;
        }
        var unused = cursor.next()
                .thenAccept(records -> records.forEach(logged -> give(logged, open)))
                .whenCompleteAsync(
                        (given, failure) -> {
                            if (failure != null) {
                                open.forEach(stretch -> stretch.done.completeExceptionally(failure));
                            }
                            readOn(cursor, open);
                        },
                        loop);
    }

    private static void give(LogRecord logged, List<Stretch> stretches) {
        StreamRecord write = parse(logged);
        for (Stretch stretch : stretches) {
            if (logged.offset() >= stretch.from && logged.offset() < stretch.to) {
                stretch.reader.accept(write, logged.offset());
            }
            if (logged.offset() + 1 >= stretch.to) {
                stretch.done.complete(null);
            }
        }
    }

    /** What servers skip becomes an empty record. */
    private static StreamRecord parse(LogRecord logged) {
        try {
            StreamRecord write = StreamRecord.parseFrom(logged.value());
            return AppendWindows.admit(write, logged.appendTimeMs()) ? write : StreamRecord.getDefaultInstance();
        } catch (InvalidProtocolBufferException malformed) {
            return StreamRecord.getDefaultInstance();
        }
    }
}
