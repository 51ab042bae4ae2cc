package dev.tarn.server.delta;

import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.store.LogClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Questions about a {@link Delta}, and changes that no write makes. */
final class Deltas {
    private Deltas() {}

    /** The clock must have seen the delta's last write. */
    static boolean hasExpired(Delta delta, LogClock clock) {
        return delta.hasExpiresAtMs() && clock.expiry().highestMsSince(delta.getOffset()) >= delta.getExpiresAtMs();
    }

    /** What was streamed goes. A put or a delete still hides the pushed row, and the order is remembered. */
    static Delta expired(Delta delta) {
        return delta.toBuilder().clearExpiresAtMs().clearRow().clearChanges().build();
    }

    static List<Part> parts(Delta delta) {
        List<Part> parts = new ArrayList<>();
        if (delta.hasRow()) {
            parts.add(delta.getRow());
        }
        delta.getChangesList().forEach(change -> addParts(change, parts));
        return parts;
    }

    static Delta mapParts(Delta delta, UnaryOperator<Part> mapper) {
        Delta.Builder mapped = delta.toBuilder();
        if (delta.hasRow()) {
            mapped.setRow(mapper.apply(delta.getRow()));
        }
        for (FieldChange.Builder change : mapped.getChangesBuilderList()) {
            if (change.hasSet()) {
                change.getSetBuilder().setValue(mapper.apply(change.getSet().getValue()));
            }
            for (FieldValue.Builder items : change.getItemsBuilderList()) {
                items.setValue(mapper.apply(items.getValue()));
            }
        }
        return mapped.build();
    }

    private static void addParts(FieldChange change, List<Part> parts) {
        if (change.hasSet()) {
            parts.add(change.getSet().getValue());
        }
        change.getItemsList().forEach(items -> parts.add(items.getValue()));
    }
}
