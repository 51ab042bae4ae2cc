package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.Ledger;
import dev.tarn.log.Topic;
import dev.tarn.proto.Announced;
import dev.tarn.proto.CarriedErasures;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LedgerRecord;
import dev.tarn.proto.LedgerState;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.protocol.rules.Takeovers;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees each dataset's erasures through. It copies new ones into the stream, and all of them for each push that must
 * {@linkplain ErasureRules carry} them. It notes which the trim mark has passed, and begins a rewrite of a push that keeps erased rows
 * for too long. All of that may be done twice, so a second keeper does no harm.
 */
final class LedgerKeeper {

    private static final Logger LOG = LoggerFactory.getLogger(LedgerKeeper.class);
    private static final long REVIEW_MS = 5_000;
    private static final long LONGEST_RETRY_MS = Duration.ofMinutes(10).toMillis();

    private final Term term;
    private final RewriteStarter rewrites;
    private final Erasures erasures;
    private final Controller.Environment world;
    private final Map<Long, Progress> byDataset = new HashMap<>();

    private record Job(String action, Topic ledger) {}

    /** Of one dataset. One review at a time uses it. */
    private static final class Progress {
        long nextReviewMs = Long.MIN_VALUE;
        long nextRewriteMs = Long.MIN_VALUE;
        int losses;
        boolean wasRewriting;
        /** The push whose files the last rewrite was to replace. */
        long lastReplaced;

        /** The ledger's records up to this number need no announcing. */
        long announced;

        /** By an erasure's number: the first announcement of a later one. */
        final Map<Long, Announced> following = new HashMap<>();
    }

    LedgerKeeper(Term term, Erasures erasures) {
        this.term = term;
        this.erasures = erasures;
        world = erasures.world();
        rewrites = new RewriteStarter(term, world.loop(), erasures.control(), world.admin());
    }

    void tick() {
        for (Dataset dataset : state().getDatasetsMap().values()) {
            dataset.getPushesList().stream().filter(Takeovers::isDue).forEach(push -> takeOver(dataset, push));
            new OldRewrites(term, world).mend(dataset);
            if (dataset.hasLedger()) {
                tick(dataset, byDataset.computeIfAbsent(dataset.getId(), _ -> new Progress()));
            }
        }
    }

    private void takeOver(Dataset dataset, Push push) {
        term.once(
                new Job("take over", Topic.ledger(dataset.getId())),
                () -> new LedgerTransfers(erasures)
                        .takeOver(dataset, push)
                        .thenComposeAsync(
                                copied -> term.command(Pushes.about(dataset).setTookOver(copied)), world.loop()));
    }

    private void tick(Dataset dataset, Progress progress) {
        Topic topic = Topic.ledger(dataset.getId());
        if (ErasureRules.awaitsMending(dataset)
                || dataset.getPushesList().stream().anyMatch(push -> ErasureRules.awaitsErasures(dataset, push))) {
            term.once(
                    new Job("carry", topic),
                    () -> ErasureRules.awaitsMending(dataset) ? mend(dataset) : carry(dataset));
        }
        if (dataset.getLedger().getAwaitsUnnoted()) {
            term.once(new Job("bound unnoted writes", topic), () -> boundUnnotedWrites(dataset));
        }
        boolean rewriteEnded =
                progress.wasRewriting && Rewrites.running(dataset).isEmpty();
        progress.wasRewriting = Rewrites.running(dataset).isPresent();
        if (rewriteEnded || world.loop().nowMs() >= progress.nextReviewMs) {
            progress.nextReviewMs = world.loop().nowMs() + REVIEW_MS;
            term.once(
                    new Job("review", topic),
                    () -> world.admin()
                            .endOffsets(topic, 1)
                            .thenCompose(ends -> review(dataset, progress, ends.getFirst())));
        }
    }

    private CompletableFuture<Long> boundUnnotedWrites(Dataset dataset) {
        return world.admin()
                .endOffsets(Topic.stream(dataset.getId()), dataset.getSpec().getPartitions())
                .thenComposeAsync(
                        ends -> {
                            LedgerState.Builder found = LedgerState.newBuilder();
                            IntStream.range(0, ends.size())
                                    .forEach(partition -> found.putUnnotedBelow(partition, ends.get(partition)));
                            return erasures.advance(dataset, found);
                        },
                        world.loop());
    }

