package dev.tarn.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.log.ClockReading;
import dev.tarn.log.ClockSteps;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClockDoubt;
import dev.tarn.proto.ClockError;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.Version;
import dev.tarn.protocol.AsOfRefusals;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.runtime.Loop;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns what a push says of its data's age into a cut and an as-of time. The time is the log's, never this machine's. */
final class Cuts {
    /** The log's clocks may be this far from the true time, and from each other. */
    private static final long SLACK_MS = 1_000;

    private static final long FUTURE_SLACK_MS = Limits.ID_MARGIN_MS;

    // Each appends to every partition, and a search by time takes a thread and a consumer.
    private static final int AT_ONCE = 16;
    private static final int AT_ONCE_FOR_A_DATASET = 4;

    private final Multiset<Long> resolving = HashMultiset.create();

    private final Controller.Environment world;
    private final Loop loop;
    private final ControlLog control;

    /**
     * The stream as a push finds it.
     *
     * @param dataset as of a moment after the push asked
     * @param controlClock that of the control log's broker
     */
    private record Survey(Dataset dataset, PushCutEnds ends, ClockReading controlClock) {
        List<ClockReading> clocks() {
            return Stream.concat(Stream.of(controlClock), ends.clocks().stream())
                    .toList();
        }

        /** A reading across a stall is the vaguest, so this is the most exact of those that agree with most. */
        long logTimeAt(long monotonicMs) {
            ClockReading median = ClockReading.median(clocks());
            return monotonicMs
                    + clocks().stream()
                            .filter(clock -> clock.distanceMs(median) == 0)
                            .min(Comparator.comparingLong(ClockReading::errorMs))
                            .orElse(median)
                            .offsetMs();
        }
    }

    Cuts(Controller.Environment world, ControlLog control) {

        this.world = world;
        this.loop = world.loop();
        this.control = control;
    }

    /** Completes with the request, its cut and its time filled in. Call it on the loop. */
    CompletableFuture<BeginPush> resolve(Dataset dataset, BeginPush begin) {
        if (begin.getMergesCount() > 0 || begin.getDeltasOf() != 0) {
            // These take the cut of what they belong to.
            return CompletableFuture.completedFuture(begin);
        }
        if (begin.hasNow() && !begin.getOfRestore()) {
            throw AsOfRefusals.moving("now", dataset.getSpec().getName());
        }
        if (resolving.size() >= AT_ONCE || resolving.count(dataset.getId()) >= AT_ONCE_FOR_A_DATASET) {
            return CompletableFuture.failedFuture(
                    new TarnException(ErrorCode.OVERLOADED, "Too many pushes are beginning at once"));
        }
        CompletableFuture<BeginPush> resolved = surveyAndResolve(dataset, begin);
        resolving.add(dataset.getId());
        return resolved.whenCompleteAsync((_, _) -> resolving.remove(dataset.getId()), loop);
    }

    /**
     * Fails unless the stream has reached these positions. No replica would ever serve a push that is sealed with later ones, and
     * the log would take the stream for cut short.
     */
    CompletableFuture<Void> requireReached(Dataset dataset, List<Long> positions) {
        Topic stream = Topic.stream(dataset.getId());
        int partitions = Math.min(positions.size(), dataset.getSpec().getPartitions());
        return world.admin()
                .knownEnds(stream, partitions)
                .thenCompose(ends -> StreamMarks.all(IntStream.range(0, partitions)
                        .filter(i -> positions.get(i) > Math.max(ends.get(i), States.reached(dataset, i)))
                        // A deposed broker may have answered too low.
                        .mapToObj(i -> world.log()
                                .append(stream, i, StreamMarks.heartbeat(dataset))
                                .thenApply(end -> positions.get(i) <= end))
                        .toList()))
                .thenAccept(reached -> {
                    if (reached.contains(false)) {
                        throw new TarnException(
                                ErrorCode.INVALID,
                                "The push is sealed with a position that the stream has not reached");
                    }
                });
    }

