package dev.tarn.store.base;

import com.google.protobuf.ByteString;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;

/** The push itself is at fault, not this replica's disk: every replica will find the same. */
public final class BadPushException extends TarnException {
    private static final long serialVersionUID = 1;

    private final PushFailure failure;

    private BadPushException(PushFailure.Builder failure) {
        super(ErrorCode.INVALID, failure.getMessage());
        this.failure = failure.build();
    }

    static BadPushException because(String message) {
        return new BadPushException(PushFailure.newBuilder().setMessage(message));
    }

    static BadPushException duplicate(byte[] key) {
        return new BadPushException(PushFailure.newBuilder()
                .setMessage("A key occurs more than once")
                .setDuplicateKey(ByteString.copyFrom(key)));
    }

    public PushFailure failure() {
        return failure;
    }
}
