package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Optional;

/**
 * Refuses the commands that need the newest control format until the cluster has gone on to it. No other code asks for that
 * format. See journal/format-gate.md.
 *
 * <p>A controller asks before it runs a command. The sender asks too, since a controller of the last release would ignore what it
 * doesn't know in a command, and carry out the rest.
 */
public final class FormatGate {
    private FormatGate() {}

    /** Throws CONFLICT if the command needs a format that the cluster hasn't reached. */
    public static void admit(ClusterState state, Command command) {
        if (!States.inFormat(state, ControlFold.FORMAT)) {
            needOfNewestFormat(command).ifPresent(deed -> {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        deed + " needs control format " + ControlFold.FORMAT + ", and the cluster is still in format "
                                + States.format(state)
                                + ". Nothing was changed. To see what the upgrade waits for, run `tarn status`");
            });
        }
    }

    /**
     * Names what the command does, if a controller or server of the last release would mishandle the state that it makes. The format
     * can be held back for days, so streamed writes, erasures, rollbacks and plain pushes must never be listed.
     */
    private static Optional<String> needOfNewestFormat(Command command) {
        return switch (command.getActionCase()) {
            default -> Optional.empty();
        };
    }
}
