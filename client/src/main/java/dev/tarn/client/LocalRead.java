package dev.tarn.client;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The client's side of a batch-get that goes whole to replicas in this process. For an embedded reader. */
public final class LocalRead {
    private final Dataset dataset;
    private final @Nullable View view;
    private final @Nullable Session session;
    private final Repeats repeats;
    private final byte[][] keys;
    private final int[] partitions;
    private final long[] minPositions;
    private final long versionFloor;

    /**
     * Throws if a key is past a limit, or the session is another dataset's.
     *
     * @param salt secret, so that no list of keys can be made to collide
     */
    public LocalRead(Dataset dataset, List<byte[]> keys, @Nullable View view, @Nullable Session session, int salt) {
        this.dataset = dataset;
        this.view = view;
        this.session = session;
        repeats = new Repeats(Hashing.komihash5_0(salt));
        this.keys = repeats.distinct(keys).toArray(new byte[0][]);
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        partitions = new int[this.keys.length];
        for (int key = 0; key < partitions.length; key++) {
            partitions[key] = placement.partition(this.keys[key]);
        }
        minPositions = new long[partitions.length];
        versionFloor = session == null ? 0 : session.floors(dataset, partitions, minPositions);
    }

    /** The oldest version that the session allows. */
    public long versionFloor() {
        return versionFloor;
    }

    /** Asks for at least these positions, by partition, whatever the session has seen. */
    public void require(IntToLongFunction positions) {
        for (int key = 0; key < partitions.length; key++) {
            minPositions[key] = Math.max(minPositions[key], positions.applyAsLong(partitions[key]));
        }
    }

    public GetRequest request(long version, int waitMs, int timeoutMs) {
        return new GetRequest(
                dataset.getId(),
                version,
                keys,
                minPositions,
                waitMs,
                view,
                true,
                timeoutMs,
                0,
                false,
                GetRequest.NONE_HELD);
    }

    /**
     * The caller's result, which the session has then seen. Null if a key was refused, or a value names a schema that
     * the dataset lacks.
     *
     * @param codings of the version's base, by partition
     */
    public @Nullable ReadResult<byte[]> result(GetReply reply, long version, long lagMs, IntFunction<Coding> codings) {
        for (Outcome outcome : reply.outcomes()) {
            if (outcome != Outcome.FOUND && outcome != Outcome.ABSENT) {
                return null;
            }
        }
        Answers answers = new Answers(version, partitions, reply.values(), reply.positions(), 0);
        int compressed = view == null ? answers.firstCompressed() : -1;
        Coding coding = compressed < 0 ? Coding.PLAIN : codings.apply(partitions[compressed]);
        boolean namesSchemas = dataset.getSpec().getKeyColumnsCount() > 0 && !(view instanceof View.Score);
        if (namesSchemas && Reader.highestSchemaId(answers, new Codings.Known(coding, 0)) > dataset.getSchemasCount()) {
            return null;
        }
        List<byte @Nullable []> values = repeats.expand(answers.decoded(coding));
        if (session != null) {
            session.observe(dataset, version, partitions, reply.positions(), null);
        }
        return new ReadResult<>(values, version, lagMs, dataset);
    }
}
