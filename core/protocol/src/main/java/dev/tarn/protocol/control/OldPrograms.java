package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.Rejections;

/**
 * Refuses clients and nodes from before release 0.4.0, and those calls of 0.4.0 that would go wrong. A program is known by the
 * control format that its hellos and calls name. See journal/old-programs.md.
 */
public final class OldPrograms {
    private static final int OLDEST_FORMAT = 4;

    /** Past every real state, so that a client never leaves the one that has it. */
    private static final long LAST_OFFSET = Long.MAX_VALUE / 2;

    private OldPrograms() {}

    /**
     * Refuses a command that a program of release 0.4.0 has sent.
     *
     * @param deed what it must not do, as in "restore a backup"
     */
    public static void refuseLastRelease(Command command, String deed) {
        if (command.hasSeen() && command.getSeen().getKnownFormat() < 5) {
            throw Rejections.invalid("A program of release 0.4.0 can no longer " + deed + ". Upgrade it");
        }
    }

    /** Such a state comes from the disk or the answer of a program of release 0.4.0, and this release must not go on from it. */
    public static boolean wasAltered(ClusterState state) {
        return state.getDatasetsMap().values().stream().anyMatch(Dataset::getPastLastRelease);
    }

    /** Whether the holder of that position is from before 0.4.0. */
    public static boolean isOne(LogPosition holder) {
        return isOne(holder.getKnownFormat());
    }

    public static boolean isOne(int knownFormat) {
        return knownFormat < OLDEST_FORMAT;
    }

    /** It is a CONFLICT, since an old client whose polls get that refuses its own writes, with this message. */
    public static TarnException refusal() {
        return new TarnException(
                ErrorCode.CONFLICT,
                "This program is from before release 0.4.0, and the cluster no longer serves it. Upgrade it");
    }

    /** For a program that finds the cluster older than itself. */
    public static TarnException oldNode(String node) {
        return new TarnException(
                ErrorCode.INVALID,
                node + " is from before release 0.4.0, which this release can't work with. Upgrade the cluster to"
                        + " 0.4.0 first, or stop all of its nodes and start them on this release");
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
