package dev.tarn.push.write;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** A row that is sound, but can mean two things until the user says which. Skipping it as bad would lose all like it. */
public final class OptionNeeded extends TarnException {
    private static final long serialVersionUID = 1;

    public OptionNeeded(String message) {
        super(ErrorCode.INVALID, message);
    }
}
