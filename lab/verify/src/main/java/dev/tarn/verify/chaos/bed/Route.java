package dev.tarn.verify.chaos.bed;

/** One direction between two regions. */
final class Route {
    volatile long delayMs;
    /** The share of packets that TCP has to send again. Those behind them wait. */
    volatile double loss;
    /** Bytes wait, as they do in TCP when its packets are lost, and arrive once the cut heals. */
    volatile boolean cut;
}
