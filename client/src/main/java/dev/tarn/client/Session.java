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
    private final boolean awaitsHandover;
    private long datasetId;
    private long versionFloor;
    /** By partition. It may stop short of the dataset's last partition; the rest are 0. */
    private long[] positions;

    public Session() {
        this(new SessionToken(0, 0, new long[0]), true);
    }

    private Session(SessionToken token, boolean awaitsHandover) {
        this.awaitsHandover = awaitsHandover;
        datasetId = token.datasetId();
        versionFloor = token.versionFloor();
        positions = token.positions();
    }

    /**
     * For a caller who didn't ask for a session, and may never read. Its writes end once they are saved, without waiting
     * for a replica to have them, and its reads do that waiting.
     */
    public static Session implicit() {
        return new Session(new SessionToken(0, 0, new long[0]), false);
    }

    /** Continues a session. Throws INVALID if the token is malformed. */
    public static Session fromToken(String token) {
        return new Session(SessionToken.parse(token), true);
    }

    /** A URL-safe string for {@link #fromToken}. */
    public synchronized String token() {
        return new SessionToken(datasetId, versionFloor, positions).encode();
    }

    /** One past the offset of the latest write that the session has made or seen in the partition, or 0. */
    public synchronized long position(int partition) {
        return partition < positions.length ? positions[partition] : 0;
    }

    boolean awaitsHandover() {
        return awaitsHandover;
    }

    /** Fills in the position that each of the partitions must have reached, and returns the version floor. */
    synchronized long floors(Dataset dataset, int[] partitions, long[] minPositions) {
        check(dataset);
        for (int i = 0; i < partitions.length; i++) {
            minPositions[i] = partitions[i] < positions.length ? positions[partitions[i]] : 0;
        }
        return versionFloor;
    }

    synchronized void observe(Dataset dataset, long version, int[] partitions, long[] seenPositions) {
        bind(dataset);
        versionFloor = Math.max(versionFloor, version);
        for (int i = 0; i < partitions.length; i++) {
            positions[partitions[i]] = Math.max(positions[partitions[i]], seenPositions[i]);
        }
    }

    /** For a session that is bound. */
    synchronized void observe(int partition, long position) {
        positions[partition] = Math.max(positions[partition], position);
    }

    /** Ties a new session to the dataset. */
    synchronized void bind(Dataset dataset) {
        check(dataset);
        datasetId = dataset.getId();
        if (positions.length < dataset.getSpec().getPartitions()) {
            positions = Arrays.copyOf(positions, dataset.getSpec().getPartitions());
        }
    }

    private void check(Dataset dataset) {
        if ((datasetId != 0 && datasetId != dataset.getId())
                || positions.length > dataset.getSpec().getPartitions()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The session is not from dataset " + dataset.getSpec().getName()
                            + ", but from another, or from a deleted one of that name. Start a new session.");
        }
    }
}
