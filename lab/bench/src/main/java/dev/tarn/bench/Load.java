package dev.tarn.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Workload.Step;
import dev.tarn.local.Poll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One open-loop run of a workload's reads and writes. Requests fall due at random moments whatever the store does, and
 * are timed from those moments.
 */
public final class Load {
    public static final int WINDOW_SECONDS = 10;

    /** A little over 1%, since the number of reads in a window is random. */
    private static final double HOPELESS_SHARE = 0.011;

    private static final double WRITES_PER_THREAD = 50_000;

    private final Workload workload;
    private final Target target;
    private final Corpus corpus;
    private final AnswerChecker checker;
    private final double maxReadsInFlight;
    private final Window warmup = new Window();
    private final List<Window> windows;
    private final SlowReads slowReads;
    private final AtomicInteger readsInFlight = new AtomicInteger();
    private final AtomicInteger writesInFlight = new AtomicInteger();
    private final AtomicLong lastWriteTag = new AtomicLong();
    private final List<Runnable> drivers;
    private final CountDownLatch givenUp = new CountDownLatch(1);
    private volatile long startNanos;
    private long p99LimitMicros = Long.MAX_VALUE;
    private int secondsRun;
    private int lowestKey;
    private boolean even;
    private @Nullable Semaphore room;

    /** While reads are further behind than the patience, those that fall due count as failed and are not sent. */
    public Load(Workload workload, Target target, Duration patience) {
        // The rate is the salt, so that the trials of a search don't repeat one another's requests.
        this(workload, target, patience, Double.hashCode(workload.readsPerSecond()));
    }

    /** Loads that differ in their salt send different requests for the same data. */
    Load(Workload workload, Target target, Duration patience, long salt) {
        this.workload = workload;
        this.target = target;
        corpus = new Corpus(workload);
        checker = new AnswerChecker(corpus);
        maxReadsInFlight = Math.max(1000, workload.readsPerSecond() * patience.toMillis() / 1000);
        windows = Stream.generate(Window::new)
                .limit(Math.ceilDiv(workload.seconds(), WINDOW_SECONDS))
                .toList();
        slowReads = new SlowReads(workload.seconds());
        drivers = prepareDrivers(new SplittableRandom(workload.seed() + salt));
    }

    /** Makes the run end early, once a window has had so many slow reads that its p99 must pass the limit. */
    public void giveUpAbove(double p99Ms) {
        p99LimitMicros = (long) (p99Ms * 1000);
    }

    /** Before the run. No read then begins with a key below this number. */
    public void avoidKeysBelow(int number) {
        lowestKey = number;
    }

    /** Before the run. Requests then fall due at even intervals, so that they seldom queue behind one another. */
    public void spaceEvenly() {
        even = true;
    }

    /** Before the run. It then sends a read whenever fewer than so many are under way, whatever the workload's rate. */
    public void keepUnderWay(int reads) {
        room = new Semaphore(reads);
    }

    /** Ends the run with the window that is under way. */
    public void endWithWindow() {
        sleepUntil(nanosAt((int) (elapsed().toSeconds() / WINDOW_SECONDS + 1) * WINDOW_SECONDS) - 10_000_000);
        givenUp.countDown();
    }

    public boolean gaveUp() {
        return givenUp.getCount() == 0;
    }

    /**
     * Warms up, runs, and waits for the last answers.
     *
     * @param alongside each runs on a thread of its own, from the start of the warm-up
     * @param progress gets each window as it ends, without the answers still to come
     */
    public List<WindowReport> run(List<Runnable> alongside, Consumer<WindowReport> progress) {
        return runFrom(System.nanoTime() + SECONDS.toNanos(workload.warmupSeconds()), alongside, progress);
    }

    /** Runs once the lead has passed, in which its threads start. */
    public List<WindowReport> runAfter(Duration lead, List<Runnable> alongside) {
        return runFrom(
                System.nanoTime() + lead.plusSeconds(workload.warmupSeconds()).toNanos(), alongside, _ -> {});
    }

