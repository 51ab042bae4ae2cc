package dev.tarn.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Appends writes to a dataset's stream log, each once. Usually that happens on the caller's thread. A batch that first
 * needs a newer state, a new schema or the stream opened waits in line, and so do those after it, to keep their order.
 */
final class Writer {
    /** The schemas are those that the encoder needs the dataset to have. */
    private record Request(
            String name,
            List<Schema> schemas,
            Function<Dataset, List<Write>> encoder,
            @Nullable Session session) {
        EncodedWrites encode(Dataset dataset) {
            EncodedWrites writes = new EncodedWrites(dataset, encoder.apply(dataset));
            if (session != null) {
                session.bind(dataset);
            }
            return writes;
        }
    }

    private final Loop loop;
    private final Log log;
    private final ControlView control;
    private final Commands commands;
    private final Handover handover;
    private final Lifetime lifetime;
    /** By dataset: completes when the last batch in line has been sent or refused. */
    private final Map<String, CompletableFuture<?>> lines = new ConcurrentHashMap<>();

    Writer(Loop loop, Log log, ControlView control, Commands commands, Handover handover, Lifetime lifetime) {
        this.handover = handover;
        this.loop = loop;
        this.log = log;
        this.control = control;
        this.commands = commands;
        this.lifetime = lifetime;
    }

    CompletableFuture<WriteResult> write(
            String name, List<Schema> schemas, Function<Dataset, List<Write>> encoder, @Nullable Session session) {
        Request request = new Request(name, schemas, encoder, session);
        Dataset dataset = control.state().getDatasetsMap().get(name);
        boolean direct = dataset != null && dataset.getStreamed() && !lines.containsKey(name);
        EncodedWrites writes = direct ? tryEncode(request, dataset) : null;
        return writes != null ? send(writes, session) : enqueue(request);
    }

    private CompletableFuture<WriteResult> enqueue(Request request) {
        long deadlineMs = loop.nowMs() + Commands.TIMEOUT_MS;
        CompletableFuture<Void> passed = new CompletableFuture<>();
        CompletableFuture<?> ahead = lines.put(request.name(), passed);
        // On the loop, so that a long line doesn't unwind in one deep stack.
        CompletableFuture<EncodedWrites> prepared = lifetime.bound((ahead == null ? completedFuture(null) : ahead)
                .thenComposeAsync(unused -> prepare(request, deadlineMs), loop));
        return prepared.handle((writes, failure) -> {
                    try {
                        return failure == null ? send(writes, request.session()) : completedFuture(refusal(failure));
                    } finally {
                        lines.remove(request.name(), passed);
                        passed.complete(null);
                    }
                })
                .thenCompose(result -> result);
    }

    private CompletableFuture<EncodedWrites> prepare(Request request, long deadlineMs) {
        Dataset known = control.state().getDatasetsMap().get(request.name());
        EncodedWrites writes = tryEncode(request, known);
        CompletableFuture<EncodedWrites> encoded = writes != null
                ? completedFuture(writes)
                : control.sync(deadlineMs - loop.nowMs())
                        .thenCompose(
                                state -> register(States.requireDataset(state, request.name(), 0), request, deadlineMs))
                        .thenApply(request::encode);
        return encoded.thenCompose(batch -> openStream(batch, deadlineMs));
    }

    private static @Nullable EncodedWrites tryEncode(Request request, @Nullable Dataset dataset) {
        try {
            return dataset == null ? null : request.encode(dataset);
        } catch (RuntimeException mayFitANewerState) {
            return null;
        }
    }

    private CompletableFuture<Dataset> register(Dataset dataset, Request request, long deadlineMs) {
        CompletableFuture<Dataset> registered = completedFuture(dataset);
        for (Schema schema : request.schemas()) {
            registered = registered.thenCompose(current -> {
                Schemas known = DatasetCodec.of(current).schemas();
                return known.find(schema).isPresent()
                        ? completedFuture(current)
                        : commands.submit(
                                current,
                                Command.newBuilder().setAddSchema(known.evolve(schema)),
                                deadlineMs - loop.nowMs());
            });
        }
        return registered;
    }

    private CompletableFuture<EncodedWrites> openStream(EncodedWrites writes, long deadlineMs) {
        if (writes.dataset.getStreamed() || writes.records.length == 0) {
            return completedFuture(writes);
        }
        Command.Builder open = Command.newBuilder().setOpenStream(Nothing.getDefaultInstance());
        return commands.submit(writes.dataset, open, deadlineMs - loop.nowMs()).thenApply(dataset -> writes);
    }

    /** Whatever became of a command that the batch needed, the batch itself was not sent. */
    private static WriteResult refusal(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        return WriteResult.refused(
                cause.code() == ErrorCode.OUTCOME_UNKNOWN
                        ? new TarnException(ErrorCode.UNAVAILABLE, "Nothing was written. " + cause.getMessage(), cause)
                        : cause);
    }

    private CompletableFuture<Long> append(Topic topic, EncodedWrites writes, int index) {
        StreamRecord record = writes.writes.get(index).record();
        if (!record.hasWindow()) {
            return log.append(topic, writes.partitions[index], writes.records[index]);
        }
        return log.appendTimed(topic, writes.partitions[index], writes.records[index])
                .thenApply(saved -> {
                    if (!AppendWindows.admit(record, saved.appendTimeMs())) {
                        throw new TarnException(
                                ErrorCode.UNAVAILABLE,
                                "The write doesn't count: the log took it at "
                                        + Instant.ofEpochMilli(saved.appendTimeMs())
                                        + ", outside its window. It was held up, or this machine's clock is off");
                    }
                    return saved.offset();
                });
    }

    private CompletableFuture<Void> join(Session session, Dataset dataset, int partition, long position) {
        CompletableFuture<Void> handedOver =
                session.awaitsHandover() ? handover.await(dataset, partition, position) : completedFuture(null);
        return handedOver.thenRun(() -> session.observe(partition, position));
    }

    private CompletableFuture<WriteResult> send(EncodedWrites writes, @Nullable Session session) {
        Topic topic = Topic.stream(writes.dataset.getId());
        List<CompletableFuture<@Nullable TarnException>> failures = new ArrayList<>(writes.records.length);
        for (int i = 0; i < writes.records.length; i++) {
            int partition = writes.partitions[i];
            CompletableFuture<Long> saved = append(topic, writes, i);
            CompletableFuture<?> done = session == null
                    ? saved
                    : saved.thenCompose(offset -> join(session, writes.dataset, partition, offset + 1));
            failures.add(done.handle((unused, failure) -> failure == null ? null : TarnException.from(failure)));
        }
        return CompletableFuture.allOf(failures.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> WriteResult.of(
                        failures.stream().map(CompletableFuture::join).toList()));
    }
}
