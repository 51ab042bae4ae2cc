package dev.tarn.broker;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.tarn.log.ClockReading;
import dev.tarn.log.ClockSteps;
import dev.tarn.proto.ClockDoubt;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.ClockStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides a log node's time from what it hears of all regions' clocks. It does no I/O, and is for one thread.
 *
 * <ul>
 *   <li><b>Unset</b>, until a majority of regions answers. It then takes the log's time from a node that runs, or else
 *       the time on which a majority's wall clocks agree, and is confirmed. But a machine or a server that has stayed up has kept the time,
 *       and if the wall clocks differ from that, it goes on from there in doubt. With none of these, it guesses.
 *       If nothing has kept the time, all nodes report the outage as unmeasured, and it ages no value and no id.
 *   <li><b>Confirmed</b>: it follows the majority within {@link #TOLERANCE_MS}, and runs on by itself without one.
 *   <li><b>In doubt</b>: the majority differs, or there has been none. If the majority comes round, the times were right
 *       all along. Otherwise the time is corrected, and the span in doubt is kept, so that no cut by time falls in it.
 * </ul>
 *
 * <p>All nodes keep each other's steps forward, for {@link TimedAppends}.
 */
final class Timekeeping {
    /** Half of what a cut by time allows for. */
    static final long TOLERANCE_MS = 500;

    /** Most wall clocks may be wrong together for this long without moving the log's time. */
    static final long PATIENCE_MS = 300_000;

    /** How long a start waits for a good answer before it makes do. */
    static final long START_PATIENCE_MS = 10_000;

    /** The floor of a node that has run, and has lost its record of the time. */
    static final long FORGOTTEN_FLOOR_MS = 1;

    private static final long EXACT_MS = 200;
    private static final int DOUBTS_KEPT = 64;
    private static final String NO_MAJORITY = "no majority of regions had clocks that agreed";
    private static final String OTHER_TIME = "most regions' clocks differed from the log's";

    /** What one log node answered, this one included. A node of an older release has no reading. */
    record Heard(
            String region,
            @Nullable ClockReading wall,
            @Nullable ClockReading log,
            ClockReport report) {
        Optional<ClockReading> kept() {
            return Optional.ofNullable(wall)
                    .filter(_ -> report.hasKeptMs())
                    .map(read -> new ClockReading(
                            read.offsetMs() + report.getKeptMs() - report.getWallMs(), read.errorMs()));
        }
    }

    private final IntSupplier majority;
    private final LongSupplier monotonicMs;
    private final long floorMs;
    private volatile ClockSteps steps;
    private List<ClockDoubt> past;
    private @Nullable ClockDoubt open;
    private @Nullable SteeredTime time;
    private boolean corrected;
    private long confirmedAtMs;
    private boolean everConfirmed;
    private @Nullable Long resumedOffsetMs;
    private long setMs;
    private long unmeasuredUntilMs;

    /** @param saved this node's last report before it started, with the time that its machine has kept until now, if any */
    Timekeeping(IntSupplier majority, LongSupplier monotonicMs, ClockReport saved) {
        this.majority = majority;
        this.monotonicMs = monotonicMs;
        floorMs = Math.max(saved.getFloorMs(), saved.getLogMs());
        unmeasuredUntilMs = saved.getUnmeasuredUntilMs();
        resumedOffsetMs = saved.hasKeptMs() ? saved.getKeptMs() - monotonicMs.getAsLong() : null;
        setMs = saved.hasSetMs() ? saved.getSetMs() : floorMs;
        steps = ClockSteps.NONE.with(saved.getStepsList());
        past = saved.getDoubtsList().stream().filter(ClockDoubt::hasUntilMs).toList();
        open = saved.getDoubtsList().stream()
                .filter(doubt -> !doubt.hasUntilMs())
                .findFirst()
                .orElse(null);
    }

    /** Any thread may ask. A step is among them before the time takes it. */
    ClockSteps steps() {
        return steps;
    }

    Optional<SteeredTime> time() {
        return Optional.ofNullable(time);
    }

    /** How far ahead of the monotonic clock the time is that was last confirmed, until it is corrected. */
    Optional<Long> keptOffsetMs() {
        return time == null
                ? Optional.ofNullable(resumedOffsetMs)
                : Optional.of(time.offsetMs()).filter(_ -> everConfirmed && !corrected);
    }

    /** All but the times that run, which the caller adds when it answers. */
    ClockReport report() {
        ClockReport.Builder report = ClockReport.newBuilder()
                .setFloorMs(floorMs)
                .setUnmeasuredUntilMs(unmeasuredUntilMs)
                .setSetMs(setMs)
                .setConfirmed(time != null && open == null)
                .addAllSteps(steps.toList())
                .addAllDoubts(past);
        return (open == null ? report : report.addDoubts(open)).build();
    }

    /**
     * Sets the time if what was heard is enough.
     *
     * @param servers the times that they have kept. They are asked only if no log node has
     */
    void tryToStart(List<Heard> all, Supplier<List<ClockReading>> servers, long waitedMs) {
        boolean patient = waitedMs < START_PATIENCE_MS;
        List<Heard> heard = all.stream()
                .filter(node -> !patient || node.wall == null || node.wall.errorMs() <= EXACT_MS)
                .toList();
        if (heard.stream().map(Heard::region).distinct().count() < majority.getAsInt()) {
            return;
        }
        List<ClockReading> running = confirmedLogs(heard);
        Optional<ClockReading> agreed =
                running.isEmpty() ? agreedWall(heard) : Optional.of(ClockReading.median(running));
        if (agreed.isEmpty() && patient && heard.stream().allMatch(node -> node.wall != null && node.log == null)) {
            return;
        }
        long floor = heard.stream().mapToLong(node -> node.report.getFloorMs()).reduce(floorMs, Math::max);
        List<ClockReading> keptByNodes =
                heard.stream().flatMap(node -> node.kept().stream()).toList();
        List<ClockReading> kept = keptByNodes.isEmpty() && running.isEmpty() ? servers.get() : keptByNodes;
        boolean resumes = running.isEmpty()
                && !kept.isEmpty()
                && kept.stream()
                        .noneMatch(own -> agreed.filter(wall -> wall.distanceMs(own) <= TOLERANCE_MS)
                                .isPresent());
        SteeredTime started = new SteeredTime(
                monotonicMs,
                resumes
                        // A machine that was frozen has kept too early a time.
                        ? Math.max(ClockReading.median(kept).offsetMs(), floor - monotonicMs.getAsLong())
                        : agreed.map(found -> mostExact(found, heard)).orElseGet(() -> guess(heard, floor)));
        long nowMs = started.milliseconds();
        time = started;
        learnSteps(heard);
        setMs = heard.stream()
                .filter(node -> node.report.hasKeptMs() && node.report.hasSetMs())
                .mapToLong(node -> node.report.getSetMs())
                .min()
                // A new log has no floor, and no record from before its first time either.
                .orElse(Math.min(nowMs, floor));
        learnOutages(all);
        boolean forgotten = floor == FORGOTTEN_FLOOR_MS && heard.stream().allMatch(node -> node.log == null);
        if (forgotten) {
            keep(doubt(floor, "no log node had its record of the log's time").toBuilder()
                    .setUntilMs(nowMs)
                    .build());
        }
        if (forgotten || (running.isEmpty() && kept.isEmpty() && floor > 0)) {
            // Clocks that are ahead alike look just like a longer outage.
            unmeasuredUntilMs = Math.max(unmeasuredUntilMs, nowMs);
            keepStep(floor, nowMs);
        }
        // Nothing can now tell whether the times of an earlier run were right.
        closeDoubt(nowMs);
        if (resumes) {
            confirm(nowMs);
            open = doubt(nowMs, agreed.isEmpty() ? NO_MAJORITY : OTHER_TIME);
        } else if (agreed.isEmpty()) {
            open = doubt(Math.min(nowMs, floor), NO_MAJORITY);
        } else {
            confirm(nowMs);
            if (floor - nowMs > TOLERANCE_MS) {
                keep(doubt(nowMs, "the log restarted at an earlier time than it had reached").toBuilder()
                        .setUntilMs(floor)
                        .build());
            }
        }
    }

    /** On machines whose clocks agree, a node starts exactly at its own. */
    private static long mostExact(ClockReading found, List<Heard> heard) {
        return walls(heard)
                .filter(wall -> wall.errorMs() < found.errorMs() && wall.distanceMs(found) == 0)
                .min(comparingLong(ClockReading::errorMs))
                .orElse(found)
                .offsetMs();
    }

    /** The earliest that doesn't go back, since a time can later be put forward at once, but not back. */
    private long guess(List<Heard> heard, long floor) {
        long lowestMs = floor - TOLERANCE_MS - monotonicMs.getAsLong();
        List<Long> offsets = heard.stream()
                .flatMap(node -> Stream.ofNullable(node.log == null ? node.wall : node.log))
                .map(ClockReading::offsetMs)
                .sorted()
                .toList();
        return offsets.stream().filter(offset -> offset >= lowestMs).findFirst().orElse(offsets.getLast());
    }

    /** Call it about twice a second once the time is set. */
    void steer(List<Heard> heard) {
        SteeredTime own = time().orElseThrow();
        learnOutages(heard);
        heard.stream()
                .flatMap(node -> node.report.getDoubtsList().stream())
                .filter(ClockDoubt::hasUntilMs)
                .forEach(this::keep);
        learnSteps(heard);
        ClockReading wall = agreedWall(heard).orElse(null);
        if (wall == null) {
            return;
        }
        long offsetMs = own.offsetMs();
        if (wall.distanceMs(new ClockReading(offsetMs, 0)) <= TOLERANCE_MS) {
            own.slewTo(wall.nearest(offsetMs));
            if (corrected) {
                closeDoubt(own.milliseconds());
                setMs = own.milliseconds();
            }
            open = null;
            confirm(own.milliseconds());
            return;
        }
        if (open == null) {
            open = doubt(confirmedAtMs, OTHER_TIME);
        }
        boolean outvoted = confirmedLogs(heard).stream().anyMatch(log -> log.distanceMs(wall) <= TOLERANCE_MS);
        if (corrected || !everConfirmed || outvoted || own.milliseconds() - confirmedAtMs > PATIENCE_MS) {
            long nowMs = own.milliseconds();
            keepStep(nowMs, nowMs + wall.offsetMs() - offsetMs);
            if (!corrected && !outvoted) {
                // The clocks may have been wrong ever since the log took its time from them, and be right only now.
                open = open.toBuilder()
                        .setFromMs(Math.min(open.getFromMs(), setMs))
                        .build();
            }
            corrected = true;
            own.correctTo(wall.offsetMs());
        }
    }

    private void learnSteps(List<Heard> heard) {
        heard.forEach(node -> keep(node.report.getStepsList()));
    }

    /** Only a step forward matters. */
    private void keepStep(long untilMs, long toMs) {
        if (toMs > untilMs) {
            keep(List.of(
                    ClockStep.newBuilder().setUntilMs(untilMs).setToMs(toMs).build()));
        }
    }

    private void keep(List<ClockStep> more) {
        ClockSteps known = steps;
        steps = known.with(more);
    }

    private void confirm(long nowMs) {
        confirmedAtMs = nowMs;
        everConfirmed = true;
        corrected = false;
    }

    private void learnOutages(List<Heard> heard) {
        heard.forEach(node -> unmeasuredUntilMs = Math.max(unmeasuredUntilMs, node.report.getUnmeasuredUntilMs()));
    }

    private Optional<ClockReading> agreedWall(List<Heard> heard) {
        List<ClockReading> regions = heard.stream().collect(groupingBy(Heard::region)).values().stream()
                .map(nodes -> walls(nodes).toList())
                .flatMap(walls -> ClockReading.agreed(walls, walls.size() / 2 + 1, TOLERANCE_MS).stream())
                .toList();
        return ClockReading.agreed(regions, majority.getAsInt(), TOLERANCE_MS);
    }

    private static Stream<ClockReading> walls(List<Heard> heard) {
        return heard.stream().flatMap(node -> Stream.ofNullable(node.wall));
    }

    private static List<ClockReading> confirmedLogs(List<Heard> heard) {
        return heard.stream()
                .filter(node -> node.report.getConfirmed())
                .flatMap(node -> Stream.ofNullable(node.log))
                .toList();
    }

    private static ClockDoubt doubt(long fromMs, String reason) {
        return ClockDoubt.newBuilder().setFromMs(fromMs).setReason(reason).build();
    }

    private void closeDoubt(long nowMs) {
        if (open != null) {
            keep(open.toBuilder()
                    .setFromMs(Math.min(open.getFromMs(), nowMs))
                    .setUntilMs(nowMs)
                    .build());
            open = null;
        }
    }

    /** Spans that overlap become one, and so do the two oldest once there are too many. */
    private void keep(ClockDoubt doubt) {
        List<ClockDoubt> merged = new ArrayList<>();
        Stream.concat(past.stream(), Stream.of(doubt))
                .sorted(comparingLong(ClockDoubt::getFromMs))
                .forEachOrdered(next -> merged.add(
                        !merged.isEmpty()
                                        && next.getFromMs() <= merged.getLast().getUntilMs()
                                ? span(merged.removeLast(), next)
                                : next));
        if (merged.size() > DOUBTS_KEPT) {
            merged.addFirst(span(merged.removeFirst(), merged.removeFirst()));
        }
        past = merged;
    }

    private static ClockDoubt span(ClockDoubt first, ClockDoubt second) {
        return first.toBuilder()
                .setUntilMs(Math.max(first.getUntilMs(), second.getUntilMs()))
                .build();
    }
}
