package dev.tarn.cli;

import java.io.IOException;

/** Pauses and resumes a command that a test has started. */
final class Signals {
    private Signals() {}

    /** Does nothing to one that has ended. */
    static void send(String signal, Process process) throws IOException, InterruptedException {
        if (process.isAlive()) {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .start()
                    .waitFor();
        }
    }
}
