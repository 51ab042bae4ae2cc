package dev.tarn.server.delta;

import com.google.protobuf.ByteString;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.FieldPart;
import dev.tarn.store.stream.StoredWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Joins appended items into larger parts. A <em>run</em> is an array of one schema's items. Those of different schemas
 * may differ in type, so a part can hold several runs, and writers that take turns don't leave a part each.
 */
public final class ItemRuns {
    private ItemRuns() {}

    /** The runs of a list's parts, oldest first. Those that had a part to themselves stay where they lie. */
    public static List<FieldValue> expand(List<FieldValue> items, Function<Part, ByteString> load) {
        List<FieldValue> runs = new ArrayList<>();
        for (FieldValue part : items) {
            if (part.getRuns()) {
                runs.addAll(StoredWrites.parse(FieldChange.parser(), load.apply(part.getValue()))
                        .getItemsList());
            } else {
                runs.add(part);
            }
        }
        return runs;
    }

    static FieldPart array(FieldValue run, Function<Part, ByteString> load) {
        return new FieldPart(
                run.getSchemaId(), run.getName(), load.apply(run.getValue()).asReadOnlyByteBuffer());
    }

    /** One inline part, with at least the last {@code keep} items of the two. */
    static FieldValue join(
            FieldValue earlier, FieldValue later, int keep, Function<Part, ByteString> load, DatasetCodec codec) {
        List<FieldValue> all = expand(List.of(earlier, later), load);
        List<FieldValue> runs = new ArrayList<>();
        long count = 0;
        for (int i = all.size() - 1; i >= 0 && count < keep; i--) {
            FieldValue run = all.get(i);
            count += run.getCount();
            if (!runs.isEmpty()
                    && run.getSchemaId() == runs.getLast().getSchemaId()
                    && run.getSchemaId() <= codec.schemas().newestId()) {
                runs.add(concat(run, runs.removeLast(), keep, load, codec));
            } else if (run.getCount() > 0 || runs.isEmpty() || i == 0) {
                // The first run's schema gives the list's default, even if it has no items.
                runs.add(run.toBuilder()
                        .setValue(StoredWrites.inline(load.apply(run.getValue())))
                        .build());
            }
        }
        if (runs.size() == 1) {
            return runs.getFirst();
        }
        FieldChange joined =
                FieldChange.newBuilder().addAllItems(runs.reversed()).build();
        return later.toBuilder()
                .setRuns(true)
                .setValue(StoredWrites.inline(joined.toByteString()))
                .setCount((int) Math.min(keep, count))
                .build();
    }

    private static FieldValue concat(
            FieldValue earlier, FieldValue later, int keep, Function<Part, ByteString> load, DatasetCodec codec) {
        FieldPart both = codec.updates()
                .concat(List.of(array(earlier, load), array(later, load)), keep)
                .getFirst();
        return later.toBuilder()
                .setValue(StoredWrites.inline(ByteString.copyFrom(both.bytes())))
                .setCount(Math.min(keep, earlier.getCount() + later.getCount()))
                .build();
    }
}
