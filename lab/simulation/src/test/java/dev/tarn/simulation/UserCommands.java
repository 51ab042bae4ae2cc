package dev.tarn.simulation;

import com.google.common.collect.Multiset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.traffic.FreshCut;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The steps that the simulated users share. */
final class UserCommands {
    private static final Set<ErrorCode> REFUSALS = Set.of(ErrorCode.CONFLICT, ErrorCode.INVALID, ErrorCode.NOT_FOUND);

    private final World world;
    private final Multiset<String> done;
    int rowsPushed;

    UserCommands(World world, Multiset<String> done) {
        this.world = world;
        this.done = done;
    }

    Map<Integer, Map<String, Object>> someRows(boolean patch, UserWrites writes) {
        Map<Integer, Map<String, Object>> rows = new TreeMap<>();
        // No read asks for the last key. It keeps two pushes from having the same rows, which would make them repeats.
        for (int key = 0; key <= Oracle.KEYS; key++) {
            if (key == Oracle.KEYS || world.oneIn(patch ? 4 : 2)) {
                rowsPushed++;
                rows.put(key, Map.of("required", -(long) rowsPushed, "order", writes.someOrder()));
            } else if (patch && world.oneIn(4)) {
                rows.put(key, Map.of("order", writes.someOrder()));
            }
        }
        return rows;
    }

    CompletableFuture<TaskResult> write(PushJob push, Oracle.Push data, Oracle oracle) {
        return write(push, DatasetCodec.of(push.dataset()), data, oracle);
    }

    CompletableFuture<TaskResult> write(PushJob push, DatasetCodec codec, Oracle.Push data, Oracle oracle) {
        world.scheduler.note(() -> "user: writes " + data);
        TaskWriter writer = push.newTask(1 << 20);
        data.rows().forEach((number, row) -> {
            byte[] key = world.keys.bytes(number);
            if (row.size() > 1) {
                writer.put(key, codec.values().fromJava(row));
            } else if (oracle.ordered()) {
                writer.delete(key, (long) row.get("order"));
            } else {
                writer.delete(key);
            }
        });
        return writer.finish();
    }

    /** A cut after all writes so far, for a push that begins at once. */
    Optional<AsOf> freshCut(SimClient client, String dataset) {
        return attempt("fresh cut", FreshCut.take(client.tarn(), dataset), true);
    }

    /** Any command may fail under faults, but a valid one must not be refused. */
    <T> Optional<T> attempt(String what, CompletableFuture<T> command, boolean valid) {
        world.scheduler.await(RandomUser.PATIENCE_MS, "The user's " + what, command.handle((_, _) -> true));
        if (!command.isCompletedExceptionally()) {
            world.scheduler.note(() -> "user: " + what + " succeeded");
            done.add(what);
            return Optional.of(command.resultNow());
        }
        TarnException failure = world.scheduler.expected(command.exceptionNow());
        world.scheduler.note(() -> "user: " + what + " failed with " + failure.code() + ": " + failure.getMessage());
        world.scheduler.check(
                !valid || !isRefusal(command), () -> "A valid " + what + " was refused: " + failure.getMessage());
        return Optional.empty();
    }

    void count(String what) {
        done.add(what);
    }

    static boolean isRefusal(CompletableFuture<?> failed) {
        return REFUSALS.contains(TarnException.from(failed.exceptionNow()).code());
    }
}