    /** An accepted loss may have taken the whole ledger. Then a new one replaces it, and the next tick goes on. */
    private CompletableFuture<Long> mend(Dataset dataset) {
        return world.admin()
                .create(Topic.ledger(dataset.getId()), 1)
                .thenComposeAsync(
                        topicId -> {
                            if (topicId == dataset.getLedger().getTopicId()) {
                                return carry(dataset);
                            }
                            LOG.error(
                                    "Dataset {} has lost its whole ledger. The new one has the erasures that its replicas knew",
                                    dataset.getSpec().getName());
                            return erasures.advance(
                                    dataset, LedgerState.newBuilder().setTopicId(topicId));
                        },
                        world.loop());
    }

    private CompletableFuture<Long> carry(Dataset dataset) {
        CarriedErasures.Builder carried = CarriedErasures.newBuilder().setLossesAccepted(dataset.getLossesAccepted());
        dataset.getPushesList().stream()
                .filter(push -> ErasureRules.awaitsErasures(dataset, push)
                        || (ErasureRules.awaitsMending(dataset) && push.getCarriesErasures()))
                .forEach(push -> carried.addPushIds(push.getId()));
        return ledger(dataset)
                .end()
                .thenCompose(end -> announce(dataset, 0, end)
                        .thenApply(copy -> carried.setThrough(end).putAllEnds(copy.getEndsMap())))
                .thenComposeAsync(done -> term.command(Pushes.about(dataset).setCarriedErasures(done)), world.loop())
                .exceptionallyComposeAsync(
                        failure -> abortIfLost(dataset, carried.getPushIdsList(), TarnException.from(failure)),
                        world.loop());
    }

    /** A push would otherwise wait for good. */
    private CompletableFuture<Long> abortIfLost(Dataset dataset, List<Long> pushIds, TarnException cause) {
        return world.admin()
                .describe(Topic.ledger(dataset.getId()))
                .thenComposeAsync(
                        found -> {
                            if (pushIds.isEmpty()
                                    || found.filter(status -> status.identity()
                                                    == dataset.getLedger().getTopicId())
                                            .isPresent()) {
                                throw cause;
                            }
                            String reason =
                                    "The topic with the dataset's erasures was deleted, so a push would bring erased keys back";
                            return term.command(Pushes.abortion(
                                    dataset,
                                    pushIds.getFirst(),
                                    PushFailure.newBuilder().setMessage(reason).build()));
                        },
                        world.loop());
    }

    /** Copies a part of the ledger into the stream. */
    private CompletableFuture<Announced> announce(Dataset dataset, long after, long through) {
        Announced.Builder copy = Announced.newBuilder();
        return ledger(dataset)
                .read(after, through, entries -> {
                    entries.stream()
                            .filter(entry -> entry.record().hasErasure())
                            .forEach(entry -> copy.setThrough(entry.number()));
                    return erasures.announce(
                                    dataset,
                                    entries.stream()
                                            .flatMap(entry -> entry.record().getErasure().getPrintsList().stream()))
                            .thenAccept(copy::putAllEnds)
                            .thenApply(_ -> true);
                })
                .thenApply(_ -> copy.setHeartbeats(state().getHeartbeats()).build());
    }

    private CompletableFuture<?> review(Dataset dataset, Progress progress, long end) {
        if (end < progress.announced || progress.losses != dataset.getLossesAccepted()) {
            // The ledger may have lost its end.
            progress.announced = 0;
            progress.losses = dataset.getLossesAccepted();
            progress.following.clear();
        }
        return announceNew(dataset, progress, end)
                .thenCompose(_ -> noteTrimmed(dataset, progress, end))
                .thenCompose(_ -> rewriteIfDue(dataset, progress, end));
    }

    private CompletableFuture<?> announceNew(Dataset dataset, Progress progress, long end) {
        progress.announced = Math.max(progress.announced, dataset.getLedger().getTrimmedThrough());
        return eachAnnouncement(dataset, progress.announced, end, done -> {
                    progress.announced = Math.max(progress.announced, done.getThrough());
                    return true;
                })
                .thenCompose(_ -> announce(dataset, progress.announced, end))
                .thenCompose(copy -> copy.getThrough() == 0
                        ? completedFuture(0L)
                        : ledger(dataset).append(LedgerRecord.newBuilder().setAnnounced(copy)))
                .thenRun(() -> progress.announced = Math.max(progress.announced, end));
    }

