package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request's keys, checked and hashed, with what its session demands of each. */
final class Batch {
    final int[] partitions;
    final long versionFloor;

    private final long datasetId;
    private final byte[][] keys;
    private final long[] minPositions;
    private final @Nullable View view;

    Batch(ReadRequest request, Dataset dataset) {
        List<byte[]> encoded = request.keys().apply(dataset);
        Limits.check("The number of keys in a request", encoded.size(), Limits.KEYS_PER_REQUEST);
        datasetId = dataset.getId();
        view = request.view();
        keys = encoded.toArray(new byte[encoded.size()][]);
        partitions = new int[keys.length];
        minPositions = new long[keys.length];
        int partitionCount = dataset.getSpec().getPartitions();
        for (int i = 0; i < keys.length; i++) {
            Limits.checkKey(keys[i]);
            partitions[i] = KeyHash.partition(KeyHash.of(keys[i]), partitionCount);
        }
        Session session = request.session();
        versionFloor = session == null ? 0 : session.floors(dataset, partitions, minPositions);
    }

    /** The key, if this asks for one whole value. */
    byte @Nullable [] loneKey() {
        return keys.length == 1 && view == null ? keys[0] : null;
    }

    /** Whether any answer to this would suit the other's session too. Both ask for the same lone key. */
    boolean demandsAllThat(Batch other) {
        return versionFloor >= other.versionFloor && minPositions[0] >= other.minPositions[0];
    }

    GetRequest requestFor(Part part, long version) {
        if (part.size == keys.length) {
            return new GetRequest(datasetId, version, keys, minPositions, part.waitMs, view, true);
        }
        byte[][] partKeys = new byte[part.size][];
        long[] partPositions = new long[part.size];
        for (int i = 0; i < part.size; i++) {
            partKeys[i] = keys[part.keys[i]];
            partPositions[i] = minPositions[part.keys[i]];
        }
        return new GetRequest(datasetId, version, partKeys, partPositions, part.waitMs, view, true);
    }
}
