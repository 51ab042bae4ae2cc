package dev.tarn.e2e.support;

import dev.tarn.cli.Tarn;
import java.io.PrintWriter;
import java.util.spi.ToolProvider;

/** Lets the shared test clusters run commands in this JVM. Their module can't depend on this one. */
public final class TarnTool implements ToolProvider {
    @Override
    public String name() {
        return "tarn";
    }

    @Override
    public int run(PrintWriter out, PrintWriter err, String... args) {
        return Tarn.commandLine().setOut(out).setErr(err).execute(args);
    }
}
