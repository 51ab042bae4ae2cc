package dev.tarn.client.read;

import dev.tarn.client.KeptVersion;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.Router;
import dev.tarn.client.route.VersionChoice;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the version of one read. That is the one which the client names, or a newer one that the session or a reply calls for.
 * If replicas lack it, the read may fall back to the one before, as far as its session allows.
 * A read of a {@link KeptVersion} takes that one, and never moves.
 */
final class VersionSelector {
    /** With less time left, a read takes the version that is at hand. Waiting or going abroad could cost it all. */
    private static final long HURRY_MS = 250;

    private final long floor;
    /** The only version that may be read, or 0. That is a held push's, or the one that a group has agreed on. */
    private long held;

    private final long heldPush;
    private final @Nullable KeptVersion kept;
    /** The route by which the kept version's number was found. */
    private Route resolvedBy;

    private long chosen;
    private long newest;
    /** The oldest version that a reply has given as current. */
    private long oldestCurrent = Long.MAX_VALUE;

    VersionSelector(Route route, long sessionFloor, ReadOptions options, long nowMs) {
        floor = sessionFloor;
        heldPush = options.heldPush();
        kept = options.kept();
        resolvedBy = route;
        held = options.session() != null ? options.session().exactVersion() : heldVersion(route, options.heldPush());
        if (kept == null) {
            chooseNewest(route.versions.forNewRead(nowMs));
        } else {
            chooseKept(kept, route);
        }
    }

    private void chooseKept(KeptVersion named, Route route) {
        // A reply can have shown a version before the control state does.
        boolean ahead = named.label() == null
                && named.number() > States.newestVersion(route.dataset).getNumber()
                && named.number() <= route.versions.newest();
        chosen = ahead ? named.number() : named.in(route.dataset);
        if (chosen == KeptVersion.NONE) {
            throw named.notKeptBy(route.dataset);
        }
        newest = chosen;
        resolvedBy = route;
    }

    /** That a newer version is served is no lag for a read of a kept one, and no fault of the replica. */
    GetReply interpret(GetReply reply, Batch batch) {
        if (kept == null) {
            return reply;
        }
        if (reply.currentVersion() < KeptVersion.neededForPositions(resolvedBy.dataset, floor)
                && Arrays.stream(batch.minPositions).anyMatch(position -> position > 0)) {
            Arrays.fill(reply.outcomes(), Outcome.NO_VERSION);
        }
        return reply.withStreamLagAlone();
    }

    /** The last time at which the version that was read is known to have been the right one, where no server's lag says so. */
    long rightAsOfMs(Router router, Route route, boolean askedServers) {
        if (kept != null) {
            return kept.label() == null
                    ? Long.MAX_VALUE
                    : router.lastTrueMs(resolvedBy, dataset -> kept.in(dataset) == chosen);
        }
        return fellBack() || !askedServers ? router.currentAsOfMs(route, chosen) : Long.MAX_VALUE;
    }

    private boolean mayMove() {
        return held == 0 && kept == null;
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

    private boolean fellBack() {
        return chosen < newest;
    }

    /** After a pause, the newest version gets another try. */
    void startOver(Route route, long nowMs) {
        if (kept != null) {
            chooseKept(kept, route);
            return;
        }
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
        boolean allowed = mayMove() && fallback >= floor && (route.hasPush(fallback) || oldestCurrent <= fallback);
        chosen = allowed ? fallback : chosen;
        return allowed;
    }

    /** @param awaited whether the reply is for the attempt that is under way */
    void onReply(Route route, GetReply reply, boolean remote, boolean awaited, long leftMs, long nowMs) {
        long current = reply.currentVersion();
        oldestCurrent = Math.min(oldestCurrent, current);
        if (mayMove() && current > newest && callsForItsVersion(route.versions, reply, remote, nowMs)) {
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
        if (held != 0 || (kept == null && reply.currentVersion() < floor && asked > floor)) {
            return false;
        }
        Outcome lacking = kept == null && reply.currentVersion() < floor ? Outcome.NO_VERSION : Outcome.BEHIND;
        return reply.outcomes().length > 0 && Arrays.stream(reply.outcomes()).allMatch(lacking::equals);
    }
}