    /** The same, with the warm-up ending at the given {@link System#nanoTime}. */
    List<WindowReport> runFrom(long firstWindowNanos, List<Runnable> alongside, Consumer<WindowReport> progress) {
        startNanos = firstWindowNanos;
        List<Thread> threads = Stream.concat(drivers.stream(), alongside.stream())
                .map(task -> Thread.ofPlatform().daemon().name("bench-driver").start(task))
                .toList();
        sleepUntil(startNanos);
        for (int i = 0; i < windows.size() && !gaveUp(); i++) {
            long serverBefore = target.serverCpuNanos();
            long clientBefore = Cpu.nanosOf(ProcessHandle.current());
            awaitEnd(windows.get(i));
            windows.get(i).serverCpuNanos = target.serverCpuNanos() - serverBefore;
            windows.get(i).clientCpuNanos = Cpu.nanosOf(ProcessHandle.current()) - clientBefore;
            if (secondsOf(i) > 0) {
                progress.accept(report(i));
            }
        }
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        if (!Poll.until(Duration.ofMinutes(3), () -> readsInFlight.get() + writesInFlight.get() == 0)) {
            throw new IllegalStateException("Some requests were never answered");
        }
        // A wrong answer counts wherever it falls.
        windows.getFirst().wrongReads.add(warmup.wrongReads.sum());
        int begun = Math.ceilDiv(secondsRun, WINDOW_SECONDS);
        windows.stream()
                .skip(begun)
                .forEach(later -> windows.getFirst().wrongReads.add(later.wrongReads.sum()));
        return IntStream.range(0, begun).mapToObj(this::report).toList();
    }

    private void awaitEnd(Window window) {
        int seconds = Math.min(WINDOW_SECONDS, workload.seconds() - secondsRun);
        for (int second = 0; second < seconds && !gaveUp(); second++) {
            sleepUntil(nanosAt(++secondsRun));
            if (p99LimitMicros < Window.WORST_MICROS
                    && window.readMicros.getCountBetweenValues(p99LimitMicros, Window.WORST_MICROS)
                            > HOPELESS_SHARE * workload.readsPerSecond() * seconds) {
                givenUp.countDown();
            }
        }
    }

    /** After the run: all its windows as one. */
    public WindowReport whole() {
        Window all = new Window();
        for (Window window : windows) {
            all.add(window.save());
            all.lateMicros.add(window.lateMicros);
        }
        return all.report(0, secondsRun);
    }

    /** The last error of each window that had one, without repeats. */
    public List<String> errors() {
        return windows.stream()
                .map(Window::lastFailure)
                .filter(error -> !error.isEmpty())
                .distinct()
                .toList();
    }

    /** How many reads failed or took over 5 ms, and the half seconds that had most of them. */
    public String slowReads() {
        return slowReads.toString();
    }

    /** A task to run alongside, which acts so long after the warm-up, or when the run gives up. */
    public <T> FutureTask<T> at(Duration after, Supplier<T> action) {
        return new FutureTask<>(() -> {
            boolean _ = Uninterruptibles.awaitUninterruptibly(givenUp, after.minus(elapsed()));
            return action.get();
        });
    }

    /** Since the warm-up ended. */
    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** With those of the warm-up. */
    public long readsSent() {
        return Stream.concat(Stream.of(warmup), windows.stream())
                .mapToLong(window -> window.lateMicros.getTotalCount())
                .sum();
    }

    long nanosAt(int second) {
        return startNanos + SECONDS.toNanos(second);
    }

    Window windowAt(long nanos) {
        long index = Math.floorDiv(nanos - startNanos, SECONDS.toNanos(WINDOW_SECONDS));
        return index < 0 ? warmup : windows.get((int) Math.min(index, windows.size() - 1));
    }

    List<Window> windows() {
        return windows;
    }

    AnswerChecker checker() {
        return checker;
    }

    /** Calls the action at each due time of a Poisson process, until the run ends. */
    void atRate(double perSecond, SplittableRandom random, LongConsumer action) {
        atRate(perSecond, -workload.warmupSeconds(), workload.seconds(), random, false, action);
    }

    private void inSteps(double firstRate, SplittableRandom random, LongConsumer action) {
        Step current = new Step(-workload.warmupSeconds(), 1);
        for (Step next : Iterables.concat(workload.readSteps(), List.of(new Step(workload.seconds(), 0)))) {
            atRate(
                    firstRate * current.times(),
                    current.atSecond(),
                    next.atSecond(),
                    random,
                    target.readsInCallersThread(),
                    action);
            current = next;
        }
    }

    private void atRate(
            double perSecond,
            int fromSecond,
            int toSecond,
            SplittableRandom random,
            boolean spin,
            LongConsumer action) {
        long endNanos = nanosAt(toSecond);
        // A machine that is late for the warm-up skips what it missed.
        long dueNanos =
                fromSecond < 0 ? Math.clamp(System.nanoTime(), nanosAt(fromSecond), startNanos) : nanosAt(fromSecond);
        while (perSecond > 0
                && !gaveUp()
                && (dueNanos += (long) ((even ? 1 : random.nextExponential()) * 1e9 / perSecond)) < endNanos) {
            while (spin && dueNanos - System.nanoTime() > 0) {
                Thread.onSpinWait();
            }
            sleepUntil(dueNanos);
            action.accept(dueNanos);
        }
    }

