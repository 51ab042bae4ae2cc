package dev.tarn.client;

import com.google.protobuf.ByteString;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;

/** One change to one key, in stored form. */
public final class Write {
    private static final int FORMAT = 1;

    private final StreamRecord record;

    private Write(byte[] key, StreamRecord.Builder change) {
        record = change.setFormat(FORMAT).setKey(ByteString.copyFrom(key)).build();
    }

    public static Write put(byte[] key, byte[] value) {
        return new Write(key, StreamRecord.newBuilder().setPut(ByteString.copyFrom(value)));
    }

    public static Write delete(byte[] key) {
        return new Write(key, StreamRecord.newBuilder().setDelete(true));
    }

    /** Replaces some fields of a record. */
    public static Write set(byte[] key, FieldUpdates fields) {
        return new Write(key, StreamRecord.newBuilder().setSet(fields));
    }

    StreamRecord record() {
        return record;
    }
}
