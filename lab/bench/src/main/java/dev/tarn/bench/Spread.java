package dev.tarn.bench;

import com.fasterxml.jackson.annotation.JsonCreator;

/** A distribution of sizes with the given bounds and mean. A mean below the middle gives a long tail. */
public record Spread(int min, double mean, int max) {
    public Spread {
        Workload.require(1 <= min && min <= mean && mean <= max, "a size needs 1 <= min <= mean <= max");
    }

    @JsonCreator
    public static Spread exactly(int size) {
        return new Spread(size, size, size);
    }

    /** The size at a quantile from 0 up to 1. */
    int at(double quantile) {
        if (mean == min) {
            return min;
        }
        // The mean of u^k is 1 / (k + 1).
        return min + (int) Math.round((max - min) * Math.pow(quantile, (max - mean) / (mean - min)));
    }
}
