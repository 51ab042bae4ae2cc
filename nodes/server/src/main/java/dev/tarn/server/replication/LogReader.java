package dev.tarn.server.replication;

import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Marks;
import dev.tarn.proto.StreamPartition;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.host.Count;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.DatasetWrites;
import dev.tarn.server.work.Activity;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies a replica from its stream log, and finds out how fresh it is: from log nodes, or else by heartbeats. */
public final class LogReader {
    public static final long HEARTBEAT_MS = 1_000;
    private static final long RETRY_MS = 50;

    /** How long the leader of a large dataset does without a proof or a first record, before it appends. */
    private static final long COSTLY_PATIENCE_MS = 60_000;
    /** One beat before the replica would count as stale. */
    static final long CONTROL_AWAY_MS = Timing.STALE_MS - HEARTBEAT_MS;

    private static final long READ_AHEAD_CHUNKS = 4;
    private static final long RECORD_OVERHEAD_BYTES = 64;

    private final HostedReplica replica;
    private final Host host;
    private final Activity activity;
    private final Log.Cursor cursor;
    private final Runnable onFailure;
    private final int generationsAtOpening;
    private final ExpiryLimits expiry;
    private final LogEnds.Watch ends;

    /** Counted on each beat. Only speed depends on it. */
    private volatile int followers;
    /** The first is being written. There are more only after it has had to wait for the control state. */
    private final Queue<Batch> batches = new ArrayDeque<>();

    private long queuedBytes;
    private boolean reading;
    private boolean awaitingSchemas;
    private @Nullable CompletableFuture<Marks> note;
    /** A log node has given an end that this replica had passed before it asked. */
    private boolean logSeemsShort;

    /** The log is known to reach this far. */
    private long knownEnd;

    private long heldAtAsk;
    private long provenMs = Freshness.NEVER;
    private long heardMs;

    private final BooleanSupplier routineBeat = this::beatInTurn;
    private boolean wantsRoutineBeat;
    private boolean appending;
    private long unstreamedAtMs = Freshness.NEVER;
    /** The offset of the first heartbeat, whose acknowledgement dates all older records at once. */
    private long backlogEnd;

    private long backlogSavedByMs;

    private record Batch(List<LogRecord> records, long bytes, long savedByMs) {
        long heapBytes() {
            return bytes + RECORD_OVERHEAD_BYTES * records.size();
        }
    }

    LogReader(HostedReplica replica, Activity activity, Runnable onFailure) {
        this.replica = replica;
        this.onFailure = onFailure;
        generationsAtOpening = replica.dataset().getGenerationsCount();
        host = replica.host();
        this.activity = activity;
        Topic topic = Topic.stream(replica.id().datasetId());
        StreamState state = replica.stream().state();
        cursor = host.resources().log().open(topic, replica.streamPartition(), state.position(), state.epoch());
        heardMs = host.nowMs();
        expiry = new ExpiryLimits(
                replica.dataset().getSpec().getTtlMs(), host.resources().clockWitness(), state, heardMs);
        ends = host.logEnds().new Watch(streamPartition(replica), activity, this::proven);
        // On the same tick for all of this server's partitions, so that they travel in one request.
        activity.repeat(HEARTBEAT_MS, this::beat);
        read();
    }

    static StreamPartition streamPartition(HostedReplica replica) {
        return StreamPartition.newBuilder()
                .setDatasetId(replica.id().datasetId())
                .setTopicId(replica.dataset().getTopicId())
                .setPartition(replica.streamPartition())
                .build();
    }

    /** For how long the log has given no record, nor shown that it has none. */
    public long silentMs() {
        return host.nowMs() - heardMs;
    }

    public void close() {
        activity.stop();
        cursor.close();
        host.logEnds().stall.forget(this);
        if (note != null) {
            note.cancel(false);
        }
    }

    private void beat() {
        if (replica.dataset().getGenerationsCount() != generationsAtOpening) {
            // The cursor may be waiting at a lost offset.
            onFailure.run();
            return;
        }
        followers = States.placement(
                                replica.dataset(),
                                host.holder().region(),
                                replica.id().partition())
                        .getReplicasCount()
                - 1;
        if (!replica.dataset().getStreamed()) {
            unstreamedAtMs = host.nowMs();
        }
        if (!needsDating()) {
            ends.rest();
        }
        long lagMs = replica.lagMs();
        if (replica.view().caughtUp()) {
            host.logEnds().stall.note(this, replica.isHeldUp() ? 0 : lagMs);
        }
        // Where only the proofs are late, another copy would give no more.
        boolean keepsUp = lagMs <= Timing.STALE_MS
                || (host.logEnds().stall.lasts(host.nowMs()) && replica.position() >= knownEnd);
        if (keepsUp && (replica.dataset().getStreamed() || awaitsNoPosition())) {
            cursor.keepsUp();
        }
        // Only a record expires values.
        wantsRoutineBeat =
                !needsRecord() && needsDating() && (replica.dataset().getSpec().getTtlMs() > 0 || !askForEnd());
        if (appending) {
            return;
        }
        if (wantsRoutineBeat) {
            host.logEnds().heartbeats.offer(routineBeat);
        } else if (needsRecord()) {
            heartbeat();
        }
    }

