package dev.tarn.push.write;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.control.States;

/**
 * What tells a feed whether a dataset has the writes that its notes call saved.
 *
 * @param writes what the current version is sure to have of an earlier dataset; empty if nothing
 * @param likely whether the dataset can't be one that was fed all along: it comes from an export of another, or has
 *     never been written to. Notes from before release 0.3.0 name no dataset, so only this shows that they are of another
 */
public record Restore(SavedWrites writes, boolean likely) {
    public static Restore of(Dataset dataset) {
        SavedWrites writes = States.restoredWrites(dataset);
        return new Restore(writes, writes.getDatasetId() != 0 || !dataset.getStreamed());
    }
}
