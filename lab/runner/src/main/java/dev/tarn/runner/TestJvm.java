package dev.tarn.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** The JVM of one job. Its arguments are {@code PART PARTS CLASS[#METHOD+METHOD]...}, with parts counted from 1. */
public final class TestJvm {
    /** The variables of its environment that the runner sets. */
    static final String RESULTS_FILE = "TARN_TEST_RESULTS";

    static final String RUNNER_PID = "TARN_TEST_RUNNER";

    /** A property, which TestCluster reads too. */
    static final String AT_ONCE = "tarn.classes.at.once";

    private static final String PARALLEL = "junit.jupiter.execution.parallel.";

    private static volatile boolean finished;

    private TestJvm() {}

    public static void main(String[] args) throws IOException, ClassNotFoundException {
        // Exits explicitly, as tests may have left threads behind.
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        ProcessHandle.of(Long.parseLong(requireNonNull(System.getenv(RUNNER_PID))))
                .orElseThrow()
                .onExit()
                .thenRun(() -> System.exit(1));
        Runtime.getRuntime().addShutdownHook(new Thread(TestJvm::showThreadsIfUnfinished));
        run(Integer.parseInt(args[0]), Integer.parseInt(args[1]), List.of(args).subList(2, args.length));
        finished = true;
        System.exit(0);
    }

    private static void run(int part, int parts, List<String> selectors) throws IOException, ClassNotFoundException {
        Launcher launcher = LauncherFactory.create();
        LauncherDiscoveryRequestBuilder request = LauncherDiscoveryRequestBuilder.request();
        List<TestIdentifier> methods = new ArrayList<>();
        for (String selector : selectors) {
            String[] classAndMethods = selector.split("#", 2);
            Class<?> type = Class.forName(classAndMethods[0], false, TestJvm.class.getClassLoader());
            if (Modifier.isAbstract(type.getModifiers())) {
                continue;
            }
            request.selectors(selectClass(type));
            boolean named = classAndMethods.length == 2;
            List<TestIdentifier> found = methodsOf(launcher, type, named ? classAndMethods[1] : "*");
            if (found.isEmpty()) {
                throw new IllegalArgumentException("There is no test in " + selector);
            }
            found.stream().filter(method -> named || isInScope(method)).forEach(methods::add);
        }
        Set<String> ours = new HashSet<>();
        for (int i = part - 1; i < methods.size(); i += parts) {
            ours.add(methods.get(i).getUniqueId());
        }
        PostDiscoveryFilter filter =
                test -> FilterResult.includedIf(ours.contains(test.getUniqueId().toString()));
        if (Boolean.getBoolean(AT_ONCE)) {
            request.configurationParameter(PARALLEL + "enabled", "true")
                    .configurationParameter(PARALLEL + "mode.classes.default", "concurrent")
                    .configurationParameter(PARALLEL + "config.executor-service", "WORKER_THREAD_POOL")
                    .configurationParameter(PARALLEL + "config.strategy", "fixed")
                    .configurationParameter(PARALLEL + "config.fixed.parallelism", String.valueOf(classesAtOnce()));
        }
        TestPlan plan = launcher.discover(request.filters(filter).build());
        try (PrintStream results =
                new PrintStream(new FileOutputStream(requireNonNull(System.getenv(RESULTS_FILE))), true, UTF_8)) {
            launcher.execute(plan, new Recorder(plan, results));
            results.println(Result.END);
        }
    }

    /** Each class may keep a core busy, and more than four would queue at their cluster's one controller. */
    private static int classesAtOnce() {
        return Math.min(4, Runtime.getRuntime().availableProcessors());
    }

    /** In the same order in every JVM, so that each method is in exactly one part. */
    private static List<TestIdentifier> methodsOf(Launcher launcher, Class<?> type, String names) {
        Pattern wanted = Pattern.compile(names.replace("*", ".*").replace('+', '|'));
        TestPlan plan = launcher.discover(LauncherDiscoveryRequestBuilder.request()
                .selectors(selectClass(type))
                .build());
        return plan.getRoots().stream()
                .flatMap(root -> plan.getDescendants(root).stream())
                .filter(test -> test.getSource().orElse(null) instanceof MethodSource method
                        && wanted.matcher(method.getMethodName()).matches())
                .sorted(Comparator.comparing(TestIdentifier::getUniqueId))
                .toList();
    }

    private static boolean isInScope(TestIdentifier method) {
        return Runner.WITH_LONG_TESTS
                || method.getTags().stream().noneMatch(tag -> tag.getName().equals("long"));
    }

    /** They show where a test hangs, or who called exit. */
    private static void showThreadsIfUnfinished() {
        if (!finished) {
            Thread.getAllStackTraces().forEach((thread, frames) -> {
                System.err.println(thread.getName());
                Arrays.stream(frames).forEach(frame -> System.err.println("\tat " + frame));
            });
        }
    }
}
