package dev.tarn.push.feed;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteSequence;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends marked writes in order until all are saved. A second copy of one does no harm, so an unknown outcome needs no care.
 * Its client must have no other sequence, which could carry some writes ahead of the rest. For one thread at a time.
 */
public final class Resender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Resender.class);
    private static final Set<ErrorCode> PASSING =
            Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);
    private static final long RETRY_MS = 1_000;

    private record Sent(List<Write> writes, CompletableFuture<WriteResult> result) {
        /** Saved writes stay out, or they could use up a quota before the rest had its turn. */
        List<Write> unsaved() {
            List<WriteResult.Outcome> outcomes = await(result).outcomes();
            return IntStream.range(0, writes.size())
                    .filter(i -> outcomes.isEmpty() || outcomes.get(i) != WriteResult.Outcome.SAVED)
                    .mapToObj(writes::get)
                    .toList();
        }
    }

    private final Supplier<WriteSequence> sequences;
    private final Queue<Sent> inFlight = new ArrayDeque<>();
    private WriteSequence sequence;

    public Resender(TarnClient client, String dataset) {
        sequences = client.raw(dataset)::sequence;
        sequence = sequences.get();
    }

    /** Whether waiting may cure it. */
    public static boolean isPassing(TarnException failure) {
        return PASSING.contains(failure.code()) && !Thread.currentThread().isInterrupted();
    }

    /** Tries again for as long as the cluster is away or busy. */
    public static <T> T patiently(Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (TarnException e) {
                pause(e);
            }
        }
    }

    /** Returns once all are saved. After it has thrown, this is of no more use. */
    public void save(SchemaPlan schemas, Iterator<Change> changes) {
        while (changes.hasNext()) {
            List<Write> batch = new ArrayList<>();
            for (long bytes = 0; changes.hasNext() && !sequence.isFull(batch.size(), bytes); ) {
                Change change = changes.next();
                batch.add(change.toWrite());
                bytes += change.bytes();
            }
            settle(schemas, false);
            send(schemas, batch);
        }
        settle(schemas, true);
    }

    private void send(SchemaPlan schemas, List<Write> batch) {
        await(sequence.room());
        inFlight.add(new Sent(batch, sequence.writeAsync(schemas.guard(batch))));
    }

    private void settle(SchemaPlan schemas, boolean all) {
        while (!inFlight.isEmpty() && (all || inFlight.element().result.isDone())) {
            TarnException failure = await(inFlight.element().result).failure();
            if (failure == null) {
                inFlight.remove();
                continue;
            }
            List<List<Write>> unsaved = inFlight.stream()
                    .map(Sent::unsaved)
                    .filter(batch -> !batch.isEmpty())
                    .toList();
            pause(failure);
            inFlight.clear();
            sequence.close();
            sequence = sequences.get();
            unsaved.forEach(batch -> send(schemas, batch));
        }
    }

    private static void pause(TarnException failure) {
        if (!isPassing(failure)) {
            throw failure;
        }
        LOG.warn("The feed waits, and will try again: {}", failure.getMessage());
        try {
            Thread.sleep(RETRY_MS);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            // Spark takes a failure with this cause for the end that it asked for.
            throw new UncheckedIOException(new InterruptedIOException("The feed was stopped"));
        }
    }

    @Override
    public void close() {
        sequence.close();
    }
}
