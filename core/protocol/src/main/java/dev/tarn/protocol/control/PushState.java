package dev.tarn.protocol.control;

import com.google.common.base.Verify;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;

/** Where a push stands. It is stored as a stage and some flags, which clients of release 0.3.0 read. */
public enum PushState {
    /** Its pusher is sending blocks. */
    WRITING,
    /** It is sealed, and is served as soon as the replicas have loaded it. */
    LOADING,
    /** It is sealed, and waits to be released or tried. It can be read by its id. */
    HELD,
    /** One region serves it. */
    ON_TRIAL,
    /** It is or was part of a version. */
    ACTIVATED,
    ABORTED;

    public static PushState of(Push push) {
        return switch (push.getStage()) {
            case WRITING -> WRITING;
            case SEALED -> !push.getHeld() ? LOADING : push.getCanaryRegion().isEmpty() ? HELD : ON_TRIAL;
            case ACTIVATED -> ACTIVATED;
            case ABORTED, STAGE_UNSPECIFIED, UNRECOGNIZED -> ABORTED;
        };
    }

    /** Whether only a user's command moves it on. */
    public boolean awaitsUser() {
        return this == HELD || this == ON_TRIAL;
    }

    private boolean mayBecome(PushState next) {
        return next == this
                || switch (this) {
                    case WRITING -> next == LOADING || next == HELD || next == ABORTED;
                    case LOADING -> next != WRITING;
                    case HELD, ON_TRIAL -> next == LOADING || next == ABORTED;
                    case ACTIVATED, ABORTED -> false;
                };
    }

    /** Keeps the result of a faulty rule out of the log. */
    public static void checkSteps(Dataset before, Dataset after) {
        for (Push push : after.getPushesList()) {
            PushState was = States.push(before, push.getId()).map(PushState::of).orElse(WRITING);
            Verify.verify(
                    was.mayBecome(of(push)) || PushKind.of(push) == PushKind.DELTAS,
                    "A push can't go from %s to %s",
                    was,
                    of(push));
        }
    }
}
