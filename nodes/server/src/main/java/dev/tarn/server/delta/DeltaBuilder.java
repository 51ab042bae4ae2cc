package dev.tarn.server.delta;

import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.StoredWrite;
import dev.tarn.records.Totals;
import dev.tarn.store.stream.StoredWrites;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Applies one key's writes to its delta, in the log's order. This is what a write means; it needs no schema. */
public final class DeltaBuilder {
    /** All but the changes. */
    private Delta head;

    private final Map<String, FieldChange.Builder> changes = new LinkedHashMap<>();

    private final Delta start;
    private final Supplier<OptionalLong> pushedOrder;
    private final BooleanSupplier pushed;
    private final BiPredicate<StoredWrite, Delta> losesTie;

    /**
     * @param pushed whether the key has a pushed row
     * @param pushedOrder of that row, if the dataset has an order column
     * @param losesTie whether a put's row gives way to the key's row of the same order
     */
    public DeltaBuilder(
            Delta start,
            BooleanSupplier pushed,
            Supplier<OptionalLong> pushedOrder,
            BiPredicate<StoredWrite, Delta> losesTie) {
        this.losesTie = losesTie;
        this.pushed = pushed;
        this.pushedOrder = pushedOrder;
        this.start = start;
        head = start.toBuilder().clearChanges().build();
        start.getChangesList()
                .forEach(change -> changes.merge(change.getColumn(), change.toBuilder(), DeltaBuilder::after));
    }

    /** A checkpoint may have a set of format 1 apart from its column's other changes. */
    private static FieldChange.Builder after(FieldChange.Builder earlier, FieldChange.Builder later) {
        return later.hasSet() || !earlier.hasSet() ? later : later.setSet(earlier.getSet());
    }

    Delta start() {
        return start;
    }

    long offset() {
        return head.getOffset();
    }

    /** Nothing is changed if the write is older than the row, or needs one and finds none. */
    public Effect apply(StoredWrite stored) {
        Delta write = stored.getDelta();
        if (stored.hasRestoredBy()) {
            Delta.Builder merged = head.toBuilder()
                    .mergeFrom(write.toBuilder().clearChanges().clearSchemaIds().build());
            addSchemaIds(merged, write.getSchemaIdsList());
            head = merged.setOffset(write.getOffset()).build();
            write.getChangesList().forEach(this::apply);
            return Effect.APPLIED;
        }
        boolean expired = head.hasExpiresAtMs() && Deltas.hasExpired(head, StoredWrites.clock(stored));
        Delta row = expired ? Deltas.expired(head) : head;
        OptionalLong order = row.hasOrder()
                ? OptionalLong.of(row.getOrder())
                : row.getHidesBase() ? OptionalLong.empty() : pushedOrder.get();
        if (write.hasOrder() && write.getOrder() < order.orElse(Long.MIN_VALUE)) {
            return Effect.LATE;
        }
        if (stored.hasDeletesUpTo() && stored.getDeletesUpTo() < order.orElse(Long.MIN_VALUE)) {
            return Effect.LATE;
        }
        boolean ties = write.hasOrder() && order.equals(OptionalLong.of(write.getOrder()));
        if (ties && write.hasRow() && losesTie.test(stored, row)) {
            return Effect.LATE;
        }
        boolean streamed = row.hasRow() || (!expired && !changes.isEmpty());
        if (stored.getIfPresent() && !streamed && (row.getHidesBase() || !pushed.getAsBoolean())) {
            return Effect.NO_ROW;
        }
        if (expired || write.getHidesBase()) {
            changes.clear();
        }
        Delta.Builder next = write.getHidesBase() ? Deltas.emptied(row).setHidesBase(true) : row.toBuilder();
        next.setOffset(write.getOffset());
        next.setBaseExpires(row.getBaseExpires() || write.getBaseExpires());
        if (write.hasRow()) {
            next.setRow(write.getRow());
        }
        (write.hasOrder() ? OptionalLong.of(write.getOrder()) : order).ifPresent(next::setOrder);
        if (write.getHidesBase() && !write.hasRow() && next.hasOrder()) {
            next.setDeletedOrder(next.getOrder());
        } else if (write.hasRow() && !write.hasExpiresAtMs()) {
            next.clearDeletedOrder();
        }
        addSchemaIds(next, Deltas.schemaIds(write.getChangesList()));
        if (write.hasExpiresAtMs()) {
            next.setExpiresAtMs(write.getExpiresAtMs());
        }
        head = next.build();
        write.getChangesList().forEach(this::apply);
        return Effect.APPLIED;
    }

    private static void addSchemaIds(Delta.Builder delta, Collection<Integer> ids) {
        for (int id : new LinkedHashSet<>(ids)) {
            if (!delta.getSchemaIdsList().contains(id)) {
                delta.addSchemaIds(id);
            }
        }
    }

    public Delta build() {
        Delta.Builder delta = head.toBuilder();
        changes.values().forEach(delta::addChanges);
        return delta.build();
    }

    private void apply(FieldChange write) {
        FieldChange.Builder change = changes.remove(write.getColumn());
        if (change == null || write.hasSet()) {
            change = write.toBuilder();
        } else if (write.getTotalsCount() > 0) {
            FieldTotal total = change.getTotalsCount() == 0
                    ? write.getTotals(0)
                    : Totals.plus(change.getTotals(0), write.getTotals(0));
            change.clearTotals().addTotals(total);
        } else {
            // Items that an earlier, shorter list dropped don't come back.
            long held = change.getItemsCount() == 0 ? Integer.MAX_VALUE : change.getKeep();
            change.setKeep((int) Math.min(held + write.getItems(0).getCount(), write.getKeep()));
            change.addItems(write.getItems(0));
        }
        changes.put(write.getColumn(), change);
    }
}
