package dev.tarn.protocol.control;

import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.protocol.AsOfRefusals;

/** What a push that names no moment must not hide. The fold decides, and a pusher asks before it reads its input. */
public final class UndatedPushes {
    private UndatedPushes() {}

    public static void requireNoPatches(DatasetOrBuilder dataset, boolean isPatch) {
        String name = dataset.getSpec().getName();
        if (isPatch) {
            throw AsOfRefusals.undated("A patch lies over other data", name);
        }
        if (States.currentVersion(dataset).getPatchesCount() > 0
                || dataset.getPushesList().stream().anyMatch(push -> push.getPatch() && States.running(push))) {
            throw AsOfRefusals.undated("Dataset " + name + " has patches", name);
        }
    }

    public static void requireNoWrites(DatasetOrBuilder dataset) {
        if (dataset.getStreamed() || States.holdsStreamedWrites(dataset)) {
            String name = dataset.getSpec().getName();
            throw AsOfRefusals.undated(
                    "Dataset " + name + (dataset.getStreamed() ? " takes" : " was restored with") + " streamed writes",
                    name);
        }
    }
}
