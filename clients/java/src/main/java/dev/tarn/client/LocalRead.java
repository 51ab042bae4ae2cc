package dev.tarn.client;

import dev.tarn.client.read.Answers;
import dev.tarn.client.read.Batch;
import dev.tarn.client.read.Delivery;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The client's side of a batch-get that goes whole to replicas in this process. For an embedded reader. */
public final class LocalRead {
    private final Dataset dataset;
    private final @Nullable View view;
    private final ReadOptions options;
    private final Batch batch;

    /** Throws if a key is past a limit, or the session doesn't fit this state of the dataset. */
    public LocalRead(Dataset dataset, List<byte[]> keys, @Nullable View view, ReadOptions options) {
        this.dataset = dataset;
        this.view = view;
        this.options = options;
        batch = new Batch(dataset, keys, options.session());
    }

    /** The version to read where that one is served, or {@link KeptVersion#NONE} if only the servers can answer. */
    public long version(long served) {
        KeptVersion kept = options.kept();
        if (kept != null) {
            return KeptVersion.neededForPositions(dataset, batch.versionFloor) > served
                    ? KeptVersion.NONE
                    : kept.in(dataset);
        }
        Session session = options.session();
        long exact = session == null ? 0 : session.exactVersion();
        return batch.versionFloor > served || (exact != 0 && exact != served) ? KeptVersion.NONE : served;
    }

    /** Asks for at least these positions, by partition, whatever the session has seen. */
    public void require(IntToLongFunction positions) {
        for (int key = 0; key < batch.keys.length; key++) {
            batch.minPositions[key] = Math.max(batch.minPositions[key], positions.applyAsLong(batch.partitions[key]));
        }
    }

    public GetRequest request(long version, int waitMs, int timeoutMs) {
        return new GetRequest(
                dataset.getId(),
                version,
                batch.keys,
                batch.minPositions,
                waitMs,
                view,
                true,
                timeoutMs,
                0,
                false,
                GetRequest.NONE_HELD,
                // The disk is the application's own, so its reads wait for it.
                Priority.CLOSED - 1,
                false);
    }

    /**
     * The caller's result, which the session has then seen. Null if a key was refused, or a value names a schema that
     * the dataset lacks.
     *
     * @param labelLagMs for how long a newer version may have had the label that was asked for, or 0
     * @param codings of the version's base, by partition
     */
    public @Nullable ValueViews result(
            GetReply reply, long version, long lagMs, long labelLagMs, IntFunction<Coding> codings) {
        if (options.session() != null && !Delivery.knowsHowToSpellKeys(dataset)) {
            // The session may have written them under a schema that spells them otherwise.
            return null;
        }
        Answers received = new Answers(version, batch.keys.length);
        for (int key = 0; key < batch.keys.length; key++) {
            Outcome outcome = reply.outcomes()[key];
            if (outcome != Outcome.FOUND && outcome != Outcome.ABSENT) {
                return null;
            }
            received.set(key, reply, key);
        }
        received.keep(reply);
        Answers answers = received.ofRows(dataset, view);
        int compressed = View.ofEachRow(view) == null ? answers.firstCompressed() : -1;
        Coding coding = compressed < 0 ? Coding.PLAIN : codings.apply(batch.partitionOfAnswer(compressed));
        if (!answers.canBeDecodedBy(coding)) {
            return null;
        }
        int named = Delivery.schemaNamed(dataset, view, answers, coding);
        if (named > dataset.getSchemasCount()) {
            return null;
        }
        long streamLagMs = Math.min(lagMs, lagMs - reply.lagMs() + reply.streamLagMs());
        // An embedded reader chose its version from this very state.
        answers.label = Delivery.labelOf(dataset, version);
        ValueViews values = new ValueViews(
                answers,
                batch.order,
                coding,
                Math.max(lagMs, labelLagMs),
                lagMs < GetReply.UNKNOWN_LAG_MS ? streamLagMs : lagMs,
                Delivery.showing(dataset, named));
        Delivery.observe(options, dataset, batch, answers);
        return values;
    }
}
