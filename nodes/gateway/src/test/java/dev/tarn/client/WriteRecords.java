package dev.tarn.client;

import dev.tarn.proto.StreamRecord;

/** Lets a stand-in for the cluster see what a write holds, which is not part of the client's API. */
public final class WriteRecords {
    private WriteRecords() {}

    public static StreamRecord of(Write write) {
        return write.record();
    }
}
