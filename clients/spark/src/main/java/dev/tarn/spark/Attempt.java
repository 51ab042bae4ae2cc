package dev.tarn.spark;

import java.io.Serializable;

/** When a release before 0.4.0 wrote some of a micro-batch, on the log's clock. */
record Attempt(long fromMs, long untilMs) implements Serializable {
    Attempt span(Attempt other) {
        return new Attempt(Math.min(fromMs, other.fromMs), Math.max(untilMs, other.untilMs));
    }
}
