package dev.tarn.bench.peers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Samples the servers' cores with Linux's perf, and says what a key costs by cause. */
final class Profile implements AutoCloseable {
    private static final int SAMPLES_PER_SECOND = 1999;
    private static final int SYMBOLS_SHOWN = 25;
    private static final Pattern SAMPLE = Pattern.compile("\\s*(?<thread>.*?)\\s+\\[\\d+]\\s+[0-9a-f]+ (?<place>.*)");

    private record Cause(String name, Pattern symbols) {
        Cause(String name, String symbols) {
            this(name, Pattern.compile(symbols));
        }
    }

    // The first that matches counts. Inlined code counts for the method that it is in.
    private static final List<Cause> IN_KERNEL = List.of(
            new Cause("kernel-wake", "irqrestore|try_to_wake|ipi|apic|smp_call"),
            new Cause("kernel-zero", "post_alloc|clear_page|kernel_init_pages|memset|rep_stos|prep_new_page"),
            new Cause("kernel-copy", "copy_from_iter|copy_to_iter|rep_movs|copy_user|copy_folio"),
            new Cause("kernel-wait", "task_switch|schedule|epoll|^ep_|hrtimer|timerfd|eventfd|futex"),
            new Cause("kernel-pin", "gup_|pipe|splice|grab_folio|iov_iter_(get|extract)"));
    private static final List<Cause> IN_PROCESS = List.of(
            new Cause("tls", "tcnative|libcrypto|aes|gcm|ssl|SSL|Ssl"),
            new Cause("copy", "StubRoutines|arraycopy|memmove|memp?cpy|Copy::|EntryCopier"),
            new Cause("prefetch", "[pP]refetch"),
            new Cause("libc", "libc\\.so"),
            new Cause("look-up", "tarn\\.store|hashtable|siphash|lookupKey"),
            new Cause("network", "netty|tarn\\.net"),
            new Cause("request", "tarn\\.server|tarn\\.protocol|micrometer"),
            new Cause("interpreter", "Interpreter"));

    private final Path file;
    private final Process recorder;
    private volatile long fromNanos;

    /** Returns once perf is recording, which is when it starts its command. That ends with its input. */
    Profile(Path file, List<Integer> cpus) throws IOException {
        this.file = file;
        recorder = new ProcessBuilder(
                        "perf",
                        "record",
                        "-qBN",
                        "--event=cpu-clock",
                        "--clockid=monotonic",
                        "--freq=" + SAMPLES_PER_SECOND,
                        "--cpu=" + Cores.list(cpus),
                        "--output=" + file,
                        "sh",
                        "-c",
                        "echo; exec cat")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (recorder.getInputStream().read() < 0) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "perf can't record. It needs root, or kernel.perf_event_paranoid=0");
        }
    }

    /** Only samples from now on count. */
    void begin() {
        fromNanos = System.nanoTime();
    }

    @Override
    public void close() throws IOException {
        recorder.getOutputStream().close();
        recorder.onExit().join();
    }

    /**
     * Ends the recording, and describes so many seconds of it.
     *
     * @param jvms the servers that have compiled Java code to name
     */
    String describe(List<ProcessHandle> jvms, int seconds, double keysPerSecond) throws IOException {
        close();
        String span = String.format(Locale.ROOT, "--time=%.3f,%.3f", fromNanos / 1e9, fromNanos / 1e9 + seconds);
        jvms.parallelStream()
                .forEach(jvm -> Programs.run(
                        System.getProperty("java.home") + "/bin/jcmd", "" + jvm.pid(), "Compiler.perfmap"));
        Process script = new ProcessBuilder("perf", "script", "--input=" + file, span, "--fields=comm,cpu,ip,sym,dso")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (BufferedReader samples = script.inputReader()) {
            return summarize(samples.lines(), keysPerSecond * seconds);
        } finally {
            Files.delete(file);
            for (ProcessHandle jvm : jvms) {
                Files.deleteIfExists(Path.of("/tmp/perf-" + jvm.pid() + ".map"));
            }
        }
    }

    /** The group of threads with the most samples is taken to be the one that answers reads, and is split by cause. */
    static String summarize(Stream<String> samples, double keys) {
        Map<String, Multiset<String>> places = new HashMap<>();
        samples.map(SAMPLE::matcher)
                .filter(Matcher::matches)
                .forEach(sample -> places.computeIfAbsent(
                                CpuSample.groupOf(sample.group("thread")), _ -> HashMultiset.create())
                        .add(sample.group("place")));
        places.remove("swapper");
        String reads = places.entrySet().stream()
                .filter(group -> !CpuSample.isCompiler(group.getKey()))
                .max(Comparator.comparingInt(group -> group.getValue().size()))
                .orElseThrow(() -> new TarnException(ErrorCode.UNAVAILABLE, "perf recorded no samples"))
                .getKey();
        Map<String, Double> causes = new HashMap<>();
        Map<String, Double> symbols = new HashMap<>();
        places.forEach((thread, counts) -> counts.forEachEntry((place, count) -> {
            double nanos = count * 1e9 / SAMPLES_PER_SECOND / keys;
            causes.merge(thread.equals(reads) ? causeOf(place) : "other-threads", nanos, Double::sum);
            symbols.merge((thread.equals(reads) ? "" : thread + ":") + shortName(place), nanos, Double::sum);
        }));
        return "  causes: " + Usage.largestFirst(causes, causes.size()) + "\n  symbols: "
                + Usage.largestFirst(symbols, SYMBOLS_SHOWN);
    }

    private static String causeOf(String place) {
        boolean kernel = place.contains("([kernel");
        // The types that a method takes and returns say nothing of where it is.
        String name = place.endsWith(".map)") ? symbolOf(place) : place;
        return (kernel ? IN_KERNEL : IN_PROCESS)
                .stream()
                        .filter(cause -> cause.symbols.matcher(name).find())
                        .map(Cause::name)
                        .findFirst()
                        .orElse(kernel ? "kernel-tcp-and-rest" : "rest");
    }

    private static String symbolOf(String place) {
        String head = place.substring(0, place.indexOf('(')).strip();
        return head.contains(".") ? head.substring(head.lastIndexOf(' ') + 1) : head;
    }

    /** A function, a class and method, or the file of code that has no names. */
    private static String shortName(String place) {
        return place.startsWith("[unknown]")
                ? place.replaceAll(".*/|\\d{6,}| \\(deleted|\\)", "")
                : symbolOf(place).replaceFirst("^([a-z\\d]+\\.)+(?=[A-Z])", "");
    }
}
