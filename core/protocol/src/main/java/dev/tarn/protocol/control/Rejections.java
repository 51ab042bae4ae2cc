package dev.tarn.protocol.control;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** The reasons for which the fold turns a record down. */
final class Rejections {
    private Rejections() {}

    static TarnException invalid(String message) {
        return new TarnException(ErrorCode.INVALID, message);
    }

    static TarnException conflict(String message) {
        return new TarnException(ErrorCode.CONFLICT, message);
    }

    static TarnException notFound(String message) {
        return new TarnException(ErrorCode.NOT_FOUND, message);
    }
}
