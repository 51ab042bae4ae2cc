package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** A server has refused a get, and says which it would take. The fields are as in {@link ServerLoad}. */
public final class ShedException extends TarnException {
    private static final long serialVersionUID = 1;

    private final int cutoff;
    private final boolean ofPrefix;

    public ShedException(String message, int cutoff, boolean ofPrefix) {
        super(message, ErrorCode.OVERLOADED);
        this.cutoff = cutoff;
        this.ofPrefix = ofPrefix;
    }

    public ServerLoad load() {
        return new ServerLoad(cutoff, ofPrefix, 0, 0, 0);
    }
}