    private CompletableFuture<BeginPush> surveyAndResolve(Dataset dataset, BeginPush begin) {
        long askedMs = loop.nowMs();
        return survey(dataset)
                .thenComposeAsync(
                        survey -> resolve(
                                        survey,
                                        begin,
                                        askedMs
                                                + ClockReading.median(survey.clocks())
                                                        .offsetMs())
                                .thenCompose(resolved -> withIdWindow(survey.dataset, resolved))
                                .thenCompose(resolved -> withDiscardsByTime(survey.dataset, resolved))
                                .thenApply(resolved -> resolved.toBuilder()
                                        .setCheckedVersion(States.newestVersion(survey.dataset)
                                                .getNumber())
                                        .build()),
                        loop);
    }

    private CompletableFuture<BeginPush> resolve(Survey survey, BeginPush begin, long nowMs) {
        if (begin.getTaken()) {
            return CompletableFuture.completedFuture(taken(survey, begin, nowMs));
        }
        if (!begin.hasTimeMs()) {
            // It is dated once its last offset is known, so that no write below it is newer than its time.
            return survey.ends
                    .prove(survey.ends.unproven(_ -> survey.dataset.getStreamed()), begin)
                    .thenApplyAsync(_ -> with(begin, survey.ends.offsets(), survey.logTimeAt(loop.nowMs())), loop);
        }
        return byTime(survey, begin, begin.getTimeMs(), nowMs);
    }

    /** A repeat just after the cut is known only by its first copy. Where that is in doubt, all is kept. */
    private CompletableFuture<BeginPush> withIdWindow(Dataset dataset, BeginPush begin) {
        BeginPush.Builder resolved = begin.toBuilder().clearKeepFrom();
        if (!dataset.getTakesIds()) {
            return CompletableFuture.completedFuture(resolved.build());
        }
        long cutMs =
                begin.getTaken() ? Math.min(begin.getTimeMs(), begin.getResolvedAsOfMs()) : begin.getResolvedAsOfMs();
        // A time that is still to come cuts the stream at its end.
        long keptMs = Limits.ID_WINDOW_MS + FUTURE_SLACK_MS + 2 * SLACK_MS;
        return world.clockDoubts()
                .ask()
                .thenApply(reports -> ClockSteps.NONE
                        .with(reports.stream()
                                .flatMap(report -> report.getStepsList().stream())
                                .toList())
                        .before(cutMs, keptMs))
                .thenCompose(
                        fromMs -> world.admin().offsetsAt(Topic.stream(dataset.getId()), begin.getCutList(), fromMs))
                .exceptionally(_ -> dataset.getTrimList())
                .thenApply(offsets -> resolved.addAllKeepFrom(offsets).build());
    }

    /** A backup of release 0.3.0 names no positions, but a time before which it has every write. */
    private CompletableFuture<BeginPush> withDiscardsByTime(Dataset dataset, BeginPush begin) {
        SavedWrites kept = begin.getExported().getWrites();
        // A backup that has its ids needs no guess, which would overlook what earlier restores have discarded.
        if (!dataset.getTakesIds()
                || begin.getExported().getKeepsIds()
                || kept.getDatasetId() != dataset.getId()
                || kept.getBeforeMs() <= 0
                || !begin.getDiscardsFromList().equals(List.of(0L))) {
            return CompletableFuture.completedFuture(begin);
        }
        return world.admin()
                .offsetsAt(Topic.stream(dataset.getId()), begin.getCutList(), kept.getBeforeMs())
                .thenApply(from -> begin.toBuilder()
                        .clearDiscardsFrom()
                        .addAllDiscardsFrom(from)
                        .build())
                .exceptionallyCompose(failure -> TarnException.from(failure).code() == ErrorCode.CONFLICT
                        ? CompletableFuture.completedFuture(begin)
                        : CompletableFuture.failedFuture(failure));
    }

    private static BeginPush with(BeginPush begin, List<Long> cut, long asOfMs) {
        return begin.toBuilder()
                .setResolvedAsOfMs(asOfMs)
                .clearCut()
                .addAllCut(cut)
                .build();
    }

    /** The ends are read first: if the dataset turns out never to have been streamed to, no write lies below them. */
    private CompletableFuture<Survey> survey(Dataset known) {
        return world.admin()
                .knownEnds(Topic.stream(known.getId()), known.getSpec().getPartitions())
                .thenComposeAsync(
                        ends -> control.readClock().thenComposeAsync(clock -> survey(known, ends, clock), loop), loop);
    }

