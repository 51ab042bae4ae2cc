package dev.tarn.protocol;

import dev.tarn.proto.LogNote;
import java.util.Comparator;

/** How the notes that log nodes leave with servers compare. */
public final class LogNotes {
    /** As in Raft: metadata that reaches a later place has all that was committed at an earlier one. */
    public static final Comparator<LogNote> ORDER =
            Comparator.comparingInt(LogNote::getMetadataEpoch).thenComparingLong(LogNote::getMetadataEnd);

    private LogNotes() {}
}
