package dev.tarn.server.read;

/** Ends an answer that turns out to need more than its thread can give. The read starts over in the lane that it names. */
final class Postponed extends RuntimeException {
    private static final long serialVersionUID = 1;

    final ReadTier lane;

    Postponed(ReadTier lane) {
        super(null, null, false, false);
        this.lane = lane;
    }
}
