package dev.tarn.server.delta;

import dev.tarn.proto.Part;

/** Says which parts of one delta stay in it, so that it fits an entry however many small parts it has. */
public final class InlineRoom {
    /** Naming a part that lies apart takes about as much. */
    private static final int TINY_BYTES = 16;

    private final int partBytes;
    private int bytesLeft = 1 << 20;

    /** @param partBytes the largest part that may stay */
    public InlineRoom(int partBytes) {
        this.partBytes = partBytes;
    }

    public boolean take(Part part) {
        boolean fits = part.getSize() <= Math.min(partBytes, Math.max(TINY_BYTES, bytesLeft));
        bytesLeft -= fits ? part.getSize() : 0;
        return fits;
    }
}
