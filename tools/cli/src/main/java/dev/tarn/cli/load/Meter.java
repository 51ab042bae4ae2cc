package dev.tarn.cli.load;

import java.io.Console;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress on standard error: a moving bar on a terminal, and an occasional line in a log. */
public final class Meter {
    private static final int WIDTH = 80;
    private static final long MEBIBYTE = 1 << 20;

    private Meter() {}

    // The console is null again without a terminal from JDK 25 on.
    @SuppressWarnings("SystemConsoleNull")
    public static ProgressBar ofBytes(String task, long total) {
        Console console = System.console();
        boolean terminal = console != null && console.isTerminal();
        boolean large = total >= 10 * MEBIBYTE;
        return new ProgressBarBuilder()
                .setTaskName(task)
                .setInitialMax(total)
                .setUnit(large ? " MiB" : " B", large ? MEBIBYTE : 1)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(terminal ? 200 : 10_000)
                .setConsumer(
                        terminal
                                ? new ConsoleProgressBarConsumer(System.err, WIDTH)
                                : new DelegatingProgressBarConsumer(Meter.lines(), WIDTH))
                .build();
    }

    /** The bar draws its end twice. */
    private static Consumer<String> lines() {
        AtomicReference<String> last = new AtomicReference<>("");
        return line -> {
            if (!line.equals(last.getAndSet(line))) {
                System.err.println(line);
            }
        };
    }
}