    static void sleepUntil(long nanos) {
        for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    private List<Runnable> prepareDrivers(SplittableRandom seeds) {
        int readers = target.readers().size();
        int writers = (int) Math.ceil(workload.writesPerSecond() / WRITES_PER_THREAD);
        List<SplittableRandom> randoms = seeds.splits(readers + writers)
                .map(SplittableRandom.class::cast)
                .toList();
        return IntStream.range(0, readers + writers)
                .parallel()
                .mapToObj(i -> i < readers
                        ? readDriver(target.readers().get(i), workload.readsPerSecond() / readers, randoms.get(i))
                        : writeDriver(workload.writesPerSecond() / writers, randoms.get(i)))
                .toList();
    }

    private Runnable readDriver(Target.Reader reader, double rate, SplittableRandom random) {
        KeyPicker picker = picker(rate * workload.batchKeys().mean(), random);
        AtomicLong sent = new AtomicLong();
        LongConsumer send = dueNanos -> {
            if (workload.sessionReads() > 0 && sent.getAndIncrement() % workload.sessionReads() == 0) {
                reader.startSession();
            }
            read(reader, picker, dueNanos);
        };
        return () -> {
            if (room == null) {
                inSteps(rate, random, send);
                return;
            }
            while (System.nanoTime() < nanosAt(workload.seconds())) {
                room.acquireUninterruptibly();
                send.accept(System.nanoTime());
            }
        };
    }

    private Runnable writeDriver(double rate, SplittableRandom random) {
        KeyPicker picker = picker(rate, random);
        return () -> atRate(rate, random, dueNanos -> write(picker.pick(), dueNanos));
    }

    private KeyPicker picker(double keysPerSecond, SplittableRandom random) {
        return new KeyPicker(workload, random, 4 * keysPerSecond * (workload.warmupSeconds() + workload.seconds()));
    }

    private void read(Target.Reader reader, KeyPicker picker, long dueNanos) {
        Window window = windowAt(dueNanos);
        double behind = readsInFlight.get() + (System.nanoTime() - dueNanos) / 1e9 * workload.readsPerSecond();
        if (behind > maxReadsInFlight && room == null) {
            window.countUnanswered(window.failedReads);
            return;
        }
        Window.recordSince(window.lateMicros, dueNanos);
        long[] numbers = picker.pickBatchFrom(lowestKey);
        List<byte[]> keys = new ArrayList<>(numbers.length);
        for (long number : numbers) {
            keys.add(corpus.keyOf(number));
        }
        readsInFlight.incrementAndGet();
        reader.read(keys).whenComplete((answer, failure) -> {
            if (failure != null) {
                window.countUnanswered(window.failedReads);
                window.noteFailure(failure);
            } else if (!(target.holdsCorpus() ? checker.isRight(numbers, answer) : target.isRight(numbers, answer))) {
                window.countUnanswered(window.wrongReads);
            } else {
                Window.recordSince(window.readMicros, dueNanos);
                window.keys.add(numbers.length);
                window.maxLagMs.accumulate(answer.lagMs());
            }
            slowReads.record(dueNanos - startNanos, System.nanoTime() - startNanos, failure != null);
            if (failure == null) {
                answer.close();
            }
            readsInFlight.decrementAndGet();
            if (room != null) {
                room.release();
            }
        });
    }

    private void write(long number, long dueNanos) {
        Window window = windowAt(dueNanos);
        writesInFlight.incrementAndGet();
        target.write(corpus.keyOf(number), corpus.value(number, lastWriteTag.decrementAndGet()))
                .whenComplete((saved, failure) -> {
                    if (failure != null) {
                        window.failedWrites.increment();
                        window.noteFailure(failure);
                    } else {
                        Window.recordSince(window.saveMicros, dueNanos);
                    }
                    writesInFlight.decrementAndGet();
                });
    }

    private int secondsOf(int window) {
        return Math.min(WINDOW_SECONDS, secondsRun - window * WINDOW_SECONDS);
    }

    private WindowReport report(int window) {
        return windows.get(window).report(window * WINDOW_SECONDS, secondsOf(window));
    }
}
