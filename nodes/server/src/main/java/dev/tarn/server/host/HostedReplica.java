package dev.tarn.server.host;

import com.google.common.base.Preconditions;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.base.Bases;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.host.ReplicaState.Choosing;
import dev.tarn.server.host.ReplicaState.Halted;
import dev.tarn.server.host.ReplicaState.Opening;
import dev.tarn.server.migrate.Refetch;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.replication.HaltReview;
import dev.tarn.server.replication.LossCheck;
import dev.tarn.server.replication.RecordScreen;
import dev.tarn.server.replication.StreamPuller;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.replication.Timing;
import dev.tarn.server.source.PeerAddresses;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Backlog;
import dev.tarn.server.work.FairExecutor;
import dev.tarn.server.work.Waiters;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica, from the moment it is placed here until it is closed: its {@link ReplicaState}, its stream store and its
 * bases. It lives on the server's loop. A damaged store is rebuilt alone, and an unexpected exception halts this
 * replica and no other.
 */
public final class HostedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(HostedReplica.class);
    private static final long RETRY_MS = 1_000;

    private final Replicas owner;
    private final Host host;
    private final ReplicaId id;
    private final Activity life;
    private final Waiters waiters;
    private final Troubles troubles;
    private final Bases bases = new Bases(this);
    private final ReplicaJobs jobs = new ReplicaJobs(this);
    private final Backlog backlog = new Backlog();
    private volatile Dataset dataset;
    private ReplicaState state = new Opening();
    /** Null while it is opening, and if it has halted without one. */
    private volatile @Nullable HostedStream open;
    /** Set by the job that opens the store, so that it gets closed even if the replica is closed meanwhile. */
    private volatile @Nullable StreamStore store;

    private volatile OptionalInt lossesAccepted = OptionalInt.empty();
    private volatile boolean exact;

    /** Its stream store is sure to have only the keys that its partition has after so many doublings. */
    private volatile int doublings;

    private boolean narrowing;
    private @Nullable RecordScreen screen;
    private @Nullable HaltReview haltReview;
    private List<Object> lastNews = List.of();

    HostedReplica(Replicas owner, Host host, Activity parent, ReplicaId id, Dataset dataset) {
        this.owner = owner;
        this.host = host;
        this.id = id;
        this.dataset = dataset;
        life = parent.child(this::crashed);
        waiters = new Waiters(host.resources().loop());
        troubles = new Troubles(host, this);
        openStream(false, () -> {});
    }

    private void openStream(boolean anew, Runnable then) {
        Supplier<Optional<Halt>> job = () -> {
            Optional<Halt> noted = host.disk().haltInForce(id, dataset);
            if (anew && noted.isEmpty()) {
                host.disk().discard(host.disk().streamDir(id));
            }
            Path directory = host.disk().claimStream(id);
            lossesAccepted = host.disk().lossesAccepted(id, dataset);
            doublings = host.disk().raiseDoublings(id, Partitions.keptDoublings(dataset, id.partition()));
            store = StreamStore.open(directory, host.resources().sizes().segment());
            exact = Refetch.opensExact(host.disk().streamDir(id), store);
            return noted;
        };
        life.when(
                life.call(FairExecutor.shareOf(host.resources().startWork(), id.datasetId()), job),
                noted -> opened(noted, then),
                failure -> notOpened(failure, anew, then));
    }

    private void opened(Optional<Halt> notedHalt, Runnable then) {
        Replica view = new Replica(
                id,
                Preconditions.checkNotNull(store),
                damage -> host.resources().loop().execute(() -> life.guard(() -> jobs.damaged(damage))));
        HostedStream stream = new HostedStream(this, view, life.child());
        open = stream;
        owner.publishSoon();
        then.run();
        notedHalt.ifPresent(this::halt);
        if (state instanceof Halted(Halt halt)) {
            stopReplicating(halt);
        } else {
            enter(new Choosing());
        }
        update(dataset);
        if (halted()) {
            return;
        }
        if (exact) {
            new StreamPuller(this, stream.replicating).start();
        } else {
            new Refetch(new OldStream(this, stream.replicating), stream.replicating).start();
        }
    }

    private void notOpened(TarnException failure, boolean anew, Runnable then) {
        if (failure.code() == ErrorCode.CORRUPT && !anew) {
            if (jobs.mayRebuild("its stream store", failure.getMessage())) {
                openStream(true, then);
            }
        } else if (Replicas.mustBeLeftAlone(failure) || failure.code() == ErrorCode.CORRUPT) {
            halt(Halt.because(failure.getMessage()));
        } else if (failure.code() == ErrorCode.INTERNAL) {
            crashed(failure);
        } else {
            warn("can't open its stream store", failure.getMessage());
            life.after(RETRY_MS, () -> openStream(anew, then));
        }
    }

    public void enter(ReplicaState next) {
        Preconditions.checkState(state.mayBecome(next), "%s can't go from %s to %s", this, state, next);
        state.leave();
        state = next;
        noteBacklog(false);
    }

    /** Holds the bases and the part of the stream that the dataset needs now. */
    void update(Dataset latest) {
        update(latest, false);
    }

    @SuppressWarnings("ReferenceEquality")
    void update(Dataset latest, boolean onlyMoved) {
        life.guard(() -> {
            // A comparison of their contents would go through every partition, for each replica.
            if (screen == null || latest != dataset) {
                dataset = latest;
                screen = new RecordScreen(latest, streamPartition());
            }
            HostedStream stream = open;
            if (stream != null && !onlyMoved) {
                if (latest.getLogFault().getKind() == LogFault.Kind.STREAM_LOST) {
                    halt(Halt.logLost(
                            latest.getLossesAccepted(), latest.getLogFault().getMessage()));
                }
                if (state instanceof Halted(Halt halt) && halt.acceptedIn(latest)) {
                    stream.view.stop();
                }
                stream.view.setPredatesLoss(predatesLoss());
                if (isFromAGrowthCalledOff()) {
                    rebuildStream(stream);
                    return;
                }
                narrow(stream);
                bases.update(latest);
                stream.trim(this);
            }
        });
    }

    /** Whether it has given up keys that it should have, by a state that is newer than its disk. */
    boolean isFromAGrowthCalledOff() {
        return owner().firstFormat().isPresent()
                && doublings > Partitions.keptDoublings(dataset, id.partition())
                && !halted();
    }

    /** Gives up the keys that have moved. That is noted first, since the next start may find an older control state. */
    private void narrow(HostedStream stream) {
        int wanted = Partitions.keptDoublings(dataset, id.partition());
        stream.view.setKeptDoublings(doublings, wanted);
        stream.writer.keepOnly(share(doublings));
        if (wanted > doublings && !narrowing) {
            narrowing = true;
            Runnable again = () -> {
                narrowing = false;
                update(dataset);
            };
            life.when(
                    life.call(host.resources().live().work(), () -> host.disk().raiseDoublings(id, wanted)),
                    noted -> {
                        doublings = noted;
                        again.run();
                    },
                    failure -> life.after(RETRY_MS, again));
        }
    }

    public int doublings() {
        return doublings;
    }

    /** Its keys after so many doublings. */
    public KeyShare share(int after) {
        return KeyShare.of(dataset.getSpec(), after, id.partition());
    }

    public int streamPartition() {
        return Partitions.inStream(dataset, id.partition());
    }

    /** Applies nothing more, and keeps its files. Most halts leave it answering from them, with a lag that grows. */
    public void halt(Halt halt) {
        if (halted() || life.stopped()) {
            return;
        }
        LOG.error(
                "{} has halted, and keeps its files in {}. {}",
                this,
                host.disk().replicaDir(id),
                halt.cause());
        host.count(Count.HALTED_REPLICAS, 1);
        enter(new Halted(halt));
        if (halt.logLost()) {
            noteOnDisk(halt);
        }
        stopReplicating(halt);
    }

    /** Whether it has halted over records that the log now has again. */
    public boolean hasFoundLostRecords() {
        return haltReview != null && haltReview.hasFoundRecords();
    }

    private void stopReplicating(Halt halt) {
        bases.all().forEach(HostedBase::leave);
        HostedStream stream = open;
        if (stream != null) {
            stream.replicating.stop();
            if (halt.refuses() || halt.acceptedIn(dataset)) {
                stream.view.stop();
            } else if (halt.logLost() && !blank()) {
                // There is nothing left to catch up with.
                stream.view.markCaughtUp();
            }
        }
        advanced();
    }

    private void noteOnDisk(Halt halt) {
        life.when(
                life.run(host.resources().live().work(), () -> host.disk().noteHalt(id, halt)),
                done -> {
                    haltReview = new HaltReview(this, halt, life, () -> owner.resume(this));
                    haltReview.start();
                    owner.restartIfAccepted(this);
                },
                failure -> life.after(RETRY_MS, () -> noteOnDisk(halt)));
    }

    /** The store may be half changed in memory, so what is served from here on is read from its files again. */
    private void crashed(Throwable cause) {
        LOG.error("{} failed unexpectedly", this, cause);
        HostedStream before = open;
        if (before != null && !halted()) {
            reopenStream(before, false, () -> {
                freshOnceAt(before.position(), before.view.freshAsOfMs());
                if (before.view.caughtUp()) {
                    view().markCaughtUp();
                }
            });
        }
        halt(Halt.because("It failed unexpectedly: " + cause));
    }

    /** Deletes its stream store, and makes another. */
    void rebuildStream(HostedStream damaged) {
        reopenStream(damaged, true, () -> {});
    }

    private void reopenStream(HostedStream stream, boolean anew, Runnable then) {
        enter(new Opening());
        stream.view.stop();
        open = null;
        life.when(
                stream.activity.stopThen(host.resources().slowWork(), stream::close),
                closed -> openStream(anew, then),
                failure -> openStream(anew, then));
    }

    /** Completes once its jobs have ended and its files are closed. They stay on disk. */
    CompletableFuture<Boolean> close() {
        state.leave();
        openView().ifPresent(Replica::stop);
        bases.close();
        Optional<HostedStream> stream = hostedStream();
        CompletableFuture<Boolean> closed = life.stopThen(host.resources().slowWork(), () -> {
            stream.ifPresent(HostedStream::close);
            Optional.ofNullable(store).ifPresent(StreamStore::close);
        });
        waiters.wake();
        return closed;
    }

    public void basesChanged() {
        if (bases.keepsReplaced()) {
            life.after(RETRY_MS, () -> update(dataset));
        }
        owner.changed();
        hostedStream().ifPresent(stream -> {
            stream.deltas.aimAt(bases.deltasGoal());
            stream.view.hold(bases.heldVersions(stream.deltas));
        });
        advanced();
    }

    /** Takes a promise that the replica lacks nothing saved before a time, once it has reached a position. */
    public void freshOnceAt(long position, long asOfMs) {
        HostedStream stream = requireOpen();
        stream.freshOnceAt(position, asOfMs);
        // Once it has caught up, freshness changes nothing that the controller waits for.
        if (stream.view.caughtUp()) {
            wakeWaiters();
        } else {
            advanced();
        }
    }

    /** A writer marks a dataset as streamed before its first write. Until then the control state vouches for all. */
    void controlFreshAsOf(long asOfMs) {
        HostedStream stream = open;
        if (stream != null && !States.usesStream(dataset) && !halted()) {
            stream.view.freshness().advanceTo(asOfMs);
            if (!stream.view.caughtUp()) {
                life.guard(this::advanced);
            }
        }
    }

    /** Whether it has none of a stream that exists, and so couldn't tell an absent key from one that it lacks. */
    public boolean blank() {
        return position() == 0 && States.usesStream(dataset);
    }

    /** The dataset's, when its store was last known to match the log. An embedded reader starts afresh at each. */
    public int lossesAccepted() {
        return host.embedded() ? dataset.getLossesAccepted() : lossesAccepted.orElse(0);
    }

    /** A store without a note may have been through every accepted loss, and so hold the only copy of another. */
    int lossesPerhapsSeen() {
        return host.embedded() ? lossesAccepted() : lossesAccepted.orElse(dataset.getLossesAccepted());
    }

    /** Whether its store may hold records that have been given up. See {@link LossCheck}. */
    public boolean predatesLoss() {
        return lossesAccepted() < dataset.getLossesAccepted();
    }

    public void matchesLogAfter(int losses) {
        lossesAccepted = OptionalInt.of(losses);
    }

    /** See {@link Refetch}. */
    public boolean exact() {
        return exact;
    }

    /** Whether it may yet drop its stream store, so that a rolling upgrade must not go on. */
    boolean mayRefetch() {
        return !exact && host.logLost().get().isEmpty();
    }

    void becomeExact() {
        exact = true;
        advanced();
    }

    public void caughtUpWithoutLog() {
        view().markCaughtUp();
        advanced();
    }

    /** Tells all who wait for it that its stores may have moved on. */
    void advanced() {
        wakeWaiters();
        List<Object> news = List.of(servesCurrentVersion(), halted(), bases.readyPushes());
        if (!news.equals(lastNews)) {
            lastNews = news;
            owner.tellNews();
        }
    }

    private void wakeWaiters() {
        HostedStream stream = open;
        if (stream != null) {
            stream.advanced(host.nowMs());
        }
        waiters.wake();
        host.catalog().changed();
    }

    /** Whether it leads its partition, and doesn't serve yet. A controller gives the lead to one that serves, if there is any. */
    boolean prolongsOutage() {
        return !servesCurrentVersion() && !halted() && peers().isSelfHead();
    }

    /** The threads for a job that it needs before it can serve, and that may wait for an idle core unless readers wait for it. */
    public Executor startWorkOr(Executor spare) {
        return prolongsOutage() ? host.resources().startWork() : spare;
    }

    public boolean servesCurrentVersion() {
        long current = States.currentVersion(dataset).getNumber();
        return openView().filter(view -> view.serves(current)).isPresent();
    }

    public boolean canAnswer(long cut, long minPosition) {
        return openView().filter(view -> view.canAnswer(cut, minPosition)).isPresent();
    }

    public void warn(String what, String cause) {
        troubles.warn(what, cause);
    }

    public boolean halted() {
        return state instanceof Halted;
    }

    public long lagMs() {
        return Math.min(host.nowMs() - freshAsOfMs(), GetReply.UNKNOWN_LAG_MS);
    }

    /** Its reader says whether it has records in reach that are not stored yet. */
    public void noteBacklog(boolean present) {
        backlog.note(present, host.nowMs());
    }

    /** Whether it serves, and stores its stream too slowly. Another source would not help, but less of other work would. */
    public boolean isHeldUp() {
        return backlog.lasts(host.nowMs())
                && lagMs() > Timing.MISSED_BEAT_MS
                && openView().filter(Replica::serving).isPresent();
    }

    public long freshAsOfMs() {
        HostedStream stream = open;
        return stream == null ? Freshness.NEVER : stream.view.freshAsOfMs();
    }

    public long position() {
        HostedStream stream = open;
        return stream == null ? 0 : stream.position();
    }

    public Optional<HostedBase> base(long pushId) {
        return bases.get(pushId);
    }

    public PeerAddresses peers() {
        return new PeerAddresses(host, dataset, id.partition());
    }

    public Optional<HostedStream> hostedStream() {
        return Optional.ofNullable(open);
    }

    public Optional<Replica> openView() {
        return hostedStream().map(stream -> stream.view);
    }

    /** This and the next four throw UNAVAILABLE unless the stream store is open. */
    public Replica view() {
        return requireOpen().view;
    }

    public StreamStore stream() {
        return requireOpen().store();
    }

    public StreamWriter writer() {
        return requireOpen().writer;
    }

    HostedDeltas deltas() {
        return requireOpen().deltas;
    }

    /** For jobs on the stream store, which stays open until they have ended. */
    public Activity activity() {
        return requireOpen().activity;
    }

    private HostedStream requireOpen() {
        HostedStream stream = open;
        if (stream == null) {
            throw new TarnException(ErrorCode.UNAVAILABLE, this + " has no open stream store");
        }
        return stream;
    }

    public RecordScreen screen() {
        return Preconditions.checkNotNull(screen);
    }

    public ReplicaState state() {
        return state;
    }

    public Dataset dataset() {
        return dataset;
    }

    public ReplicaId id() {
        return id;
    }

    public Replicas owner() {
        return owner;
    }

    public Host host() {
        return host;
    }

    public Activity life() {
        return life;
    }

    public ReplicaJobs jobs() {
        return jobs;
    }

    public Bases bases() {
        return bases;
    }

    public Waiters waiters() {
        return waiters;
    }

    public Troubles troubles() {
        return troubles;
    }

    @Override
    public String toString() {
        return "Partition " + id.partition() + " of " + dataset.getSpec().getName();
    }
}
