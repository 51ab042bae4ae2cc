package dev.tarn.protocol;

import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.StreamRecord;

/** The one rule by which a writer and all replicas tell whether a write with a window counts. */
public final class AppendWindows {
    private AppendWindows() {}

    public static boolean admit(StreamRecord record, long appendTimeMs) {
        return !record.hasWindow() || admit(record.getWindow(), appendTimeMs);
    }

    public static boolean admit(AppendWindow window, long appendTimeMs) {
        return window.getFromMs() <= appendTimeMs && appendTimeMs < window.getUntilMs();
    }
}
