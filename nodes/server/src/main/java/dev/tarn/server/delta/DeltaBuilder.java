package dev.tarn.server.delta;

import com.google.common.math.LongMath;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.StoredWrite;
import dev.tarn.store.StoredWrites;
import java.util.LinkedHashMap;
import java.util.Map;

/** Applies one key's writes to its delta, in the log's order. This is what a write means; it needs no schema. */
final class DeltaBuilder {
    /** All but the changes. */
    private Delta head;

    private final Map<String, FieldChange.Builder> changes = new LinkedHashMap<>();

    private final Delta start;

    DeltaBuilder(Delta start) {
        this.start = start;
        head = start.toBuilder().clearChanges().build();
        start.getChangesList().forEach(change -> changes.put(change.getColumn(), change.toBuilder()));
    }

    Delta start() {
        return start;
    }

    long offset() {
        return head.getOffset();
    }

    /** False, with nothing changed, if the write is older than the row. */
    boolean apply(StoredWrite stored) {
        Delta write = stored.getDelta();
        if (write.hasOrder() && head.hasOrder() && write.getOrder() < head.getOrder()) {
            return false;
        }
        if (write.getHidesBase() || (head.hasExpiresAtMs() && Deltas.hasExpired(head, StoredWrites.clock(stored)))) {
            head = Deltas.expired(head);
            changes.clear();
        }
        Delta.Builder next = head.toBuilder().setOffset(write.getOffset());
        next.setHidesBase(head.getHidesBase() || write.getHidesBase());
        if (write.hasRow()) {
            next.setRow(write.getRow());
        }
        if (write.hasOrder()) {
            next.setOrder(write.getOrder());
        }
        if (write.hasExpiresAtMs()) {
            next.setExpiresAtMs(write.getExpiresAtMs());
        }
        head = next.build();
        write.getChangesList().forEach(this::apply);
        return true;
    }

    Delta build() {
        Delta.Builder delta = head.toBuilder();
        changes.values().forEach(delta::addChanges);
        return delta.build();
    }

    private void apply(FieldChange write) {
        FieldChange.Builder change = changes.remove(write.getColumn());
        if (change == null || write.hasSet()) {
            change = write.toBuilder();
        } else if (write.getTotalsCount() > 0) {
            add(change, write.getTotals(0));
        } else {
            // Items that an earlier, shorter list dropped don't come back.
            long held = change.getItemsCount() == 0 ? Integer.MAX_VALUE : change.getKeep();
            change.setKeep((int) Math.min(held + write.getItems(0).getCount(), write.getKeep()));
            change.addItems(write.getItems(0));
        }
        changes.put(write.getColumn(), change);
    }

    private static void add(FieldChange.Builder change, FieldTotal amount) {
        for (int i = 0; i < change.getTotalsCount(); i++) {
            FieldTotal total = change.getTotals(i);
            if (total.getSchemaId() == amount.getSchemaId()) {
                change.setTotals(
                        i,
                        total.hasWhole()
                                ? total.toBuilder().setWhole(LongMath.saturatedAdd(total.getWhole(), amount.getWhole()))
                                : total.toBuilder().setReal(finite(total.getReal() + amount.getReal())));
                return;
            }
        }
        change.addTotals(amount);
    }

    private static double finite(double sum) {
        return Math.clamp(sum, -Double.MAX_VALUE, Double.MAX_VALUE);
    }
}
