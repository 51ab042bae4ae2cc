package dev.tarn.client;

import dev.tarn.client.session.Positions;
import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Horizon;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.HorizonRules;
import org.jspecify.annotations.Nullable;

/**
 * What a reader has seen of one dataset, so that no key goes backward for it: the highest version, and per partition
 * the stream position that shows the latest write. It belongs to the dataset that it is first used with. Any thread
 * may use it, and {@link #token} carries it to another process or region.
 */
public sealed class Session permits ForwardingSession {
    /** The session has seen writes that it no longer names, all below the {@link Horizon} with this offset. Or 0. */
    private final long horizonFloor;

    private final boolean awaitsHandover;
    private long tokensVersion;
    private long datasetId;
    private long versionFloor;
    private final Positions positions;

    private Horizon horizon = Horizon.getDefaultInstance();
    private long horizonsDatasetId;
    private @Nullable Session shared;

    public Session() {
        this(new SessionToken(0, 0, 0, new Positions()), true);
    }

    private Session(SessionToken token, boolean awaitsHandover) {
        this.awaitsHandover = awaitsHandover;
        datasetId = token.datasetId();
        versionFloor = token.versionFloor();
        tokensVersion = versionFloor;
        positions = token.positions();
        horizonFloor = token.horizonFloor();
    }

    /**
     * For a caller who may never read. Its writes end once they are saved, without waiting for a replica to have them.
     * Its reads do that waiting, and fail if the whole log has stopped in between.
     */
    public static Session implicit() {
        return new Session(new SessionToken(0, 0, 0, new Positions()), false);
    }

    /** Continues a session. Throws INVALID if the token is malformed. */
    public static Session fromToken(String token) {
        return new Session(SessionToken.parse(token), true);
    }

    /** A URL-safe string for {@link #fromToken}. */
    public synchronized String token() {
        Session common = sharedFor(datasetId);
        if (common == null) {
            return ownToken();
        }
        Session both = new Session(new SessionToken(0, 0, horizonFloor, new Positions()), true);
        addTo(both);
        common.addTo(both);
        return both.ownToken();
    }

    /** From now on it also keeps to what the other has seen, and adds to that. A token goes only one such step. */
    @Internal
    public synchronized void shareWith(@Nullable Session other) {
        shared = other;
    }

    /** Around a dataset's deletion, the two may be of different ones. */
    private @Nullable Session sharedFor(long id) {
        return shared == null || id == 0 || shared.datasetId() == id ? shared : null;
    }

    private synchronized void addTo(Session sum) {
        sum.datasetId = datasetId == 0 ? sum.datasetId : datasetId;
        sum.versionFloor = Math.max(sum.versionFloor, versionFloor);
        for (int partition : positions.partitions()) {
            sum.positions.raise(partition, positions.get(partition));
        }
        sum.horizon = horizon;
        sum.horizonsDatasetId = horizonsDatasetId;
    }

    private String ownToken() {
        if (horizon.getOffset() == 0
                || horizonsDatasetId != datasetId
                || positions.size() <= HorizonRules.POSITIONS_ALWAYS_NAMED) {
            return new SessionToken(datasetId, versionFloor, horizonFloor, positions).encode();
        }
        Positions recent = new Positions();
        for (int partition : positions.partitions()) {
            if (positions.get(partition) > HorizonRules.position(horizon, partition)) {
                recent.raise(partition, positions.get(partition));
            }
        }
        return new SessionToken(datasetId, versionFloor, Math.max(horizonFloor, horizon.getOffset()), recent).encode();
    }

    /** Lets the next token leave out the positions that are behind the dataset's horizon. */
    @Internal
    public synchronized void offer(Dataset dataset, Horizon usable) {
        horizon = usable;
        horizonsDatasetId = dataset.getId();
        if (shared != null) {
            shared.offer(dataset, usable);
        }
    }

    /** The id of the dataset that it has read or written, or 0. */
    public synchronized long datasetId() {
        return datasetId;
    }

    /** One past the offset of the latest write that the session has made or seen in the partition, or 0 if it names none. */
    public synchronized long position(int partition) {
        return positions.get(partition);
    }

