package dev.tarn.protocol.get;

/**
 * Decides which reads an overloaded server answers. A read draws one priority at random and sends it with all its parts, and
 * a server refuses the parts below its cutoff. So servers refuse the same reads, without talking to each other.
 */
public final class Priority {
    /** Raising a cutoff by this much halves the reads that pass it. */
    public static final int HALVING = 256;

    /** No read passes this cutoff. */
    public static final int CLOSED = 16 * HALVING;

    /** For a request that sends none. Its reply has no {@link ServerLoad}. */
    public static final int NONE = -1;

    private Priority() {}

    /** From evenly distributed bits. */
    public static int draw(int random) {
        double share = (Integer.toUnsignedLong(random) + 1.0) / (1L << Integer.SIZE);
        return Math.min(CLOSED - 1, (int) (-Math.log(share) / Math.log(2) * HALVING));
    }

    /** The cutoff that halves the reads so many times. */
    public static int cutoff(double halvings) {
        return (int) Math.max(0, Math.min(CLOSED, Math.ceil(halvings * HALVING)));
    }
}
