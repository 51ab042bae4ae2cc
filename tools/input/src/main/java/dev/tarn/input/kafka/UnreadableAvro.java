package dev.tarn.input.kafka;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** Bytes that don't fit the schema at hand. They may be damaged, or sound under a schema that the feed doesn't have. */
final class UnreadableAvro extends TarnException {
    private static final long serialVersionUID = 1;

    UnreadableAvro(String message, Exception cause) {
        super(ErrorCode.INVALID, message, cause);
    }
}
