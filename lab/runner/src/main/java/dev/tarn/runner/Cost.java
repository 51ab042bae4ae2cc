package dev.tarn.runner;

/**
 * What the runner books for a job.
 *
 * @param seconds its time on the clock, which decides its place in the queue
 * @param guessed whether the job has never been measured
 * @param exclusive whether no other job may use its cores, because it enforces limits in time
 */
record Cost(double seconds, double cores, long megabytes, boolean guessed, boolean exclusive) {
    /** Jobs use their CPU in bursts, above all when nodes start, so a machine is filled to four fifths on average. */
    private static final double SLACK = 1.25;

    private static final double FEWEST_CORES = 0.5;

    /** Books one part of a job that has used this much in all its parts. */
    static Cost of(Usage usage, int parts) {
        double cores = Math.max(FEWEST_CORES, SLACK * usage.cpuSeconds() / Math.max(1, usage.seconds()));
        return new Cost(usage.seconds() / parts, cores, usage.megabytes(), false, false);
    }

    Cost onOwnCores(int count) {
        return new Cost(seconds, count, megabytes, guessed, true);
    }

    Cost asGuess() {
        return new Cost(seconds, cores, megabytes, true, exclusive);
    }
}
