package dev.tarn.server.source;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.work.Activity;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes all of a server's copies away from a peer that trickles. A transfer lasts while its bytes move, and its time alone can't tell
 * the peer's slow link from this server's. So a slow step gets a <em>trial</em>: the same call to a rival. Only if the rival gives
 * several times the peer's rate is the peer <em>outrun</em>. Trials that lose get rarer, since they take from a link that is full.
 * It lives on the loop. See journal/timeouts-on-silence.md.
 */
public final class SlowDonors {
    /** Longer than a step waits for the peer's budget. */
    private static final long SLOW_MS = 3_000;

    /** Connections that share a full link get rates closer than this. */
    private static final int OUTRUN_FACTOR = 4;

    private static final long OUTRUN_MS = 60_000;
    private static final long LOOK_MS = 500;
    private static final long LONGEST_GAP_MS = 60_000;
    private static final int GAP_PER_LOST_TRIAL = 10;

    /** A trial that brought less has cost the link next to nothing. */
    private static final int CHEAP_BYTES = 16 << 10;

    private static final byte[] NO_ROOM = {};

    private final Loop loop;
    private final Activity activity;
    private final int chunkBytes;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private boolean looking;
    private long gapMs = SLOW_MS;
    private long nextTrialMs = Long.MIN_VALUE;
    private long lastWinMs = Long.MIN_VALUE;

    /** One step of a copy, with the peers to which the copy could turn, the nearest first. */
    public record Fetch(Transport transport, Call call, long silenceMs, Supplier<List<String>> rivals) {}

    private record Step(Peer peer, Fetch fetch, CompletableFuture<Reply> reply, long sentMs, long bytesBefore) {}

    private static final class Peer {
        /** The oldest first. */
        final Set<Step> steps = new LinkedHashSet<>();

        long bytes;
        long outrunMs = Long.MIN_VALUE;
        long triedMs = Long.MIN_VALUE;
    }

    public SlowDonors(Loop loop, Activity activity, int chunkBytes) {
        this.loop = loop;
        this.activity = activity;
        this.chunkBytes = chunkBytes;
    }

    /**
     * Makes a {@link Transport#transfer}, which fails early if the peer is outrun.
     *
     * @param chosenMs when the copy chose this peer. One that chose it though it was outrun has no other, and may stay
     */
    public CompletableFuture<Reply> transfer(String address, long chosenMs, Fetch fetch, byte[] room) {
        return isOutrunSince(address, chosenMs)
                ? CompletableFuture.failedFuture(outrun())
                : send(address, fetch, room).reply();
    }

    boolean isOutrunSince(String address, long sinceMs) {
        Peer peer = peers.get(address);
        return peer != null && isOutrun(peer) && peer.outrunMs > sinceMs;
    }

    private boolean isOutrun(Peer peer) {
        return peer.outrunMs > loop.nowMs() - OUTRUN_MS;
    }

    private Peer peer(String address) {
        return peers.computeIfAbsent(address, _ -> new Peer());
    }

    private Step send(String address, Fetch fetch, byte[] room) {
        Peer peer = peer(address);
        CompletableFuture<Reply> reply = fetch.transport().transfer(address, fetch.call(), fetch.silenceMs(), room);
        Step step = new Step(peer, fetch, reply, loop.nowMs(), peer.bytes);
        peer.steps.add(step);
        activity.when(
                reply,
                done -> {
                    peer.steps.remove(step);
                    peer.bytes += done.getSerializedSize();
                },
                _ -> peer.steps.remove(step));
        if (!looking) {
            looking = true;
            activity.onBeat(LOOK_MS, this::look);
        }
        return step;
    }

    private void look() {
        List<Step> slow = peers.values().stream()
                .filter(peer -> !isOutrun(peer))
                .flatMap(peer -> slowStep(peer).stream())
                .sorted(Comparator.comparingDouble(this::highestRate))
                .toList();
        if (slow.isEmpty()) {
            gapMs = SLOW_MS;
        }
        for (Step step : slow) {
            if (loop.nowMs() >= nextTrialMs) {
                rivalOf(step).ifPresent(rival -> tryRival(step, rival));
            }
        }
        looking = peers.values().stream().anyMatch(peer -> !peer.steps.isEmpty());
        if (looking) {
            activity.onBeat(LOOK_MS, this::look);
        }
    }

    private Optional<Step> slowStep(Peer peer) {
        return peer.steps.stream().findFirst().filter(step -> loop.nowMs() - step.sentMs() >= SLOW_MS);
    }

    /** Of its peer since it was sent, if the reply that is on its way has nearly arrived. */
    private double highestRate(Step step) {
        return rate(step, chunkBytes);
    }

    private double rate(Step step, long moreBytes) {
        return (double) (step.peer().bytes - step.bytesBefore() + moreBytes)
                / Math.max(1, loop.nowMs() - step.sentMs());
    }

    private Optional<String> rivalOf(Step slow) {
        return slow.fetch().rivals().get().stream()
                .filter(rival -> !isOutrun(peer(rival)) && slowStep(peer(rival)).isEmpty())
                .min(Comparator.comparingLong(rival -> peer(rival).triedMs));
    }

    private void tryRival(Step slow, String rival) {
        long gapBeforeMs = gapMs;
        nextTrialMs = loop.nowMs() + gapMs;
        gapMs = Math.min(2 * gapMs, LONGEST_GAP_MS);
        Step trial = send(rival, slow.fetch(), NO_ROOM);
        trial.peer().triedMs = loop.nowMs();
        Runnable tryNext = () -> {
            gapMs = gapBeforeMs;
            nextTrialMs = loop.nowMs();
        };
        activity.when(
                trial.reply().thenApplyAsync(Reply::getSerializedSize, loop),
                bytes -> {
                    if (!slow.reply().isDone()
                            && rate(trial, 0) > OUTRUN_FACTOR * rate(slow, Math.max(bytes, chunkBytes))) {
                        leave(slow.peer());
                    } else if (bytes < CHEAP_BYTES) {
                        tryNext.run();
                    } else if (trial.sentMs() > lastWinMs) {
                        long tookMs = loop.nowMs() - trial.sentMs();
                        nextTrialMs = Math.max(nextTrialMs, loop.nowMs() + GAP_PER_LOST_TRIAL * tookMs);
                    }
                },
                _ -> tryNext.run());
    }

    private void leave(Peer slow) {
        slow.outrunMs = loop.nowMs();
        lastWinMs = loop.nowMs();
        nextTrialMs = loop.nowMs();
        gapMs = SLOW_MS;
        List.copyOf(slow.steps).forEach(step -> step.reply().completeExceptionally(outrun()));
    }

    private static TarnException outrun() {
        return new TarnException(ErrorCode.UNAVAILABLE, "It sends far more slowly than another replica");
    }
}
