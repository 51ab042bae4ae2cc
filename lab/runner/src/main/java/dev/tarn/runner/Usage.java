package dev.tarn.runner;

/**
 * What a job and all the processes that it started have used.
 *
 * @param seconds on the clock
 * @param megabytes the most private memory that they held together
 */
record Usage(double seconds, double cpuSeconds, long megabytes) {
    /** False where there is no /proc. */
    boolean isMeasured() {
        return megabytes > 0;
    }

    /** Adds up the parts of a job, each of which needs the memory anew. */
    Usage plus(Usage other) {
        return new Usage(seconds + other.seconds, cpuSeconds + other.cpuSeconds, Math.max(megabytes, other.megabytes));
    }
}
