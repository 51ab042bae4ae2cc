package dev.tarn.verify.drill;

/** The parts of a drill, in their order. */
enum Phase {
    STEADY,

    /** Both datasets are pushed and swapped under their streams. */
    ROLLOUT,

    /** Servers of every region pause, and wake beside their successors. */
    PAUSE,

    /** A region is drained. Servers die in the others, and their replicas are rebuilt. */
    DRAIN,

    RESTORED,

    /** The same region dies, with one replica of each partition in the others. */
    LOSS;

    boolean lacksRegion() {
        return this == DRAIN || this == LOSS;
    }
}
