package dev.tarn.push;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.Restores;
import dev.tarn.push.write.StreamScan;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The saved writes that a push hides: those between the served push's cut and its own. A patch hides only those
 * of its keys, which it must {@linkplain #notePatched name}. Any thread may do that.
 */
@Internal
public final class HiddenWrites {
    /** A day's stream can be far larger than the push, so only its end is read. */
    private static final long MOST_RECORDS = 500_000;

    /** So that the hashes of other patches' keys take about a quarter of the heap at most. */
    private static final long HEAP_BYTES_PER_KEY = 400;

    /** Files' times are coarse, and the log's nodes differ a little. */
    private static final long SLACK_MS = 50;

    private static final long JUST_BEGUN_MS = 5_000;

    /** Longer than a controller takes to abort the push of a job that has died. */
    private static final Duration RIVALS_TIMEOUT = Duration.ofSeconds(90);

    private final TarnClient client;
    private final Dataset dataset;
    private final Push push;
    private final boolean counts;
    /** Those with newer data that aren't served yet, but may be before this one. */
    private List<Push> newerRivals = List.of();
    /** On the log's clock. It errs late, so that no write which was saved before the input counts as saved after it. */
    private long inputMs = Long.MAX_VALUE;

    private final Tally hidden = new Tally();
    private final Tally afterInput = new Tally();
    /** The rows and deletes of patches that are newer than a patch's input. */
    private final Tally newerRows = new Tally();

    /** Records up to this time were left unread. */
    private final AtomicLong unreadUntilMs = new AtomicLong(Long.MIN_VALUE);

    private volatile String whyUnread = "";

    private final class Tally {
        final LongAdder writes = new LongAdder();
        final Multiset<Long> byKeyHash = ConcurrentHashMultiset.create();

        void add(byte[] key) {
            if (push.getPatch()) {
                byKeyHash.add(KeyHash.of(key));
            } else {
                writes.increment();
            }
        }

        void takePatched(long keyHash) {
            writes.add(byKeyHash.setCount(keyHash, 0));
        }
    }

    /**
     * Reads the stream, and blocks meanwhile.
     *
     * @param inputWritten by this machine's clock, if it is known
     * @param counts whether to {@link #report} the writes. Otherwise it reads none unless the input is older than the as-of time
     */
    public HiddenWrites(
            TarnClient client, PushJob job, Optional<Instant> inputWritten, Confirmed confirmed, boolean counts) {
        this.client = client;
        this.counts = counts;
        dataset = job.dataset();
        push = States.push(dataset, job.target().pushId()).orElseThrow();
        inputWritten.ifPresent(written -> {
            ClockReading ahead = needsLogClock() ? await(LogClock.ahead(client, dataset)) : LogClock.SAME;
            // S3, and some file systems, keep only whole seconds.
            long writtenMs = written.toEpochMilli() + (written.toEpochMilli() % 1_000 == 0 ? 1_000 : 0);
            writtenMs = Math.min(writtenMs, System.currentTimeMillis()) + ahead.offsetMs();
            job.dateInput(writtenMs - ahead.errorMs() - SLACK_MS);
            if (!confirmed.has(Check.HIDDEN_WRITES)) {
                inputMs = writtenMs + ahead.errorMs() + SLACK_MS;
            }
        });
        if (!counts && inputMs >= push.getAsOfMs()) {
            return;
        }
        servedPush()
                .filter(Restores::holdsStreamedWrites)
                .ifPresent(
                        restored -> leaveUnread(exportedMs(restored), "those in a restored export can't be searched"));
        Dataset later = findRivals();
        if (push.getPatch()) {
            readNewerPatches(later);
        }
        if (!dataset.getStreamed()) {
            return;
        }
        try {
            StreamScan.forEachPartition(dataset, this::read);
        } catch (TarnException e) {
            leaveUnread(push.getAsOfMs(), "the stream can't be read: " + e.getMessage());
        }
    }

    /** A push that can hide nothing yet shouldn't depend on the stream's log, so it asks only if its start shows another time. */
    private boolean needsLogClock() {
        return push.getAsOfMs() > 0
                || (push.getBegunMs() > 0 && Math.abs(System.currentTimeMillis() - push.getBegunMs()) > JUST_BEGUN_MS);
    }

    private void readNewerPatches(Dataset later) {
        long keys = 0;
        for (Push patch : Iterables.concat(Patches.of(dataset, States.currentVersion(dataset)), newerRivals)) {
            if (!patch.getPatch() || !isNewerThanInput(patch)) {
                continue;
            }
            keys += States.keys(patch.getManifest());
            if (keys > Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_KEY) {
                leaveUnread(patch.getAsOfMs(), "the newer patches are too large to search");
            } else {
                try {
                    PushedRows.read(client, later, patch, (key, value) -> newerRows.add(key));
                } catch (TarnException e) {
                    leaveUnread(patch.getAsOfMs(), "a newer patch can't be read: " + e.getMessage());
                }
            }
        }
    }

    /** Only a sealed push shows its input's age and its keys, so this waits for the others. Returns the dataset after that. */
    private Dataset findRivals() {
        List<Long> ids = dataset.getPushesList().stream()
                .filter(other -> other.getId() != push.getId()
                        && States.running(other)
                        && PushKind.of(other).makesVersion()
                        && (other.getPatch() || heedsFullPushes())
                        && other.getLabel().equals(push.getLabel())
                        && other.getAsOfMs() <= push.getAsOfMs()
                        && isNewerThanInput(other))
                .map(Push::getId)
                .toList();
        if (ids.isEmpty()) {
            return dataset;
        }
        Function<ClusterState, Dataset> find =
                state -> States.requireDataset(state, dataset.getSpec().getName(), dataset.getId());
        Function<Dataset, Stream<Push>> rivals = now -> ids.stream().flatMap(id -> States.push(now, id).stream());
        Dataset later = find.apply(await(client.admin()
                .awaitState(state -> rivals.apply(find.apply(state)).noneMatch(HiddenWrites::isWriting), RIVALS_TIMEOUT)
                .exceptionally(timedOut -> client.admin().state())));
        if (rivals.apply(later).anyMatch(HiddenWrites::isWriting)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Another push began after this input was written, and is still being written, so it may have newer rows."
                            + " Run this one again once that has ended, or give --as-of the time up to which its input is complete");
        }
        newerRivals = rivals.apply(later)
                .filter(rival -> rival.getStage() != Push.Stage.ABORTED && isNewerThanInput(rival))
                .toList();
        return later;
    }

    private static boolean isWriting(Push other) {
        return other.getStage() == Push.Stage.WRITING;
    }

    /** A repeat's as-of time is later each time, and its input's is not. A push that named no time has only its input's. */
    private boolean isNewerThanInput(Push other) {
        if (!other.getManifest().hasInputMs()) {
            return Math.max(other.getAsOfMs(), other.getBegunMs()) > inputMs;
        }
        return other.getManifest().getInputMs() > inputMs && (!other.hasEventsFromMs() || other.getAsOfMs() > inputMs);
    }

    private Optional<Push> servedPush() {
        return States.pushBeneath(dataset, States.currentVersion(dataset).getPushId());
    }

    /** A restore over a stream is dated by itself, and not by its export. */
    private static long exportedMs(Push restored) {
        return restored.getOverStream() && restored.getRestoredWrites().getBeforeMs() > 0
                ? restored.getRestoredWrites().getBeforeMs()
                : restored.getAsOfMs();
    }

    private boolean isOvertaken() {
        return servedPush()
                .filter(Push::getOverStream)
                .filter(this::isNewerThanInput)
                .isPresent();
    }

    private void read(int partition) {
        long servedCut = StreamScan.servedCut(dataset, partition);
        long served = Generations.offset(dataset, partition, servedCut);
        long trim = Generations.offset(dataset, partition, dataset.getTrim(partition));
        long end = Generations.offset(dataset, partition, push.getCut(partition));
        // The served push may be newer than this one's input, and have writes from after it.
        long wanted = inputMs == Long.MAX_VALUE ? served : 0;
        long first = Longs.max(wanted, trim, end - MOST_RECORDS / push.getCutCount());
        String why = first == trim ? "the stream has been trimmed" : "the stream is too long to search";
        boolean skips = first > served || (first > 0 && !push.getPatch() && isOvertaken());
        if (skips && first >= end) {
            leaveUnread(push.getAsOfMs(), why);
        }
        long from = Generations.position(dataset, partition, first);
        StreamScan.read(client, dataset, partition, from, push.getCut(partition), (write, logged) -> {
            if (skips && logged.offset() == from) {
                leaveUnread(logged.appendTimeMs(), why);
            }
            if (!write.hasHeartbeat()
                    && !write.hasErased()
                    && !write.hasRestored()
                    && AppendWindows.admit(write, logged.appendTimeMs())) {
                if (logged.offset() >= servedCut) {
                    hidden.add(write.getKey().toByteArray());
                }
                if (logged.appendTimeMs() > inputMs) {
                    afterInput.add(write.getKey().toByteArray());
                }
            }
            return true;
        });
    }

    private void leaveUnread(long untilMs, String why) {
        unreadUntilMs.accumulateAndGet(untilMs, Math::max);
        whyUnread = why;
    }

    /** The hashes of the keys that a patch need name. */
    public Set<Long> keysInQuestion() {
        return Stream.of(hidden, afterInput, newerRows)
                .flatMap(tally -> tally.byKeyHash.elementSet().stream())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the key. */
    public byte[] notePatched(byte[] key) {
        if (push.getPatch()) {
            long hash = KeyHash.of(key);
            hidden.takePatched(hash);
            afterInput.takePatched(hash);
            newerRows.takePatched(hash);
        }
        return key;
    }

    /** For an input of unknown age, which may lack any of them. */
    public void requireNone() {
        if (hidden.writes.sum() > 0 || !whyUnread.isEmpty()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Nothing shows how old the input is, and as of now the push "
                            + (hidden.writes.sum() > 0
                                    ? "would hide " + count(hidden.writes.sum())
                                    : "may hide saved writes")
                            + ". Give it the time up to which the input is complete, or a `tarn cut` from before that was read. To discard any writes that it lacks, add "
                            + Check.HIDDEN_WRITES.flagOrSparkOption());
        }
    }

    /** The input can't have a write that was saved after it was written, or what a newer push has. */
    public void requireNoneAfterInput() {
        harm().ifPresent(harm -> {
            boolean isPassed = liesOverNewerPush()
                    || Patches.floor(dataset, States.currentVersion(dataset), push.getPatch())
                                    .getAsOfMs()
                            > inputMs;
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The input dates from " + Instant.ofEpochMilli(inputMs - SLACK_MS)
                            + ", so it lacks later writes. As of " + Instant.ofEpochMilli(push.getAsOfMs())
                            + ", the push " + harm + ". To keep them, "
                            + (isPassed
                                    ? "run the job again, since a newer push or checkpoint has passed this input"
                                    : "give --as-of the time up to which the job's input is complete")
                            + ". To discard them, add " + Check.HIDDEN_WRITES.flag());
        });
    }

    /** A patch that gives no time may be a standing file of corrections, which is meant to lie over each night's push. */
    private boolean heedsFullPushes() {
        return push.getPatch() && (counts || push.hasEventsFromMs());
    }

    /** A full push speaks of every key, also by lacking it. */
    private boolean liesOverNewerPush() {
        return heedsFullPushes()
                && Stream.concat(servedPush().stream(), newerRivals.stream())
                        .anyMatch(other -> !other.getPatch() && isNewerThanInput(other));
    }

    private Optional<String> harm() {
        if (afterInput.writes.sum() > 0) {
            return Optional.of("would hide " + count(afterInput.writes.sum()) + " from after that");
        }
        List<Long> staying = Patches.prospect(dataset, push).getPatchesList();
        long patches = Patches.of(dataset, States.currentVersion(dataset)).stream()
                .filter(patch ->
                        !staying.contains(patch.getId()) && patch.getLabel().equals(push.getLabel()))
                .filter(this::isNewerThanInput)
                .count();
        patches += push.getPatch() ? 0 : newerRivals.size();
        if (patches > 0) {
            return Optional.of("would drop " + patches + (patches == 1 ? " patch" : " patches") + " from after that");
        }
        if (newerRows.writes.sum() > 0) {
            return Optional.of("would replace rows of a patch from after that");
        }
        if (liesOverNewerPush()) {
            return Optional.of("would replace rows of a full push from after that");
        }
        return unreadUntilMs.get() > inputMs ? Optional.of("may hide some, but " + whyUnread) : Optional.empty();
    }

    /** Empty if it hides none. */
    public Optional<String> report() {
        long seen = hidden.writes.sum();
        boolean whole = whyUnread.isEmpty();
        if (!counts || (whole && seen == 0)) {
            return Optional.empty();
        }
        return Optional.of("The push hides "
                + (whole ? count(seen) : seen > 0 ? "at least " + count(seen) : "any earlier saved writes")
                + ", whose effects its rows should have"
                + (whole ? "." : ". Not all were counted, since " + whyUnread));
    }

    private static String count(long writes) {
        return writes == 1 ? "1 saved write" : writes + " saved writes";
    }
}
