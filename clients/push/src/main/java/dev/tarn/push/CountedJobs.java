package dev.tarn.push;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.Comparator;

/**
 * Holds a dataset's jobs to giving their {@link ExpectedRows}, once one has. Full pushes and patches may come from different jobs, so
 * a confirmation ends that for its own kind alone. Each manifest hands on what is known of both kinds.
 */
final class CountedJobs {
    private final Dataset dataset;
    private final boolean patch;
    private final Manifest.Counted known;

    CountedJobs(Dataset dataset, boolean patch) {
        this.dataset = dataset;
        this.patch = patch;
        // A push that is held or was rolled back shows what its job does, too.
        known = dataset.getPushesList().stream()
                .filter(push -> push.getStage() != Push.Stage.ABORTED)
                .map(push -> push.getManifest().getCounted())
                .max(Comparator.comparingLong(Manifest.Counted::getChanges))
                .orElse(Manifest.Counted.getDefaultInstance());
    }

    /** For a push that gives no count. */
    void requireNoneDue() {
        if (isDue()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "An earlier push of " + dataset.getSpec().getName()
                            + " gave its number of rows, and this one doesn't, so its input could have lost its end unseen."
                            + " Nothing was pushed. Give --expect-rows (in Spark and Java, expectRows) the job's own count."
                            + " To do without it from now on, add "
                            + Check.NO_COUNT.flagOrSparkOption(
                                    States.currentVersion(dataset).getNumber()));
        }
    }

    /** What the manifest of a job's push says. */
    Manifest.Counted after(boolean counted) {
        boolean isSet = patch ? known.hasPatches() : known.hasFullPushes();
        if (counted == isDue() && (isSet || !counted)) {
            return known;
        }
        Manifest.Counted.Builder next = known.toBuilder().setChanges(known.getChanges() + 1);
        return (patch ? next.setPatches(counted) : next.setFullPushes(counted)).build();
    }

    /** What the manifest of a backup's push says. The dataset knows better than its backup, unless it was made anew. */
    Manifest.Counted after(Manifest.Counted ofBackup) {
        return known.getChanges() > 0 ? known : ofBackup;
    }

    private boolean isDue() {
        boolean byPatches = patch ? known.hasPatches() : !known.hasFullPushes();
        return byPatches ? known.getPatches() : known.getFullPushes();
    }
}
