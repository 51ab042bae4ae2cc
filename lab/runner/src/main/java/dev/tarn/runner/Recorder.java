package dev.tarn.runner;

import dev.tarn.runner.Result.Status;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;

/** Writes a {@link Result} for each test as it ends. */
final class Recorder implements TestExecutionListener {
    private static final Pattern FRAMEWORK_FRAME = Pattern.compile(
            "(?m)^\\s+at (org\\.junit\\.(platform|jupiter\\.engine)|java\\.base/|dev\\.tarn\\.runner\\.TestJvm).*\\R");

    private final TestPlan plan;
    private final PrintStream out;
    private final Map<TestIdentifier, Long> starts = new ConcurrentHashMap<>();

    Recorder(TestPlan plan, PrintStream out) {
        this.plan = plan;
        this.out = out;
    }

    @Override
    public void executionStarted(TestIdentifier test) {
        starts.put(test, System.nanoTime());
        if (test.isTest()) {
            System.out.println("--- " + nameOf(test));
        }
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
        write(test, Status.SKIPPED, reason);
        skipUnstarted(test, reason);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        switch (result.getStatus()) {
            case SUCCESSFUL -> write(test, Status.PASSED, "");
            case FAILED ->
                write(
                        test,
                        Status.FAILED,
                        result.getThrowable().map(Recorder::trace).orElse(""));
            case ABORTED -> {
                String reason = result.getThrowable().map(Throwable::getMessage).orElse("");
                write(test, Status.SKIPPED, reason);
                skipUnstarted(test, reason);
            }
        }
    }

    private void skipUnstarted(TestIdentifier container, String reason) {
        plan.getDescendants(container).stream()
                .filter(test -> !starts.containsKey(test))
                .forEach(test -> write(test, Status.SKIPPED, reason));
    }

    /** A class or a parameterized method counts only if it fails itself, or is skipped with no case known. */
    private void write(TestIdentifier test, Status status, String detail) {
        if (test.isTest()
                || status == Status.FAILED
                || (status == Status.SKIPPED && plan.getChildren(test).isEmpty())) {
            long now = System.nanoTime();
            out.println(new Result(status, (now - starts.getOrDefault(test, now)) / 1e9, nameOf(test), detail).line());
        }
    }

    private static String nameOf(TestIdentifier test) {
        return switch (test.getSource().orElse(null)) {
            case ClassSource source -> source.getJavaClass().getSimpleName();
            case MethodSource source ->
                source.getJavaClass().getSimpleName() + "#" + source.getMethodName()
                        + (test.getDisplayName().startsWith(source.getMethodName() + "(")
                                ? ""
                                : " " + test.getDisplayName());
            case null, default -> test.getDisplayName();
        };
    }

    private static String trace(Throwable failure) {
        StringWriter text = new StringWriter();
        failure.printStackTrace(new PrintWriter(text));
        return FRAMEWORK_FRAME.matcher(text.toString()).replaceAll("");
    }
}
