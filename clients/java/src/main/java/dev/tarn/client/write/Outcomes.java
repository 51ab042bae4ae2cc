package dev.tarn.client.write;

import dev.tarn.client.WriteResult;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Gathers what became of a batch's writes. It keeps nothing for those that were saved. Thread-safe. */
final class Outcomes {
    private static final WriteResult ONE_SAVED =
            new WriteResult(WriteResult.Outcome.SAVED, List.of(WriteResult.Outcome.SAVED), null);

    final CompletableFuture<WriteResult> result = new CompletableFuture<>();

    private final int writes;
    private final @Nullable ObjIntConsumer<WriteResult> each;
    private int ended;
    private @Nullable TarnException @Nullable [] failures;

    /** {@code each} is told of every write as if it were a batch of its own. */
    Outcomes(int writes, @Nullable ObjIntConsumer<WriteResult> each) {
        this.each = each;
        this.writes = writes;
        if (writes == 0) {
            result.complete(summary());
        }
    }

    void end(int index, @Nullable Throwable failure) {
        if (each != null) {
            each.accept(failure == null ? ONE_SAVED : WriteResult.of(List.of(TarnException.from(failure))), index);
        }
        if (count(index, failure)) {
            result.complete(summary());
        }
    }

    private synchronized boolean count(int index, @Nullable Throwable failure) {
        if (failure != null) {
            if (failures == null) {
                failures = new @Nullable TarnException[writes];
            }
            failures[index] = TarnException.from(failure);
        }
        return ++ended == writes;
    }

    private synchronized WriteResult summary() {
        return failures == null
                ? new WriteResult(
                        WriteResult.Outcome.SAVED, Collections.nCopies(writes, WriteResult.Outcome.SAVED), null)
                : WriteResult.of(Arrays.asList(failures));
    }
}