    /** Without a stream, its lag says nothing of the cursor. */
    private boolean awaitsNoPosition() {
        return !needsRecord()
                && replica.servesCurrentVersion()
                && replica.dataset().getPushesList().stream()
                        .noneMatch(push -> States.running(push) && push.hasManifest());
    }

    private boolean beatInTurn() {
        boolean due = wantsRoutineBeat && !appending && !activity.stopped();
        if (due) {
            activity.guard(this::heartbeat);
        }
        return due;
    }

    private void heartbeat() {
        appending = true;
        long sentMs = host.nowMs();
        long held = replica.position();
        int generations = replica.dataset().getGenerationsCount();
        Topic topic = Topic.stream(replica.dataset());
        StreamRecord.Builder beat = StreamRecords.HEARTBEAT.toBuilder();
        if (States.limitsExpiry(replica.dataset())) {
            // This heartbeat will make the replica fresh, so it should expire all that is due.
            if (host.resources().clockWitness().isAwaited()) {
                activity.after(RETRY_MS, this::heartbeat);
                return;
            }

            beat.setExpiry(
                    expiry.next(replica.stream().state(), sentMs).toBuilder().setRequired(true));
        }
        activity.when(
                host.resources()
                        .log()
                        .append(topic, replica.streamPartition(), beat.build().toByteArray()),
                offset -> {
                    // A peer may have sent it a generation that the control state lacks.
                    if (offset < held && Generations.of(held) <= generations) {
                        replica.halt(Halt.logLost(
                                replica,
                                "it took a new record at offset " + offset
                                        + ", though this replica has applied it up to " + held));
                        return;
                    }
                    host.count(Count.HEARTBEATS_SAVED, 1);
                    expiry.heartbeatSaved(offset, sentMs);
                    logSeemsShort = false;
                    if (backlogEnd == 0) {
                        backlogEnd = offset;
                        backlogSavedByMs = host.nowMs();
                    }
                    knownEnd = Math.max(knownEnd, offset + 1);
                    replica.freshOnceAt(offset + 1, sentMs);
                    host.logEnds().heartbeats.saved(sentMs);
                    heartbeatEnded(sentMs);
                },
                failure -> {
                    host.count(Count.HEARTBEATS_FAILED, 1);
                    heartbeatEnded(sentMs);
                    logFailed("can't append to the log, so its lag grows", failure);
                });
    }

    /** One that has outlasted its beat is followed at once. */
    private void heartbeatEnded(long sentMs) {
        appending = false;
        if (Math.floorDiv(host.nowMs(), HEARTBEAT_MS) > Math.floorDiv(sentMs, HEARTBEAT_MS)) {
            activity.after(0, this::beat);
        }
    }

    /** The control state vouches for a dataset that is only pushed, except while the controllers are away. */
    private boolean needsDating() {
        return States.usesStream(replica.dataset())
                || replica.dataset().getPushesList().stream()
                        .anyMatch(push -> push.getRestored() && States.running(push))
                || replica.lagMs() > CONTROL_AWAY_MS;
    }

    /**
     * Only a record moves a digest to its position, dates a backlog, tells a stream that was read from
     * one that wasn't, and shows a loss for certain.
     */
    private boolean needsRecord() {
        return replica.writer().holding()
                || (awaitingSchemas && backlogEnd == 0)
                || (replica.blank() && !awaitsOpeningMark())
                || logSeemsShort;
    }

    private boolean awaitsOpeningMark() {
        return StreamMarks.areCostlyForServers(replica.dataset())
                && replica.view().caughtUp()
                && unstreamedAtMs > host.nowMs() - COSTLY_PATIENCE_MS;
    }

    private boolean askForEnd() {
        heldAtAsk = replica.position();
        return ends.ask()
                || (StreamMarks.areCostlyForServers(replica.dataset()) && ends.unprovenMs() < COSTLY_PATIENCE_MS);
    }

    private void proven(long offset, long asOfMs) {
        long end = Generations.position(replica.dataset(), replica.streamPartition(), offset);
        logSeemsShort = end < heldAtAsk;
        if (!logSeemsShort && asOfMs > provenMs) {
            if (asOfMs - provenMs > HEARTBEAT_MS / 2) {
                host.count(Count.HEARTBEATS_SPARED, 1);
            }
            provenMs = asOfMs;
            if (end <= replica.position()) {
                heardMs = host.nowMs();
            }
            knownEnd = end;
            replica.freshOnceAt(end, asOfMs);
        }
    }