    private CompletableFuture<Survey> survey(Dataset known, List<Long> reported, ClockReading clock) {
        Dataset dataset = States.requireDataset(control.state(), known.getSpec().getName(), known.getId());
        Survey survey = new Survey(dataset, new PushCutEnds(world, dataset, reported), clock);
        return dataset.getStreamed()
                ? survey.ends.mark().thenApply(_ -> survey)
                : CompletableFuture.completedFuture(survey);
    }

    /**
     * Offsets say whether such a cut is older than the current version's. Before the first write, a version as of a time or a
     * restored one has the stream's ends for its cut, however old its data is. Over that, the cut's time must say so too.
     */
    private static BeginPush taken(Survey survey, BeginPush begin, long nowMs) {
        List<Long> cut = begin.getCutList();
        Version current = Patches.floor(survey.dataset, States.newestVersion(survey.dataset), begin.getPatch());
        List<Long> ends = survey.ends.offsets();
        if (cut.size() != ends.size()
                || IntStream.range(0, ends.size())
                        .anyMatch(i -> survey.ends.isProven(i) && begin.getCut(i) > ends.get(i))) {
            throw new TarnException(ErrorCode.INVALID, "The cut is not one of this dataset's stream");
        }
        boolean streamed = survey.dataset.getStreamed();
        boolean byTime = !streamed
                && States.push(survey.dataset, current.getPushId())
                        .filter(push -> push.hasEventsFromMs() || push.hasRestoredWrites())
                        .isPresent();
        if (exceeds(current.getCutList(), cut) && (!byTime || begin.getTimeMs() < current.getAsOfMs())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The cut was taken before that of version " + current.getNumber()
                            + ". Take a new one, and read the inputs again; only a rollback brings older data back");
        }
        if (!streamed) {
            // No write lies below the ends, so any cut up to them is as good as this one.
            cut = IntStream.range(0, ends.size())
                    .mapToObj(i -> Math.min(begin.getCut(i), ends.get(i)))
                    .toList();
        }
        // The clock may have stepped back since another push got its time, which must not put this one before it.
        long reachedMs = survey.dataset.getPushesList().stream()
                .mapToLong(Push::getAsOfMs)
                .reduce(nowMs, Math::max);
        return with(begin, cut, Math.max(current.getAsOfMs(), Math.min(begin.getTimeMs(), reachedMs)));
    }

    private static boolean exceeds(List<Long> offsets, List<Long> limits) {
        return IntStream.range(0, offsets.size()).anyMatch(partition -> offsets.get(partition) > limits.get(partition));
    }

    private CompletableFuture<BeginPush> byTime(Survey survey, BeginPush begin, long timeMs, long nowMs) {
        if (!survey.dataset.getStreamed()) {
            checkPast(timeMs, nowMs);
            return CompletableFuture.completedFuture(with(begin, survey.ends.offsets(), timeMs));
        }
        checkAgreement(survey, timeMs);
        return world.clockDoubts()
                .ask()
                .thenComposeAsync(
                        reports -> {
                            reports.stream()
                                    .flatMap(report -> report.getDoubtsList().stream())
                                    .forEach(doubt -> checkOutside(doubt, timeMs));
                            checkPast(timeMs, nowMs);
                            BeginPush marked = begin.toBuilder()
                                    .setByUnmeasuredClock(!begin.hasCheckpointOf()
                                            && reports.stream().anyMatch(report -> report.getUnmeasuredUntilMs() > 0))
                                    .build();
                            return cutAt(survey, begin, timeMs, reports).thenApply(cut -> with(marked, cut, timeMs));
                        },
                        loop);
    }

    private CompletableFuture<List<Long>> cutAt(
            Survey survey, BeginPush begin, long timeMs, List<ClockReport> reports) {
        if (begin.hasCheckpointOf()) {
            // It holds exactly what lies below its cut, wherever that is.
            return find(survey, begin, timeMs, -SLACK_MS);
        }
        long earlyMs = reports.stream()
                .filter(ClockReport::hasBehindMs)
                .mapToLong(report -> behindMs(report, timeMs))
                .min()
                .orElse(SLACK_MS);
        DoubtfulSpan doubtful = new DoubtfulSpan(world, survey.dataset, timeMs, earlyMs, begin);
        if (survey.dataset.getSpec().getKeyColumnsCount() == 0) {
            // Opaque values take no additions, so only what lies below the current version's cut is read.
            return find(survey, begin, timeMs, -earlyMs).thenComposeAsync(cut -> doubtful.cut(cut, cut), loop);
        }
        return find(survey, begin, timeMs, -SLACK_MS)
                .thenCombine(find(survey, begin, timeMs, SLACK_MS), Map::entry)
                .thenComposeAsync(span -> doubtful.cut(span.getKey(), span.getValue()), loop);
    }

    /** By this report, how much earlier than the time the log can have stamped a write that was sent after it. */
    private static long behindMs(ClockReport report, long timeMs) {
        long fromMs = timeMs - SLACK_MS;
        long untilMs = Math.min(timeMs, report.getLogMs());
        List<ClockError> near = report.getErrorsList().stream()
                .filter(span -> span.getUntilMs() >= fromMs && span.getFromMs() <= untilMs)
                .toList();
        return near.isEmpty()
                        || near.getFirst().getFromMs() > fromMs
                        || near.getLast().getUntilMs() < untilMs
                ? SLACK_MS
                : near.stream().mapToLong(ClockError::getBehindMs).max().orElseThrow();
    }

    /** The first records from this far after the time. */
    private CompletableFuture<List<Long>> find(Survey survey, BeginPush begin, long timeMs, long afterMs) {
        List<Long> ends = survey.ends.offsets();
        List<Integer> unproven = survey.ends.unproven(_ -> true);
        return search(survey, timeMs, afterMs)
                .thenComposeAsync(
                        found -> {
                            // A record that was found proves the cut, whoever leads. An end needs proof of its own.
                            List<Integer> open = unproven.stream()
                                    .filter(i -> found.get(i).equals(ends.get(i)))
                                    .toList();
                            return open.isEmpty()
                                    ? CompletableFuture.completedFuture(found)
                                    : survey.ends.prove(open, begin).thenCompose(_ -> search(survey, timeMs, afterMs));
                        },
                        loop);
    }

    private CompletableFuture<List<Long>> search(Survey survey, long timeMs, long afterMs) {
        return world.admin()
                .offsetsAt(Topic.stream(survey.dataset.getId()), survey.ends.offsets(), timeMs + afterMs)
                .exceptionally(failure -> {
                    TarnException cause = TarnException.from(failure);
                    throw cause.code() == ErrorCode.CONFLICT ? inDoubt(timeMs, cause.getMessage()) : cause;
                });
    }

    private static void checkPast(long timeMs, long nowMs) {
        if (timeMs < 0 || timeMs > nowMs + FUTURE_SLACK_MS) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The as-of time " + Instant.ofEpochMilli(timeMs) + " must lie between 1970 and now, which is "
                            + Instant.ofEpochMilli(nowMs));
        }
    }

    private static void checkAgreement(Survey survey, long timeMs) {
        List<ClockReading> clocks = survey.clocks();
        long apartMs = Collections.max(clocks, Comparator.comparingLong(clock -> clock.offsetMs() - clock.errorMs()))
                .distanceMs(
                        Collections.min(clocks, Comparator.comparingLong(clock -> clock.offsetMs() + clock.errorMs())));
        if (apartMs > SLACK_MS) {
            throw inDoubt(timeMs, "the brokers' clocks are at least %.1f s apart".formatted(apartMs / 1000.0));
        }
    }

    private static void checkOutside(ClockDoubt doubt, long timeMs) {
        if (timeMs >= doubt.getFromMs() && (!doubt.hasUntilMs() || timeMs - SLACK_MS <= doubt.getUntilMs())) {
            throw inDoubt(
                    timeMs,
                    "from " + Instant.ofEpochMilli(doubt.getFromMs()) + " until "
                            + (doubt.hasUntilMs() ? Instant.ofEpochMilli(doubt.getUntilMs()) : "now") + ", "
                            + doubt.getReason());
        }
    }

    private static TarnException inDoubt(long timeMs, String reason) {
        return new TarnException(
                ErrorCode.CONFLICT,
                "The cut at " + Instant.ofEpochMilli(timeMs) + " is in doubt: " + reason
                        + ". Run `tarn cut`, let the job's"
                        + " input catch up with every write before it, and give its text to --as-of; that needs no clock");
    }
}
