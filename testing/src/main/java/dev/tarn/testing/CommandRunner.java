package dev.tarn.testing;

import dev.tarn.local.Installation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the real command line, as built in build/. */
public final class CommandRunner {
    private static final long TIMEOUT_MINUTES = 8;

    private CommandRunner() {}

    /** The command, not yet started. It knows of no cluster. */
    public static ProcessBuilder tarn(String... args) {
        ProcessBuilder builder = new ProcessBuilder(Installation.launcher().toString());
        builder.command().addAll(List.of(args));
        builder.environment().remove("TARN_CLUSTER");
        return builder;
    }

    public static CommandResult run(ProcessBuilder command, String input) {
        try {
            Path in = Files.writeString(Files.createTempFile("tarn", ".in"), input);
            Path out = Files.createTempFile("tarn", ".out");
            Path err = Files.createTempFile("tarn", ".err");
            try {
                Process process = command.redirectInput(in.toFile())
                        .redirectOutput(out.toFile())
                        .redirectError(err.toFile())
                        .start();
                if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
                    process.destroyForcibly();
                    throw new AssertionError(command.command() + " timed out: " + Files.readString(err));
                }
                return new CommandResult(process.exitValue(), Files.readString(out), Files.readString(err));
            } finally {
                for (Path file : List.of(in, out, err)) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AssertionError("Interrupted", e);
        }
    }
}