    /** Each batch is dated as it arrives, so that one wait for the control state settles all that came before it. */
    private void read() {
        if (!reading && (batches.isEmpty() || (awaitingSchemas && queuedBytes < readAheadBytes()))) {
            reading = true;
            activity.when(cursor.next(), this::arrived, this::readFailed);
        }
    }

    private long readAheadBytes() {
        return READ_AHEAD_CHUNKS * replica.owner().liveChunkBytes();
    }

    private void arrived(List<LogRecord> records) {
        reading = false;
        heardMs = host.nowMs();
        boolean inBacklog = !records.isEmpty() && records.getLast().offset() < backlogEnd;
        long bytes = records.stream().mapToLong(record -> record.value().length).sum();
        Batch batch = new Batch(records, bytes, inBacklog ? backlogSavedByMs : heardMs);
        batches.add(batch);
        queuedBytes += batch.heapBytes();
        if (batches.size() == 1) {
            write(batch);
        }
        read();
    }

    private void readFailed(TarnException failure) {
        logFailed("can't read the log", failure);
        if (!replica.halted()) {
            onFailure.run();
        }
    }

    private void logFailed(String what, TarnException failure) {
        if (failure.code() == ErrorCode.CORRUPT) {
            replica.halt(Halt.logLost(replica, failure.getMessage()));
        } else {
            replica.warn(what, failure.getMessage());
        }
    }

    private void write(Batch batch) {
        heardMs = host.nowMs();
        replica.noteBacklog(true);
        activity.when(submit(batch), written -> wrote(batch, written), failure -> onFailure.run());
    }

    private CompletableFuture<StreamWriter.Written> submit(Batch batch) {
        DatasetView view = host.catalog().dataset(replica.id().datasetId());
        boolean schemasCurrent = view != null && view.controlFreshAsOfMs(view.currentVersion()) > batch.savedByMs();
        RecordScreen screen = replica.screen();
        StreamStore store = replica.stream();
        StreamWriter writer = replica.writer();
        DatasetWrites counter = view != null && replica.view().caughtUp() ? view.writes() : null;
        Supplier<StreamWriter.Written> job = () -> {
            host.room().takeForStream(replica.id().datasetId(), batch.bytes());
            StreamWriter.Written written = writer.write(batch.records(), screen, schemasCurrent, counter);
            written.chunks().forEach(chunk -> replica.owner().recentChunks().add(store, chunk, followers));
            return written;
        };
        // Catching up isn't paced: a replica does that from the log only while no peer serves with more.
        return replica.view().caughtUp()
                ? replica.jobs().changeLive(activity, batch.bytes(), job)
                : replica.jobs()
                        .change(
                                activity,
                                replica.startWorkOr(host.resources().bulk().work()),
                                job);
    }

    private void wrote(Batch batch, StreamWriter.Written written) {
        replica.noteBacklog(false);
        if (replica.dataset().getSpec().getTtlMs() > 0) {
            expiry.applied(batch.records(), replica.stream().state(), host.nowMs());
        }
        if (!written.skipped().isEmpty()) {
            host.count(Count.SKIPPED_RECORDS, written.skipped().size());
            replica.warn("skipped a record of the stream log", written.skipped().getFirst());
        }
        awaitingSchemas = written.obstacle() == StreamWriter.Obstacle.UNKNOWN_SCHEMA;
        if (awaitingSchemas) {
            replica.troubles()
                    .note(
                            "waits for the control state",
                            "a record follows a schema, a loss or a restore that it doesn't know");
            host.refreshState().run();
        }
        if (written.obstacle() == StreamWriter.Obstacle.NONE) {
            host.count(Count.STREAM_FROM_LOG, batch.bytes());
            queuedBytes -= batches.remove().heapBytes();
            if (!batches.isEmpty()) {
                write(batches.element());
            }
        } else if (written.obstacle() == StreamWriter.Obstacle.UNKNOWN_MARKS) {
            fetchMarks(batch);
        } else {
            activity.after(RETRY_MS, () -> write(batch));
        }
        read();
    }

    /** A replica that starts at the trim needs the marks from before it, which were noted further on. */
    private void fetchMarks(Batch batch) {
        note = MarkRecords.readNote(host.resources().log(), replica.dataset(), replica.streamPartition());
        activity.when(
                note,
                marks -> {
                    replica.writer().useNote(marks);
                    activity.after(RETRY_MS, () -> write(batch));
                },
                failure -> {
                    replica.warn("can't read its feeds' marks", failure.getMessage());
                    onFailure.run();
                });
    }
}
