package dev.tarn.e2e.support;

import java.io.IOException;

/** Pauses and resumes a command that a test has started. */
public final class Signals {
    private Signals() {}

    /** Does nothing to one that has ended. */
    public static void send(String signal, Process process) throws IOException, InterruptedException {
        if (process.isAlive()) {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .start()
                    .waitFor();
        }
    }
}
