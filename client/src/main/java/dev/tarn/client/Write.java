package dev.tarn.client;

import com.google.protobuf.ByteString;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;

/** One change to one key, in stored form. */
public final class Write {
    private static final int FORMAT = 1;

    /** Changes no key. */
    static final StreamRecord HEARTBEAT =
            StreamRecord.newBuilder().setFormat(FORMAT).setHeartbeat(true).build();

    private final StreamRecord record;

    private Write(byte[] key, StreamRecord.Builder change) {
        record = change.setFormat(FORMAT).setKey(ByteString.copyFrom(key)).build();
    }

    private Write(StreamRecord record) {
        this.record = record;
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

    /**
     * The same write, which is refused unless the log takes it from one time up to another, by its brokers' clocks. So
     * a writer that takes over from a frozen one can wait until nothing of that one's can count.
     */
    public Write within(long fromMs, long untilMs) {
        return new Write(record.toBuilder()
                .setWindow(AppendWindow.newBuilder().setFromMs(fromMs).setUntilMs(untilMs))
                .build());
    }

    StreamRecord record() {
        return record;
    }
}
