package dev.tarn.server.rows;

import static java.util.Objects.requireNonNull;

import dev.tarn.store.base.BaseScan;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Goes through the rows and deletes of a version's patches a step at a time, and leaves out those that a newer patch replaces. */
public final class PatchRows {
    private final Queue<Layers> patches;
    private final RowReader reader;
    private @Nullable BaseScan scan;

    public PatchRows(Layers version, RowReader reader) {
        patches = new ArrayDeque<>(version.patches());
        this.reader = reader;
    }

    /** False if there were no more. */
    public boolean step(int bytes, BiConsumer<byte[], byte[]> action) {
        Layers patch = patches.peek();
        if (patch == null) {
            return false;
        }
        scan = scan == null ? new BaseScan(requireNonNull(patch.beneath().base())) : scan;
        boolean more = scan.step(bytes, (key, stored) -> {
            if (!EventNotes.isKey(patch.beneath().pushId(), key)
                    && reader.owner(key).equals(patch)) {
                action.accept(key, stored);
            }
        });
        if (!more) {
            patches.remove();
            scan = null;
        }
        return true;
    }
}
