package dev.tarn.protocol.rules;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;

/**
 * The rules for pushing an export. A backup has a second layer, with the keys that are more than a row. That is never served by itself. Once it
 * is sealed it belongs to its push, and shares that one's fate. See journal/restores.md.
 */
public final class Restores {
    private Restores() {}

    /** Whether a full push has the streamed writes of the dataset that it was exported from. One that release 0.4.0 began shows it only by its time. */
    public static boolean holdsStreamedWrites(Push push) {
        return push.getHoldsStreamedWrites()
                || (push.hasRestoredWrites()
                        && push.getAsOfMs()
                                >= Math.max(1, push.getRestoredWrites().getBeforeMs()));
    }

    /** Keeps what the guards of later pushes need to know of an export. */
    static void noteOrigin(Dataset.Builder dataset, Push.Builder push, BeginPush begin) {
        Exported export = begin.getExported();
        push.setOfRestore(begin.getOfRestore()).setHoldsStreamedWrites(wasStreamed(export));
        boolean own = export.getWrites().getDatasetId() == dataset.getId();
        if (own || begin.getOfRestore()) {
            push.setRunsThrough(own && export.hasVersion() ? export.getVersion() : JobRuns.UNKNOWN_VERSION);
        }
    }

    /** Earlier releases don't say. But they dated an export by its own end only if its dataset was streamed. */
    private static boolean wasStreamed(Exported export) {
        return export.hasStreamed()
                ? export.getStreamed()
                : export.hasWrites()
                        && export.getAsOfMs() >= Math.max(1, export.getWrites().getBeforeMs());
    }

    static void beginDeltas(ClusterState.Builder state, Dataset.Builder dataset, long offset, BeginPush begin) {
        States.requireFormat(state, 4, "Restoring a backup's streamed writes");
        Push rows = lackingDeltas(dataset, begin.getDeltasOf());
        dataset.addPushes(Push.newBuilder()
                .setId(begin.getPushId())
                .setOver(rows.getId())
                .setStage(Push.Stage.WRITING)
                .addAllCut(rows.getCutList())
                .addAllRowCuts(rows.getRowCutsList())
                .setCarriesErasures(true)
                .setTouchedOffset(offset));
    }

    static void sealDeltas(Dataset.Builder dataset, Push deltas, SealPush seal) {
        PushRules.replace(
                dataset,
                lackingDeltas(dataset, deltas.getOver()).toBuilder()
                        .setRestoredDeltas(deltas.getId())
                        .setRestored(true)
                        .setDeltasChecksum(seal.getManifest().getRowsChecksum()));
        PushRules.replace(
                dataset, deltas.toBuilder().setStage(Push.Stage.ACTIVATED).setManifest(seal.getManifest()));
    }

    /** The stream is then needed from the lowest of them on, and from earlier for its ids. */
    static void takeRowCuts(Dataset.Builder dataset, Push.Builder push, BeginPush begin, List<Long> cut) {
        if (Partitions.count(dataset) % begin.getRowCutsCount() != 0
                || begin.getRowCutsCount() % cut.size() != 0
                || begin.getPatch()) {
            throw Rejections.invalid("The export doesn't fit the dataset's partitions, or is pushed as a patch");
        }
        List<Long> from = new ArrayList<>(push.getKeepFromCount() > 0 ? push.getKeepFromList() : cut);
        for (int partition = 0; partition < begin.getRowCutsCount(); partition++) {
            int inStream = Partitions.inStream(dataset, partition);
            long own = begin.getRowCuts(partition);
            if (own < dataset.getTrim(inStream) || own > cut.get(inStream)) {
                throw Rejections.conflict(
                        "The stream no longer has all writes since the export. Make a new one. Or, to replace all those writes, give --as-of \"$(tarn cut "
                                + dataset.getSpec().getName() + ")\"");
            }
            from.set(inStream, Math.min(from.get(inStream), own));
        }
        push.addAllRowCuts(begin.getRowCutsList()).clearKeepFrom().addAllKeepFrom(from);
    }

    private static Push lackingDeltas(Dataset.Builder dataset, long pushId) {
        Push rows = PushRules.notAborted(dataset, pushId);
        if (PushKind.of(rows) != PushKind.FULL
                || rows.getStage() != Push.Stage.WRITING
                || rows.getRestoredDeltas() != 0) {
            throw Rejections.conflict(
                    "Only a full push that is being written can take a backup's deltas, and only once");
        }
        return rows;
    }
}
