package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Optional;

/**
 * The one place that refuses commands for the cluster's control format, so that other code needn't ask for it. See
 * journal/format-gate.md.
 *
 * <ul>
 *   <li>Below format 5 a cluster has just been started on older data. It takes no command until it has gone on, which takes seconds.
 *   <li>In format 5 it takes all commands but those that need format 6.
 *   <li>In format 6 it takes all commands but the loads of release 0.5.0.
 * </ul>
 */
public final class FormatGate {
    /** The format of the last release. Nothing holds a cluster back from it. */
    public static final int OPEN_FORMAT = 5;

    private FormatGate() {}

    /** Whether the cluster takes any commands. */
    public static boolean isOpen(ClusterState state) {
        return States.inFormat(state, OPEN_FORMAT);
    }

    public static void requireOpen(ClusterState state) {
        if (!isOpen(state)) {
            throw notOpen(state);
        }
    }

    public static TarnException notOpen(ClusterState state) {
        return new TarnException(ErrorCode.UNAVAILABLE, refusal("Any command", OPEN_FORMAT, state));
    }

    /** For a controller. Throws unless the cluster's format allows the command. */
    public static void admit(ClusterState state, Command command) {
        requireOpen(state);
        requireUnderstood(state, command);
        if (refusesOldLoads(state)) {
            OldPrograms.refuseLoad(command);
        }
    }

    /** Whether log nodes may store puts against earlier ones. The last release would skip those, or trim what they need. */
    public static boolean allowsSpans(ClusterState state) {
        return States.inFormat(state, ControlFold.FORMAT);
    }

    public static boolean refusesOldLoads(ClusterState state) {
        return States.inFormat(state, ControlFold.FORMAT);
    }

    /** For a sender too, since a controller of the last release would ignore what it doesn't know in a command, and carry out the rest. */
    public static void requireUnderstood(ClusterState state, Command command) {
        if (!States.inFormat(state, ControlFold.FORMAT)) {
            needOfNewestFormat(command).ifPresent(deed -> {
                throw new TarnException(ErrorCode.CONFLICT, refusal(deed, ControlFold.FORMAT, state));
            });
        }
    }

    private static String refusal(String deed, int needed, ClusterState state) {
        return deed + " needs control format " + needed + ", and the cluster is still in format " + States.format(state)
                + ". Nothing was changed. To see what the upgrade waits for, run `tarn status`";
    }

    /**
     * Names what the command does, if a controller or server of the last release would mishandle the state that it makes. The format
     * can be held back for days, so streamed writes, erasures, rollbacks and plain pushes must never be listed.
     */
    private static Optional<String> needOfNewestFormat(Command command) {
        return switch (command.getActionCase()) {
            case PUT_FEED ->
                Optional.of("A feed's run number")
                        .filter(unused -> command.getPutFeed().getAfter().hasRun());
            case BEGIN_RESTORE -> Optional.of("A restore");
            case SCATTER -> Optional.of("Scattering a dataset");
            default -> Optional.empty();
        };
    }
}
