package dev.tarn.protocol;

import dev.tarn.proto.StreamRecord;

/** The one rule by which a writer and all replicas tell whether a write with a window counts. */
public final class AppendWindows {
    private AppendWindows() {}

    public static boolean admit(StreamRecord record, long appendTimeMs) {
        return !record.hasWindow()
                || (record.getWindow().getFromMs() <= appendTimeMs
                        && appendTimeMs < record.getWindow().getUntilMs());
    }
}
