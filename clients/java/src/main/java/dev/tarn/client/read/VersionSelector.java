package dev.tarn.client.read;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.VersionChoice;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Chooses the version of one read. That is the one which the client names, or a newer one that the session or a reply calls for.
 * If replicas lack it, the read may fall back to the one before, as far as its session allows.
 */
final class VersionSelector {
    /** With less time left, a read takes the version that is at hand. Waiting or going abroad could cost it all. */
    private static final long HURRY_MS = 250;

    private final long floor;
    /** The only version that may be read, or 0. That is a held push's, or the one that a group has agreed on. */
    private long held;

    private final long heldPush;

    private long chosen;
    private long newest;
    /** The oldest version that a reply has given as current. */
    private long oldestCurrent = Long.MAX_VALUE;

    VersionSelector(Route route, long sessionFloor, ReadOptions options, long nowMs) {
        floor = sessionFloor;
        heldPush = options.heldPush();
        held = options.session() != null ? options.session().exactVersion() : heldVersion(route, options.heldPush());
        chooseNewest(route.versions.forNewRead(nowMs));
    }

    private static long heldVersion(Route route, long heldPush) {
        if (heldPush == 0) {
            return 0;
        }
        if (States.push(route.dataset, heldPush)
                .filter(push -> push.getHeld() && States.running(push))
                .isEmpty()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    route.dataset.getSpec().getName() + " has no held push "
                            + HexFormat.of().toHexDigits(heldPush));
        }
        return States.previewNumber(route.recorded, heldPush);
    }

    long chosen() {
        return chosen;
    }

    boolean fellBack() {
        return chosen < newest;
    }

    /** After a pause, the newest version gets another try. */
    void startOver(Route route, long nowMs) {
        if (heldPush != 0) {
            held = States.previewNumber(route.recorded, heldPush);
        }
        chooseNewest(Math.max(newest, route.versions.named(nowMs)));
    }

    private void chooseNewest(long named) {
        newest = held != 0 ? held : Math.max(named, floor);
        chosen = newest;
    }

    /** Even an empty disk holds a version that has no push. It is a fallback only where a server still serves it. */
    boolean fallBack(Route route) {
        long fallback = route.fallbackFrom(chosen);
        boolean allowed = held == 0 && fallback >= floor && (route.hasPush(fallback) || oldestCurrent <= fallback);
        chosen = allowed ? fallback : chosen;
        return allowed;
    }

    /** @param awaited whether the reply is for the attempt that is under way */
    void onReply(Route route, GetReply reply, boolean remote, boolean awaited, long leftMs, long nowMs) {
        long current = reply.currentVersion();
        oldestCurrent = Math.min(oldestCurrent, current);
        if (held == 0 && current > newest && callsForItsVersion(route.versions, reply, remote, nowMs)) {
            chooseNewest(current);
        } else if (awaited && current < chosen && leftMs < HURRY_MS) {
            fallBack(route);
        }
    }

    /** For a reply that shows a newer version. While the client puts off naming that, the older one will usually do. */
    private static boolean callsForItsVersion(VersionChoice versions, GetReply reply, boolean remote, long nowMs) {
        if (!remote) {
            // What one read has seen abroad must not send the client's other reads there too.
            versions.learn(reply.currentVersion(), nowMs);
        }
        return reply.currentVersion() <= versions.named(nowMs)
                || reply.currentVersion() > versions.newest()
                || Part.isStale(reply)
                || Arrays.asList(reply.outcomes()).contains(Outcome.NO_VERSION);
    }

    /** From a server that has all that was saved before the read began, this proves that waiting won't help. */
    boolean lacksTheSession(long asked, GetReply reply) {
        // A server names a canary only to a read that asks for it.
        if (held != 0 || (reply.currentVersion() < floor && asked > floor)) {
            return false;
        }
        Outcome lacking = reply.currentVersion() < floor ? Outcome.NO_VERSION : Outcome.BEHIND;
        return reply.outcomes().length > 0 && Arrays.stream(reply.outcomes()).allMatch(lacking::equals);
    }
}
