package dev.tarn.push;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** The servers found a key twice in a push, and aborted it. */
public final class DuplicateKeyException extends TarnException {
    private static final long serialVersionUID = 1;

    private final byte[] key;

    DuplicateKeyException(String message, byte[] key) {
        super(ErrorCode.INVALID, message);
        this.key = key;
    }

    /** The key in its stored form. */
    public byte[] key() {
        return key.clone();
    }
}
