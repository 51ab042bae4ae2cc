package dev.tarn.protocol.rules;

import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;

/** What makes a deletion need a confirmation. Traffic says too little, since a dataset may be read only at night. */
public final class DatasetUses {
    private DatasetUses() {}

    /** Throws CONFLICT if the dataset has been pushed or written to. */
    public static void requireNone(DatasetOrBuilder dataset) {
        List<String> uses = new ArrayList<>();
        long version = States.currentVersion(dataset).getNumber();
        if (version > 0) {
            uses.add("serves version " + version);
        }
        if (dataset.getStreamed()) {
            uses.add("takes streamed writes");
        }
        if (dataset.getPushesList().stream().anyMatch(States::running)) {
            uses.add("has a push under way");
        }
        if (!uses.isEmpty()) {
            throw Rejections.conflict(dataset.getSpec().getName() + " is in use: it " + String.join(", and ", uses)
                    + ". To delete it and all its data for good, add --confirm");
        }
    }
}
