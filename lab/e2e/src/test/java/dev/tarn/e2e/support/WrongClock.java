package dev.tarn.e2e.support;

import com.google.common.collect.ImmutableList;

/** Needs faketime. */
public final class WrongClock {
    private WrongClock() {}

    /** Moves the command's wall clock by an offset such as {@code -1h}. */
    public static ProcessBuilder by(String offset, ProcessBuilder command) {
        // A killed process leaves faketime's semaphore behind, which fails the next one with its id.
        String script =
                "rm -f /dev/shm/*faketime_s[eh]m_$$; exec faketime -m --exclude-monotonic -f " + offset + " \"$@\"";
        command.command(ImmutableList.<String>builder()
                .add("sh", "-c", script, "sh")
                .addAll(command.command())
                .build());
        command.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
        return command;
    }
}
