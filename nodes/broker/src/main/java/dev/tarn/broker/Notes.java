package dev.tarn.broker;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.broker.kafka.NoteWaiter;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.proto.Call;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.Server;
import dev.tarn.protocol.LogNotes;
import dev.tarn.protocol.rules.WitnessRules.Panel;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.image.MetadataImage;
import org.slf4j.LoggerFactory;

/**
 * Writes down, away from the log's disks, that a partition is about to save without one of its regions. Of two disks that
 * save a record, one may be lost and the other rolled back to when all three were in sync. Only the servers' note then shows
 * that the disks at hand are behind: see {@link Testimony}. Any thread may call.
 */
final class Notes implements AutoCloseable {

    private static final long RETRY_MS = 20;
    private static final long RETRY_FAILED_MS = 250;
    /** For servers that were down, emptied or added since. */
    private static final long REPEAT_MS = 10_000;

    private record Noted(MetadataImage image, LogNote note) {}

    private final Disk disk;
    private final NodeTroubles health;
    private final KnownWitnesses witnesses;
    private final Supplier<Optional<Placement>> placement;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-notes").daemon().factory());
    private final Map<String, Noted> byRegion = new ConcurrentHashMap<>();
    private final Set<NoteWaiter> waiters = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile Set<String> serverRegions = Set.of();
    private volatile boolean reliedOn;
    private volatile boolean waived;

    /** @param placement by metadata that is committed and on this disk */
    Notes(Disk disk, NodeTroubles health, KnownWitnesses witnesses, Supplier<Optional<Placement>> placement) {
        this.disk = disk;
        this.health = health;
        this.witnesses = witnesses;
        this.placement = placement;
        thread.scheduleWithFixedDelay(this::repeat, REPEAT_MS, REPEAT_MS, TimeUnit.MILLISECONDS);
    }

    /** Whether enough regions have a note of metadata that is new enough. If not, the waiter is called back. */
    boolean cover(NoteWaiter waiter, Predicate<MetadataImage> isNewEnough) {
        reliedOn = true;
        Set<String> having = Maps.filterValues(byRegion, noted -> isNewEnough.test(noted.image()))
                .keySet();
        if (isEnough(having, waiter.regionsInSync())) {
            return true;
        }
        waiters.add(waiter);
        schedule(0);
        return false;
    }

    /** A node in doubt hears its own region's servers, and those of enough regions to meet any majority. */
    private boolean isEnough(Set<String> having, Set<String> inSync) {
        Set<String> all = serverRegions;
        return having.containsAll(inSync) || Sets.intersection(all, having).size() >= majority(all.size());
    }

    /** Of fewer than three regions with servers, none can stand in for another. */
    static int majority(int serverRegions) {
        return serverRegions < 3 ? serverRegions + 1 : serverRegions / 2 + 1;
    }

    /** For an operator: saves go on until the servers answer again. */
    void waive() {
        waived = !waiters.isEmpty();
    }

    private void schedule(long delayMs) {
        if (!thread.isShutdown() && running.compareAndSet(false, true)) {
            thread.schedule(this::serveWaiters, delayMs, TimeUnit.MILLISECONDS);
        }
    }

    private void serveWaiters() {
        Set<NoteWaiter> served = new HashSet<>(waiters);
        boolean failed = true;
        try {
            Set<String> regions = new TreeSet<>();
            served.forEach(waiter -> regions.addAll(waiter.regionsInSync()));
            Set<String> lacking = write(regions);
            failed = !lacking.isEmpty();
            health.stalled(
                    failed
                            ? "to save while a region is out of sync, it needs half the witnesses among the servers of "
                                    + lacking + " to write that down"
                            : "");
            waiters.removeAll(served);
            served.forEach(NoteWaiter::trySaving);
        } catch (IOException | RuntimeException failure) {
            LoggerFactory.getLogger(Notes.class).warn("Can't leave a note with the servers: {}", failure.toString());
            waiters.addAll(served);
        }
        running.set(false);
        if (waiters.isEmpty()) {
            health.stalled("");
        } else {
            schedule(failed ? RETRY_FAILED_MS : RETRY_MS);
        }
    }

    /** Returns those of the regions that lack the note, unless enough have it. */
    private Set<String> write(Set<String> regions) throws IOException {
        MetadataImage current = placement.get().orElseThrow().image();
        KnownWitnesses.View all = witnesses.view();
        // First, so that a crash can't make this very disk look older than the note.
        if (!all.regions().isEmpty() && disk.stamp().getMetadataEnd() <= current.offset()) {
            disk.update(stamp -> Disk.holding(stamp, placement.get().orElseThrow()));
        }
        Noted noted = new Noted(current, of(current.highestOffsetAndEpoch().epoch(), current.offset() + 1));
        serverRegions = all.regions();
        Set<String> having = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> enough = new CompletableFuture<>();
        CompletableFuture<?>[] answers = Sets.union(regions, serverRegions).stream()
                .map(region -> send(all, region, noted.note()).thenAccept(kept -> {
                    if (kept) {
                        keep(region, noted);
                        having.add(region);
                    }
                    if (isEnough(having, regions)) {
                        enough.complete(null);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(enough, CompletableFuture.allOf(answers)).join();
        if (enough.isDone()) {
            waived = false;
        } else if (waived) {
            regions.forEach(region -> keep(region, noted));
        } else {
            return new TreeSet<>(Sets.difference(regions, having));
        }
        return Set.of();
    }

    private void keep(String region, Noted noted) {
        byRegion.merge(region, noted, BinaryOperator.maxBy(Comparator.comparing(Noted::note, LogNotes.ORDER)));
    }

    static LogNote of(int metadataEpoch, long metadataEnd) {
        return LogNote.newBuilder()
                .setMetadataEpoch(metadataEpoch)
                .setMetadataEnd(metadataEnd)
                .build();
    }

    private CompletableFuture<Boolean> send(KnownWitnesses.View all, String region, LogNote note) {
        return all.panels(region).stream()
                .map(panel -> send(all, panel, note))
                .reduce(
                        CompletableFuture.completedFuture(true),
                        (one, other) -> one.thenCombine(other, Boolean::logicalAnd));
    }

    /** A server that knows of later witnesses doesn't count, and the next try goes to those. */
    private CompletableFuture<Boolean> send(KnownWitnesses.View all, Panel panel, LogNote note) {
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        AtomicInteger needed = new AtomicInteger(panel.toKeep());
        AtomicInteger spare = new AtomicInteger(panel.servers().size() - panel.toKeep());
        Call call = Call.newBuilder().setKeepNote(note).build();
        for (Server server : panel.servers()) {
            witnesses.call(server, call).whenComplete((reply, failure) -> {
                boolean kept = failure == null && !all.isOlderThan(reply.getWitnesses());
                if (kept ? needed.decrementAndGet() == 0 : spare.decrementAndGet() < 0) {
                    outcome.complete(kept);
                }
            });
        }
        return outcome;
    }

    private void repeat() {
        if (reliedOn) {
            reliedOn = false;
            byRegion.forEach((region, noted) -> send(witnesses.view(), region, noted.note()));
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
