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
 *   <li>From format 5 on it takes all commands but those that need a later format.
 * </ul>
 */
public final class FormatGate {
    /** Nothing holds a cluster back from this format. Old certificates or data can keep it there, through any number of releases. */
    public static final int OPEN_FORMAT = 5;

    /** The format of release 0.6.0, whose programs and nodes work beside this release's. */
    public static final int LAST_RELEASES_FORMAT = 6;

    /** Brought spans, numbered runs, restores that controllers own, and scattering. */
    private static final int FORMAT_6 = 6;

    /** What a command does that nodes of a format before this one would mishandle. */
    private record Need(String deed, int format) {}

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
    }

    /** Whether log nodes may store puts against earlier ones. */
    public static boolean allowsSpans(ClusterState state) {
        return States.inFormat(state, FORMAT_6);
    }

    /** For a sender too, since a controller of the last release would ignore what it doesn't know in a command, and carry out the rest. */
    public static void requireUnderstood(ClusterState state, Command command) {
        need(command).filter(need -> !States.inFormat(state, need.format)).ifPresent(need -> {
            throw new TarnException(ErrorCode.CONFLICT, refusal(need.deed, need.format, state));
        });
    }

    private static String refusal(String deed, int needed, ClusterState state) {
        return deed + " needs control format " + needed + ", and the cluster is still in format " + States.format(state)
                + ". Nothing was changed. To see what the upgrade waits for, run `tarn status`";
    }

    /** A format can be held back for days, so streamed writes, erasures, rollbacks and plain pushes must never be listed. */
    private static Optional<Need> need(Command command) {
        return switch (command.getActionCase()) {
            case PUT_FEED ->
                Optional.of(new Need("A feed's run number", FORMAT_6))
                        .filter(unused -> command.getPutFeed().getAfter().hasRun());
            case BEGIN_RESTORE ->
                Optional.of(
                        command.getBeginRestore().getCutsFirst()
                                ? new Need("A restore of a backup from before release 0.6.0", ControlFold.FORMAT)
                                : new Need("A restore", FORMAT_6));
            case SCATTER -> Optional.of(new Need("Scattering a dataset", FORMAT_6));
            default -> Optional.empty();
        };
    }
}
