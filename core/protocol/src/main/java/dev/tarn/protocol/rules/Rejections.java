package dev.tarn.protocol.rules;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** The reasons for which the fold turns a record down. */
public final class Rejections {
    private Rejections() {}

    public static TarnException invalid(String message) {
        return new TarnException(ErrorCode.INVALID, message);
    }

    public static TarnException conflict(String message) {
        return new TarnException(ErrorCode.CONFLICT, message);
    }

    public static TarnException notFound(String message) {
        return new TarnException(ErrorCode.NOT_FOUND, message);
    }
}
