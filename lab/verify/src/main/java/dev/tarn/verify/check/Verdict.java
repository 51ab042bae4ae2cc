package dev.tarn.verify.check;

import static java.util.stream.Collectors.joining;

import dev.tarn.verify.history.Promise;
import java.util.List;

/**
 * Whether one promise was kept.
 *
 * @param checked how many observations could have broken it
 * @param examples the first few violations, or why the promise counts as untested
 */
public record Verdict(Promise promise, Status status, long checked, long violations, List<String> examples) {
    public enum Status {
        KEPT,
        BROKEN,
        /** The history has too little in it to tell. That fails a run too. */
        UNTESTED
    }

    /** A line, and one more for each example. */
    public String text() {
        return "  %-9s %s: %,d checks, %,d violations".formatted(status, promise.title(), checked, violations)
                + examples.stream().map(example -> "\n              " + example).collect(joining());
    }

    public boolean kept() {
        return status == Status.KEPT;
    }
}
