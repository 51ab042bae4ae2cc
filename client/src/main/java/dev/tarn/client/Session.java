package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;

/**
 * What a reader has seen of one dataset, so that no key goes backward for it: the highest version, and per partition
 * the stream position that shows the latest write. It belongs to the dataset that it is first used with. Any thread
 * may use it, and {@link #token} carries it to another process or region.
 */
public final class Session {
    private long datasetId;
    private long versionFloor;
    /** By partition. It may stop short of the dataset's last partition; the rest are 0. */
    private long[] positions;

    public Session() {
        this(new SessionToken(0, 0, new long[0]));
    }

    private Session(SessionToken token) {
        datasetId = token.datasetId();
        versionFloor = token.versionFloor();
        positions = token.positions();
    }

    /** Continues a session. Throws INVALID if the token is malformed. */
    public static Session fromToken(String token) {
        return new Session(SessionToken.parse(token));
    }

    /** A URL-safe string for {@link #fromToken}. */
    public synchronized String token() {
        return new SessionToken(datasetId, versionFloor, positions).encode();
    }

    /** Ties a new session to the dataset, and refuses one that belongs to another. */
    synchronized void bind(Dataset dataset) {
        int partitions = dataset.getSpec().getPartitions();
        if ((datasetId != 0 && datasetId != dataset.getId()) || positions.length > partitions) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The session is not from dataset " + dataset.getSpec().getName()
                            + ", but from another, or from a deleted one of that name. Start a new session.");
        }
        datasetId = dataset.getId();
        if (positions.length < partitions) {
            positions = Arrays.copyOf(positions, partitions);
        }
    }

    /** Fills in the position that each of the partitions must have reached, and returns the version floor. */
    synchronized long floors(int[] partitions, long[] minPositions) {
        for (int i = 0; i < partitions.length; i++) {
            minPositions[i] = positions[partitions[i]];
        }
        return versionFloor;
    }

    synchronized void observe(long version, int[] partitions, long[] seenPositions) {
        versionFloor = Math.max(versionFloor, version);
        for (int i = 0; i < partitions.length; i++) {
            observe(partitions[i], seenPositions[i]);
        }
    }

    synchronized void observe(int partition, long position) {
        positions[partition] = Math.max(positions[partition], position);
    }
}
