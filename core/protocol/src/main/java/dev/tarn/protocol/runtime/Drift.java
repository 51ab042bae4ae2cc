package dev.tarn.protocol.runtime;

/** How far two machines' monotonic clocks can run apart. A time daemon may slew each by a tenth, so they differ by less than a fifth. */
public final class Drift {
    private static final long PARTS = 5;

    private Drift() {}

    /** The least time that passes on another machine while so much passes here. */
    public static long atLeast(long elapsed) {
        return elapsed - elapsed / PARTS;
    }
}
