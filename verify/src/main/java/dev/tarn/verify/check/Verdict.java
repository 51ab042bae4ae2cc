package dev.tarn.verify.check;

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

    public boolean kept() {
        return status == Status.KEPT;
    }
}