    @Internal
    public boolean awaitsHandover() {
        return awaitsHandover;
    }

    /** Whether the dataset's state is recent enough to say what the token has left out. */
    @Internal
    public boolean isCoveredBy(Dataset dataset) {
        return horizonFloor <= dataset.getHorizon().getOffset() && (shared == null || shared.isCoveredBy(dataset));
    }

    /**
     * Fills in the position that each of the partitions must have reached, and returns the version floor. Throws
     * SESSION_AHEAD if this state of the dataset doesn't tell them.
     */
    @Internal
    public synchronized long floors(Dataset dataset, int[] partitions, long[] minPositions) {
        check(dataset);
        Horizon leftOut = leftOut(dataset);
        for (int i = 0; i < partitions.length; i++) {
            int partition = Partitions.inStream(dataset, partitions[i]);
            minPositions[i] = Math.max(position(partition), HorizonRules.position(leftOut, partition));
        }
        Session common = sharedFor(dataset.getId());
        if (common == null) {
            return versionFloor;
        }
        long[] commonPositions = new long[partitions.length];
        long commonVersion = common.floors(dataset, partitions, commonPositions);
        for (int i = 0; i < partitions.length; i++) {
            minPositions[i] = Math.max(minPositions[i], commonPositions[i]);
        }
        return Math.max(versionFloor, commonVersion);
    }

    private Horizon leftOut(Dataset dataset) {
        if (horizonFloor == 0) {
            return Horizon.getDefaultInstance();
        }
        String name = dataset.getSpec().getName();
        if (!isCoveredBy(dataset)) {
            throw new TarnException(
                    ErrorCode.SESSION_AHEAD,
                    "The session's token comes from a newer control state of " + name + " than any in reach");
        }
        if (horizonFloor < dataset.getHorizon().getResetOffset()) {
            throw new TarnException(
                    ErrorCode.SESSION_AHEAD,
                    "The session's token was shortened before the log lost data of " + name + ". Start a new session");
        }
        return dataset.getHorizon();
    }

    @Internal
    public synchronized void observe(Dataset dataset, long version, int[] partitions, long[] seenPositions) {
        bind(dataset);
        versionFloor = Math.max(versionFloor, version);
        for (int i = 0; i < partitions.length; i++) {
            positions.raise(Partitions.inStream(dataset, partitions[i]), seenPositions[i]);
        }
        Session common = sharedFor(datasetId);
        if (common != null) {
            // A token may lead to a canary, which the others must not be led to.
            boolean byToken = version <= tokensVersion
                    && version > States.currentVersion(dataset).getNumber();
            common.observe(dataset, byToken ? 0 : version, partitions, seenPositions);
        }
    }

    /** Records a read of a version that the caller named, which leaves the version floor alone. */
    @Internal
    public synchronized void observeKept(Dataset dataset, long version, int[] partitions, long[] seenPositions) {
        observe(dataset, 0, partitions, seenPositions);
    }

    /** For a session that is bound, and a write that must not be looked for below that version. */
    @Internal
    public synchronized void observe(long version, int partition, long position) {
        versionFloor = Math.max(versionFloor, version);
        positions.raise(partition, position);
        Session common = sharedFor(datasetId);
        if (common != null) {
            common.observe(version, partition, position);
        }
    }

    /** The newest version that a token has led it to, be that the token of another member of its group. */
    synchronized long tokensVersion() {
        return tokensVersion;
    }

    synchronized void followToken(long version) {
        tokensVersion = Math.max(tokensVersion, version);
    }

    /** The only version that its reads may take, or 0 for the newest. */
    @Internal
    public long exactVersion() {
        return 0;
    }

    /** Ties a new session to the dataset. */
    @Internal
    public synchronized void bind(Dataset dataset) {
        check(dataset);
        bindIfNew(dataset.getId());
    }

    private synchronized void bindIfNew(long id) {
        datasetId = datasetId == 0 ? id : datasetId;
        if (shared != null) {
            shared.bindIfNew(id);
        }
    }

    @Internal
    public synchronized boolean fits(Dataset dataset) {
        return (datasetId == 0 || datasetId == dataset.getId())
                && positions.end() <= dataset.getSpec().getPartitions();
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
