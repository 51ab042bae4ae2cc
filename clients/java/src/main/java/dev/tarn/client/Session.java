package dev.tarn.client;

import dev.tarn.client.Horizons.Horizon;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a reader has seen of one dataset, so that no key goes backward for it: the highest version, and per partition
 * the stream position that shows the latest write. It belongs to the dataset that it is first used with. Any thread
 * may use it, and {@link #token} carries it to another process or region.
 */
public final class Session {
    /** A token names up to so many partitions' positions whatever their age, in about 1,000 characters. */
    static final int POSITIONS_ALWAYS_NAMED = 128;

    /** The session has seen writes that it no longer names, all saved before this record of the control log. Or 0. */
    final long controlFloor;

    private final boolean awaitsHandover;
    private long datasetId;
    private long versionFloor;
    /** By partition. It may stop short of the dataset's last partition; the rest are 0. */
    private long[] positions;

    private @Nullable Horizon horizon;

    public Session() {
        this(new SessionToken(0, 0, new long[0]), true);
    }

    private Session(SessionToken token, boolean awaitsHandover) {
        this.awaitsHandover = awaitsHandover;
        datasetId = token.datasetId();
        versionFloor = token.versionFloor();
        positions = token.positions();
        controlFloor = token.controlFloor();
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
        if (horizon == null
                || horizon.datasetId() != datasetId
                || Arrays.stream(positions).filter(position -> position > 0).count() <= POSITIONS_ALWAYS_NAMED) {
            return new SessionToken(datasetId, versionFloor, controlFloor, positions).encode();
        }
        long[] old = horizon.positions();
        long[] recent = new long[positions.length];
        Arrays.setAll(recent, partition -> positions[partition] > old[partition] ? positions[partition] : 0);
        return new SessionToken(datasetId, versionFloor, Math.max(controlFloor, horizon.controlOffset()), recent)
                .encode();
    }

    /** Lets the next token leave out the positions that are behind the horizon. */
    synchronized void offer(@Nullable Horizon latest) {
        horizon = latest;
    }

    /** One past the offset of the latest write that the session has made or seen in the partition, or 0 if it names none. */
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

    synchronized boolean fits(Dataset dataset) {
        return (datasetId == 0 || datasetId == dataset.getId())
                && positions.length <= dataset.getSpec().getPartitions();
    }

    private void check(Dataset dataset) {
        if (!fits(dataset)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The session is not from dataset " + dataset.getSpec().getName()
                            + ", but from another, or from a deleted one of that name. Start a new session.");
        }
    }
}
