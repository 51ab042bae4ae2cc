package dev.tarn.cli.export;

import dev.tarn.cli.Output;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RowPage;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;

/** What a dataset has that a restore from its export to Avro or JSON Lines would not bring back. Any thread may call. */
final class BackupGaps {
    private final Dataset dataset;
    private final Set<String> removedFields = new ConcurrentSkipListSet<>();
    private final LongAdder unfinished = new LongAdder();
    private final LongAdder orderedDeletes = new LongAdder();
    private final LongAdder hiddenTies = new LongAdder();
    private final LongAdder unordered = new LongAdder();
    private final LongAdder oversized = new LongAdder();

    BackupGaps(Dataset dataset) {
        this.dataset = dataset;
    }

    /** Whether a loader would take the row back. One that it refuses would keep it from taking any. */
    static boolean fits(byte[] value) {
        return value.length <= Limits.VALUE_BYTES;
    }

    void addRow(DatasetCodec codec, byte[] value) {
        if (!fits(value)) {
            oversized.increment();
        }
        if (codec.isBytes()) {
            return;
        }
        removedFields.addAll(codec.values().removedFields(value));
        if (isLoadedByWrite()
                && !dataset.getSpec().getOrderBy().isEmpty()
                && codec.orderColumn().ofValue(ByteBuffer.wrap(value)).isEmpty()) {
            unordered.increment();
        }
    }

    void addAbsent(RowPage page) {
        unfinished.add(page.getUnfinishedKeys());
        orderedDeletes.add(page.getOrderedDeletes());
        hiddenTies.add(page.getHiddenTies());
    }

    List<String> list() {
        List<String> gaps = new ArrayList<>();
        if (unfinished.sum() > 0) {
            gaps.add("the updates of " + Output.count(unfinished.sum(), "key") + " without a required field yet");
        }
        if (orderedDeletes.sum() > 0) {
            gaps.add("the order of " + Output.count(orderedDeletes.sum(), "delete") + ", which keeps late writes out");
        }
        if (hiddenTies.sum() > 0) {
            gaps.add("the last puts of " + Output.count(hiddenTies.sum(), "updated row")
                    + ", by which ties of their order go");
        }
        gaps.addAll(ofRows());
        if (expires() && States.hasPushedRows(dataset, States.currentVersion(dataset))) {
            gaps.add("which values expire: after `tarn push` none would, and after `tarn write` all");
        }
        if (unordered.sum() > 0) {
            gaps.add("the expiry of its values: `tarn write` refuses " + Output.count(unordered.sum(), "row")
                    + " without an order, so only `tarn push` takes it");
        }
        return gaps;
    }

    /** What the rows themselves lose, whatever was streamed. */
    List<String> ofRows() {
        List<String> gaps = new ArrayList<>();
        if (!removedFields.isEmpty()) {
            gaps.add("the values of the removed fields " + removedFields);
        }
        if (oversized.sum() > 0) {
            gaps.add(Output.count(oversized.sum(), "row") + " too large for a loader, which would refuse the file");
        }
        return gaps;
    }

    private boolean isLoadedByWrite() {
        return expires() && !States.hasPushedRows(dataset, States.currentVersion(dataset));
    }

    private boolean expires() {
        return dataset.getSpec().getTtlMs() > 0 && dataset.getStreamed();
    }
}
