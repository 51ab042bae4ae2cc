package dev.tarn.bench.clients;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.tarn.protocol.TarnException;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts reads by the tenth of a second in which they were sent, since a window of 10 s doesn't say when it went wrong. */
final class Moments {
    private static final int PER_SECOND = 10;
    private static final int MOST = 300 * PER_SECOND;
    private static final long NANOS_EACH = 1_000_000_000 / PER_SECOND;
    private static final long SLOW_NANOS = 5_000_000;
    private static final int SHOWN = 4;

    private final long startNanos = System.nanoTime();
    private final AtomicIntegerArray quick = new AtomicIntegerArray(MOST);
    private final AtomicIntegerArray slow = new AtomicIntegerArray(MOST);
    private final AtomicIntegerArray failed = new AtomicIntegerArray(MOST);

    private final Multiset<String> errors = ConcurrentHashMultiset.create();
    private final AtomicReferenceArray<String> errorOfMoment = new AtomicReferenceArray<>(MOST);

    int count(long sentNanos, @Nullable Throwable failure) {
        int at = Math.clamp((sentNanos - startNanos) / NANOS_EACH, 0, MOST - 1);
        if (failure != null) {
            String error = String.valueOf(TarnException.from(failure).getMessage());
            errors.add(error);
            errorOfMoment.set(at, error);
        }
        AtomicIntegerArray kind = failure != null ? failed : System.nanoTime() - sentNanos > SLOW_NANOS ? slow : quick;
        return kind.incrementAndGet(at);
    }

    /** Seconds since the first read. */
    double now() {
        return (System.nanoTime() - startNanos) / 1e9 - (double) first() / PER_SECOND;
    }

    /** Of the reads that were sent between these seconds. */
    double answeredPerSecond(double from, double to) {
        return (sum(quick, from, to) + sum(slow, from, to)) / (to - from);
    }

    /** The length of all moments in which a read failed. */
    double secondsFailing() {
        return (double) IntStream.range(0, MOST)
                        .filter(at -> failed.get(at) > 0)
                        .count()
                / PER_SECOND;
    }

    /** The same for those in which most reads did. */
    double secondsOut() {
        return (double) IntStream.range(0, MOST)
                        .filter(at -> failed.get(at) > quick.get(at) + slow.get(at))
                        .count()
                / PER_SECOND;
    }

    /** In seconds since the first read. */
    double lastFailure() {
        return last(at -> failed.get(at) > 0);
    }

    /** The same for the last moment in which most reads did. */
    double lastOut() {
        return last(at -> failed.get(at) > quick.get(at) + slow.get(at));
    }

    /** The same for the last moment in which reads were sent faster than that. */
    double lastAbove(double perSecond) {
        return last(at -> PER_SECOND * (quick.get(at) + slow.get(at) + failed.get(at)) > perSecond);
    }

    private double last(IntPredicate condition) {
        int last = IntStream.range(0, MOST).filter(condition).max().orElse(0);
        return (double) (last - first()) / PER_SECOND;
    }

    /** The worst seconds, each as SECOND:SLOW/FAILED. */
    String worst() {
        return IntStream.range(0, MOST / PER_SECOND)
                .filter(second -> bad(second) > 0)
                .boxed()
                .sorted(Comparator.comparingInt(this::bad).reversed())
                .limit(SHOWN)
                .sorted()
                .map(at -> String.format(Locale.ROOT, "%d:%d/%d", at, sum(slow, at, at + 1), sum(failed, at, at + 1)))
                .collect(joining(" "));
    }

    /** The reads that failed in each half second from then on, and why the last one did. */
    String failuresFrom(double second) {
        double last = lastFailure();
        return DoubleStream.iterate(second, at -> at <= last, at -> at + 0.5)
                        .mapToObj(at -> "" + sum(failed, at, at + 0.5))
                        .collect(joining(" "))
                + ". " + errorOfMoment.get(first() + (int) Math.round(last * PER_SECOND));
    }

    /** The commonest errors, each with its count. */
    String errors() {
        return Multisets.copyHighestCountFirst(errors).entrySet().stream()
                .limit(SHOWN)
                .map(Object::toString)
                .collect(joining("; "));
    }

    private int bad(int second) {
        return sum(slow, second, second + 1) + sum(failed, second, second + 1);
    }

    private int sum(AtomicIntegerArray kind, double from, double to) {
        int first = first();
        return IntStream.range(first + (int) (from * PER_SECOND), Math.min(MOST, first + (int) (to * PER_SECOND)))
                .map(kind::get)
                .sum();
    }

    private int first() {
        return IntStream.range(0, MOST)
                .filter(at -> quick.get(at) + slow.get(at) + failed.get(at) > 0)
                .findFirst()
                .orElse(0);
    }
}
