package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteSequence;
import dev.tarn.input.Place;
import dev.tarn.input.Receiver;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import dev.tarn.records.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends rows in order, a few batches ahead of the log's answers, and keeps count of what is saved. */
final class WriteWindow {
    private record Batch(Place first, Place last, int rows, CompletableFuture<WriteResult> result) {}

    private final WriteSequence target;
    private final SchemaPlan schemas;
    private final Consumer<List<Place>> check;
    private final Queue<Batch> inFlight = new ArrayDeque<>();
    private final List<Write> writes = new ArrayList<>();
    private final List<Place> places = new ArrayList<>();
    private long batchBytes;
    private long savedRows;
    private @Nullable TarnException failure;
    /** The rows from the first batch that failed to the last that may have been saved. */
    private @Nullable Place firstInDoubt;

    private @Nullable Place lastInDoubt;

    /** @param check throws if the rows that were read at these places must not be sent */
    WriteWindow(WriteSequence target, SchemaPlan schemas, Consumer<List<Place>> check) {
        this.check = check;
        this.target = target;
        this.schemas = schemas;
    }

    Receiver<Row> receiver(Function<Row, List<Change>> rows) {
        return new Receiver<>() {
            @Override
            public void accept(Row row, Place place) {
                add(rows.apply(row), place);
            }

            @Override
            public void pause() {
                send();
                throwIfFailed();
            }
        };
    }

    /** Waits for the rest, and returns the number of rows. */
    long finish() {
        send();
        settle(true);
        throwIfFailed();
        return savedRows;
    }

    /** Saves the good rows before the one at fault, and adds to the failure what was saved and what wasn't. */
    TarnException account(TarnException cause) {
        send();
        settle(true);
        String saved =
                savedRows == 1 ? "The first row was saved" : "The first %,d rows were saved".formatted(savedRows);
        if (lastInDoubt != null) {
            return new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    cause.getMessage() + ". " + saved + "; those from " + firstInDoubt + " to " + lastInDoubt
                            + " may or may not be; no later one was.",
                    cause);
        }
        return savedRows == 0
                ? nothingSaved(cause)
                : new TarnException(cause.code(), cause.getMessage() + ". " + saved + ", and no later one.", cause);
    }

    static TarnException nothingSaved(TarnException cause) {
        return new TarnException(cause.code(), cause.getMessage() + ". Nothing was saved.", cause);
    }

    private void add(List<Change> changes, Place place) {
        for (Change change : changes) {
            writes.add(change.toWrite());
            batchBytes += change.bytes();
        }
        places.add(place);
        if (target.isFull(writes.size(), batchBytes)) {
            send();
        }
    }

    private void send() {
        await(target.room());
        settle(false);
        if (!places.isEmpty() && failure == null && passesCheck()) {
            CompletableFuture<WriteResult> result = writes.isEmpty()
                    ? completedFuture(new WriteResult(WriteResult.Outcome.SAVED, List.of(), null))
                    : target.writeAsync(schemas.guard(List.copyOf(writes)));
            inFlight.add(new Batch(places.getFirst(), places.getLast(), places.size(), result));
        }
        writes.clear();
        places.clear();
        batchBytes = 0;
    }

    private boolean passesCheck() {
        try {
            check.accept(places);
            return true;
        } catch (TarnException e) {
            settle(true);
            failure = failure == null ? e : failure;
            return false;
        }
    }

    private void settle(boolean all) {
        while (!inFlight.isEmpty() && (all || inFlight.element().result.isDone())) {
            Batch batch = inFlight.remove();
            WriteResult result = await(batch.result);
            if (failure == null && result.saved()) {
                savedRows += batch.rows;
                continue;
            }
            if (failure == null) {
                failure = result.failure();
                firstInDoubt = batch.first;
            }
            if (result.outcome() != WriteResult.Outcome.REFUSED) {
                lastInDoubt = batch.last;
            }
        }
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }
}
