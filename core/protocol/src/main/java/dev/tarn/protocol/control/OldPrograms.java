package dev.tarn.protocol.control;

import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ControlFold;

/**
 * Refuses clients and nodes from before release 0.6.0. A program is known by the control format that its hellos and calls name. See
 * journal/old-programs.md.
 */
public final class OldPrograms {
    /** Past every real state, so that a client never leaves the one that has it. */
    private static final long LAST_OFFSET = Long.MAX_VALUE / 2;

    private OldPrograms() {}

    /** Whether the holder of that position is from before 0.6.0. */
    public static boolean isOne(LogPosition holder) {
        return isOne(holder.getKnownFormat());
    }

    public static boolean isOne(int knownFormat) {
        return knownFormat < FormatGate.LAST_RELEASES_FORMAT;
    }

    /** It is a CONFLICT, since an old client whose polls get that refuses its own writes, with this message. */
    public static TarnException refusal() {
        return new TarnException(
                ErrorCode.CONFLICT,
                "This program is of release 0.5.0 or earlier, and the cluster no longer serves it. Upgrade it");
    }

    /** For a program that finds the cluster older than itself. */
    public static TarnException oldNode(String node) {
        return new TarnException(
                ErrorCode.INVALID,
                node + " is of release 0.5.0 or earlier, which this release can't work with. Upgrade the cluster to"
                        + " 0.6.0 first, or stop all of its nodes and start them on this release");
    }

    /**
     * A client of 0.1.0 writes on by the state that it has, whatever its polls get. So it is first given one without
     * datasets. That isn't fresh, so a server of that release deletes nothing for it.
     */
    public static Reply answer(SyncState sync) {
        if (sync.hasPosition() || sync.getNextOffset() == 0 || sync.getNextOffset() >= LAST_OFFSET) {
            throw refusal();
        }
        return Reply.newBuilder()
                .setStateUpdate(StateUpdate.newBuilder()
                        .setSnapshot(ControlFold.EMPTY.toBuilder()
                                .setNextOffset(LAST_OFFSET)
                                .setPartial(true)
                                .build()
                                .toByteString()))
                .build();
    }
}
