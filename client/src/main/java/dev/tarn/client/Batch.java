package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.View;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request's keys, hashed, with what its session demands of each. */
final class Batch {
    final int[] partitions;
    /** Negative for a held push, which is then the only one to read. */
    final long versionFloor;

    final @Nullable HeldValues held;

    private final long datasetId;
    private final int schemas;
    private final long deadlineMs;
    private final byte[][] keys;
    private final long[] minPositions;
    private final @Nullable View view;

    /** @param cache whose values servers may confirm */
    Batch(ReadRequest request, Dataset dataset, @Nullable ReadCache cache) {
        List<byte[]> encoded = request.keys().apply(dataset);
        datasetId = dataset.getId();
        view = request.view();
        schemas = view == null ? 0 : dataset.getSchemasCount();
        deadlineMs = request.deadlineMs();
        keys = encoded.toArray(new byte[encoded.size()][]);
        partitions = new int[keys.length];
        minPositions = new long[keys.length];
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        long[] hashes = new long[keys.length];
        for (int i = 0; i < keys.length; i++) {
            hashes[i] = KeyHash.of(keys[i]);
            partitions[i] = placement.partition(keys[i], 0, keys[i].length, hashes[i]);
        }
        boolean whole = view == null && request.heldPush() == 0;
        held = cache != null && whole ? new HeldValues(cache, datasetId, keys, hashes) : null;
        Session session = request.session();
        versionFloor = session == null
                ? floorOf(dataset, request.heldPush())
                : session.floors(dataset, partitions, minPositions);
    }

    private static long floorOf(Dataset dataset, long heldPush) {
        if (heldPush == 0) {
            return 0;
        }
        if (States.push(dataset, heldPush)
                .filter(push -> push.getHeld() && States.running(push))
                .isEmpty()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    dataset.getSpec().getName() + " has no held push "
                            + HexFormat.of().toHexDigits(heldPush));
        }
        return States.previewNumber(heldPush);
    }

    /** The version to read, if the other is the newest that is known. */
    long versionFor(long newest) {
        return versionFloor < 0 ? versionFloor : Math.max(newest, versionFloor);
    }

    /** The key, if this asks for one whole value. */
    byte @Nullable [] loneKey() {
        return keys.length == 1 && view == null && versionFloor >= 0 ? keys[0] : null;
    }

    /** Whether any answer to this would suit the other's session too. Both ask for the same lone key. */
    boolean demandsAllThat(Batch other) {
        return versionFloor >= other.versionFloor && minPositions[0] >= other.minPositions[0];
    }

    GetRequest requestFor(Part part, long version) {
        byte[][] partKeys = new byte[part.size][];
        long[] partPositions = new long[part.size];
        for (int i = 0; i < part.size; i++) {
            partKeys[i] = keys[part.keys[i]];
            partPositions[i] = minPositions[part.keys[i]];
        }
        return new GetRequest(
                datasetId,
                version,
                partKeys,
                partPositions,
                part.waitMs,
                view,
                true,
                (int) (deadlineMs - part.sentMs),
                schemas,
                part.replica.remote(),
                held == null ? GetRequest.NONE_HELD : held.of(part, version));
    }
}
