package dev.tarn.server.delta;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Totals;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StoredWrites;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Questions about a {@link Delta}, and changes that no write makes. */
public final class Deltas {
    private Deltas() {}

    /** The clock must have seen the delta's last write. */
    public static boolean hasExpired(Delta delta, LogClock clock) {
        return delta.hasExpiresAtMs() && clock.expiry().highestMsSince(delta.getOffset()) >= delta.getExpiresAtMs();
    }

    /** What was streamed goes, with its order. A put or a delete still hides the pushed row, and a delete's order stays. */
    public static Delta expired(Delta delta) {
        Delta.Builder rest = emptied(delta).clearOrder().setHidesBase(delta.getHidesBase() || delta.getBaseExpires());
        return (delta.hasDeletedOrder() ? rest.setOrder(delta.getDeletedOrder()) : rest).build();
    }

    /** Without its data. */
    static Delta.Builder emptied(Delta delta) {
        return delta.toBuilder().clearExpiresAtMs().clearRow().clearChanges().clearSchemaIds();
    }

    /** Whether the value that the delta reads as tells its order. That of a delete doesn't, even after an addition. */
    public static boolean showsOrder(Delta delta, byte @Nullable [] value, DatasetCodec codec) {
        return !delta.hasOrder()
                || (value != null
                        && codec.orderColumn()
                                .ofValue(ByteBuffer.wrap(value))
                                .equals(OptionalLong.of(delta.getOrder())));
    }

    public static boolean isOrderedDelete(Delta delta) {
        return delta.hasOrder() && delta.getHidesBase() && !delta.hasRow() && delta.getChangesCount() == 0;
    }

    /** With what a checkpoint of release 0.2.0 doesn't say, as far as that can be told. */
    public static Delta completed(Delta delta) {
        if (isOrderedDelete(delta)) {
            return delta.toBuilder().setDeletedOrder(delta.getOrder()).build();
        }
        if ((delta.getSchemaIdsCount() > 0 || delta.getChangesCount() == 0)
                && delta.getChangesList().stream().allMatch(change -> change.getTotalsCount() <= 1)) {
            return delta;
        }
        Delta.Builder whole = delta.toBuilder();
        if (delta.getSchemaIdsCount() == 0) {
            whole.addAllSchemaIds(schemaIds(delta.getChangesList()));
        }
        for (FieldChange.Builder change : whole.getChangesBuilderList()) {
            if (change.getTotalsCount() > 1) {
                FieldTotal total = Totals.merged(change.getTotalsList());
                change.clearTotals().addTotals(total);
            }
        }
        return whole.build();
    }

    /** Lowest first. */
    static SortedSet<Integer> schemaIds(List<FieldChange> changes) {
        SortedSet<Integer> ids = new TreeSet<>();
        for (FieldChange change : changes) {
            if (change.hasSet()) {
                ids.add(change.getSet().getSchemaId());
            }
            change.getTotalsList().forEach(total -> ids.add(total.getSchemaId()));
            change.getItemsList().forEach(items -> ids.add(items.getSchemaId()));
        }
        return ids;
    }

    public static List<Part> parts(Delta delta) {
        List<Part> parts = new ArrayList<>();
        if (delta.hasRow()) {
            parts.add(delta.getRow());
        }
        delta.getChangesList().forEach(change -> addParts(change, parts));
        return parts;
    }

    public static Delta mapParts(Delta delta, UnaryOperator<Part> mapper) {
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

    /** A stand-in that only lists the pieces of the delta's bytes. */
    public static Delta inPieces(Delta delta, int pieceBytes, UnaryOperator<Part> setApart) {
        ByteString whole = delta.toByteString();
        // Readers of release 0.2.0 know no pieces. For this row they refuse the key as too large, until it is replaced.
        Delta.Builder standIn =
                delta.toBuilder().clearChanges().setRow(Part.newBuilder().setSize(Integer.MAX_VALUE));
        for (int from = 0; from < whole.size(); from += pieceBytes) {
            ByteString piece = whole.substring(from, Math.min(whole.size(), from + pieceBytes));
            standIn.addPieces(setApart.apply(StoredWrites.inline(piece)));
        }
        return standIn.build();
    }

    private static void addParts(FieldChange change, List<Part> parts) {
        if (change.hasSet()) {
            parts.add(change.getSet().getValue());
        }
        change.getItemsList().forEach(items -> parts.add(items.getValue()));
    }
}
