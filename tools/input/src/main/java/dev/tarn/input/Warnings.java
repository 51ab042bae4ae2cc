package dev.tarn.input;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives one warning for each subject, however many rows, files and passes run into it. Thread-safe. */
public final class Warnings {
    private static final int MAX_WARNINGS = 100;

    private final Consumer<String> out;
    private final Set<String> subjects = new HashSet<>();

    public Warnings(Consumer<String> out) {
        this.out = out;
    }

    synchronized void once(String subject, Supplier<String> warning) {
        if (subjects.size() < MAX_WARNINGS && subjects.add(subject)) {
            out.accept(warning.get());
        }
    }
}
