package dev.tarn.server.feed;

import dev.tarn.server.feed.Survey.Answer;
import dev.tarn.server.work.Activity;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a replica's stream comes from, and chooses again each second and whenever the source fails:
 *
 * <ol>
 *   <li>the first replica ahead in line that is fresh;
 *   <li>else, if this one is far behind or lacks part of a copy, the nearest peer that has more, until it has no more;
 *   <li>else the log.
 * </ol>
 *
 * <p>Freshness starts only at the log and can only age on its way, so replicas that feed each other in a circle go
 * stale, and one of them turns to the log. A wrong choice costs time and nothing else.
 */
final class StreamPuller {
    private static final long REVIEW_MS = 1_000;
    private static final long LOG_AWAY_MS = 3_000;

    private final HostedReplica replica;
    private final Host host;
    private @Nullable StreamSource source;
    private @Nullable Activity choosing;
    private long nextRetryMs = Long.MIN_VALUE;

    StreamPuller(HostedReplica replica) {
        this.replica = replica;
        host = replica.host();
    }

    void start() {
        replica.activity().repeat(REVIEW_MS, () -> review(new Survey(host, replica.id())));
    }

    /** The peer that it follows. */
    Optional<String> leader() {
        return source instanceof PeerReader peer && peer.leader() ? Optional.of(peer.address()) : Optional.empty();
    }

    boolean readsLog() {
        return source instanceof LogReader;
    }

    /** Leaves the source, and forgets any choice that is under way. */
    void leave() {
        if (choosing != null) {
            choosing.stop();
            choosing = null;
        }
        if (source != null) {
            source.close();
            source = null;
        }
    }

    private void review(Survey survey) {
        boolean copying = source instanceof PeerReader peer && !peer.leader();
        if (choosing != null || copying || (readsLog() && replica.writer().holding())) {
            return;
        }
        List<String> ahead = replica.peers().ahead();
        if (leader().filter(leader -> !ahead.contains(leader)).isPresent()) {
            leave();
        }
        List<String> preferred =
                leader().map(leader -> ahead.subList(0, ahead.indexOf(leader))).orElse(ahead);
        choose(survey.first(preferred, this::canLead), found -> {
            if (found.isPresent()) {
                readPeer(found.get(), true);
            } else if (leader().isEmpty()) {
                doWithoutLeader(survey);
            }
        });
    }

    private void doWithoutLeader(Survey survey) {
        if (replica.view().serving() && replica.lagMs() <= Timing.FAR_BEHIND_MS) {
            readLog();
            return;
        }
        choose(survey.nearest(replica.peers(), this::worthCopying), donor -> {
            if (donor.isPresent()) {
                readPeer(donor.get(), false);
            } else {
                readLog();
                catchUpWithoutLog(survey);
            }
        });
    }

    /** With the log away, a replica that has all that a serving peer has is as good as that peer. */
    private void catchUpWithoutLog(Survey survey) {
        if (!replica.view().caughtUp() && source instanceof LogReader log && log.silentMs() >= LOG_AWAY_MS) {
            choose(
                    survey.nearest(
                            replica.peers(), peer -> peer.feed().getServing() && peer.position() <= replica.position()),
                    found -> found.ifPresent(peer -> {
                        replica.view().markCaughtUp();
                        replica.freshOnceAt(peer.position(), peer.freshAsOfMs());
                    }));
        }
    }

    private boolean canLead(Answer peer) {
        return !peer.feed().getIncomplete() && host.nowMs() - peer.freshAsOfMs() <= Timing.STALE_MS;
    }

    private boolean worthCopying(Answer peer) {
        if (peer.position() <= replica.position() || peer.feed().getIncomplete()) {
            return false;
        }
        if (!(source instanceof LogReader log) || log.silentMs() >= LOG_AWAY_MS) {
            return true;
        }
        // Two that both make their way through the log gain nothing by taking turns to copy from each other.
        return peer.feed().getServing()
                && (!replica.view().serving()
                        || peer.freshAsOfMs() > replica.view().freshAsOfMs() + Timing.STALE_MS);
    }

    private void choose(CompletableFuture<Optional<Answer>> search, Consumer<Optional<Answer>> then) {
        choosing = replica.activity().child();
        choosing.when(
                search,
                found -> {
                    choosing = null;
                    then.accept(found);
                },
                failure -> {
                    leave();
                    replica.warn("can't start to read its stream", failure.getMessage());
                });
    }

    private void readLog() {
        if (!readsLog()) {
            leave();
            source = new LogReader(replica, failure -> retry(new Survey(host, replica.id())));
        }
    }

    private void readPeer(Answer peer, boolean leader) {
        leave();
        source = new PeerReader(replica, peer, leader, ending -> peerEnded(peer.address(), ending));
    }

    private void peerEnded(String address, PeerReader.Ending ending) {
        Survey survey = new Survey(host, replica.id());
        switch (ending) {
            case NEEDS_LOG -> readLog();
            case COPIED -> {
                leave();
                review(survey);
            }
            case FAILED -> {
                survey.skip(address);
                retry(survey);
            }
        }
    }

    /** Chooses again at once, unless sources keep failing, as they do on a full disk. */
    private void retry(Survey survey) {
        leave();
        if (host.nowMs() >= nextRetryMs) {
            nextRetryMs = host.nowMs() + REVIEW_MS;
            review(survey);
        }
    }
}