    private CompletableFuture<Long> noteTrimmed(Dataset dataset, Progress progress, long end) {
        Predicate<Announced> isTrimmed = copy -> copy.getEndsMap().entrySet().stream()
                .allMatch(each -> each.getValue() <= dataset.getTrim(each.getKey()));
        long known = dataset.getLedger().getTrimmedThrough();
        return following(dataset, progress, known, end).thenCompose(next -> {
            if (next.filter(isTrimmed).isEmpty()) {
                return completedFuture(0L);
            }
            progress.following.clear();
            LedgerState.Builder reached = LedgerState.newBuilder();
            return eachAnnouncement(dataset, known, end, copy -> {
                        boolean trimmed = isTrimmed.test(copy);
                        reached.setTrimmedThrough(
                                Math.max(reached.getTrimmedThrough(), trimmed ? copy.getThrough() : 0));
                        return trimmed;
                    })
                    .thenComposeAsync(_ -> erasures.advance(dataset, reached), world.loop());
        });
    }

    /** Half of the time is left to users' own pushes, which purge for free. */
    private CompletableFuture<Long> rewriteIfDue(Dataset dataset, Progress progress, long end) {
        ToLongFunction<Push> stamp = push -> Rewrites.storage(dataset, push).getOmitsThrough();
        Optional<Push> oldest = Rewrites.layers(dataset).stream()
                .filter(push -> Rewrites.mayRewrite(dataset, push))
                .filter(push -> Rewrites.mayOmitThrough(dataset, push) > stamp.applyAsLong(push))
                .min(Comparator.comparingLong(stamp));
        // A new patch stores erased rows until those beneath have lost them, so their rewrites must outrun the pusher.
        boolean hurries = oldest.filter(Push::getPatch).isPresent()
                && States.storedPushes(dataset).stream().noneMatch(push -> push.getId() == progress.lastReplaced);
        if (oldest.isEmpty()
                || Rewrites.running(dataset).isPresent()
                || (!hurries && world.loop().nowMs() < progress.nextRewriteMs)) {
            return completedFuture(0L);
        }
        long purgeMs = ErasureRules.purgeMs(dataset);
        return following(dataset, progress, stamp.applyAsLong(oldest.get()), end)
                .thenCompose(next -> {
                    if (next.filter(copy -> Pushes.ageMs(state(), copy.getHeartbeats()) >= purgeMs / 2)
                            .isEmpty()) {
                        return completedFuture(0L);
                    }
                    progress.nextRewriteMs = world.loop().nowMs() + Math.min(LONGEST_RETRY_MS, purgeMs / 100);
                    progress.lastReplaced =
                            Rewrites.storage(dataset, oldest.get()).getId();
                    return rewrites.begin(dataset, oldest.get(), "without its erased keys");
                });
    }

    /** The first announcement of an erasure after this one. It is remembered, as it may be waited on for weeks. */
    private CompletableFuture<Optional<Announced>> following(
            Dataset dataset, Progress progress, long number, long end) {
        return eachAnnouncement(dataset, number, progress.following.containsKey(number) ? number : end, copy -> {
                    if (copy.getThrough() > number) {
                        progress.following.put(number, copy);
                    }
                    return copy.getThrough() <= number;
                })
                .thenApply(_ -> Optional.ofNullable(progress.following.get(number)));
    }

    private CompletableFuture<Void> eachAnnouncement(
            Dataset dataset, long after, long through, Predicate<Announced> goOn) {
        return ledger(dataset)
                .read(
                        after,
                        through,
                        entries -> completedFuture(entries.stream()
                                .map(Ledger.Entry::record)
                                .filter(LedgerRecord::hasAnnounced)
                                .map(LedgerRecord::getAnnounced)
                                .allMatch(goOn)));
    }

    private Ledger ledger(Dataset dataset) {
        return Ledger.of(world.log(), dataset);
    }

    private ClusterState state() {
        return erasures.control().state();
    }
}
