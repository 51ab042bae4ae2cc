package dev.tarn.protocol.rules;

import com.google.common.base.Utf8;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.ServedRun;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.States;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rules for a scheduler's run, which may be started many times and makes at most one version. */
public final class JobRuns {
    /** They outlast their pushes, so that a late repeat can't bring old rows back. */
    private static final int SERVED_KEPT = 100;

    private static final int NAME_BYTES = 256;

    /** For {@link Push#getRunsThrough}. */
    static final long UNKNOWN_VERSION = -1;

    private JobRuns() {}

    /** Throws CONFLICT if a restore has left that in doubt. */
    public static Optional<ServedRun> served(DatasetOrBuilder dataset, String run) {
        Optional<ServedRun> found = dataset.getServedRunsList().stream()
                .filter(done -> done.getRun().equals(run))
                .findFirst();
        if (found.filter(ServedRun::getInDoubt).isPresent()) {
            throw Rejections.conflict(
                    "Run " + run + " was pushed before a backup was restored, and that backup doesn't say whether"
                            + " it has the run's rows. If they are missing, push them under another id");
        }
        return found;
    }

    /** The run's push, if all its rows are written and it is loading, held or on trial. */
    public static Optional<Push> sealed(DatasetOrBuilder dataset, String run) {
        return running(dataset, run).filter(push -> push.getStage() != Push.Stage.WRITING);
    }

    /** An earlier start that still writes is most likely dead, and would otherwise hold the run up until it timed out. */
    static void begin(ClusterState.Builder state, Dataset.Builder dataset, long offset, String run) {
        States.requireFormat(state, 4, "A run's id");
        Limits.check("The size in bytes of a run's id", Utf8.encodedLength(run), NAME_BYTES);
        if (served(dataset, run).isPresent() || sealed(dataset, run).isPresent()) {
            throw Rejections.conflict("Run " + run + " has been pushed already");
        }
        PushFailure replaced =
                PushFailure.newBuilder().setMessage("Its run was started again").build();
        running(dataset, run).ifPresent(push -> PushRules.abort(state, dataset, offset, push.getId(), replaced));
    }

    static void noteServed(Dataset.Builder dataset, Push push, long version) {
        if (push.hasRunsThrough()) {
            takeBack(dataset, push.getRunsThrough(), version);
        }
        if (push.getRun().isEmpty()) {
            return;
        }
        dataset.addServedRuns(ServedRun.newBuilder()
                .setRun(push.getRun())
                .setPushId(push.getId())
                .setVersion(version)
                .setKeys(States.keys(push.getManifest()))
                .setBytes(States.bytes(push.getManifest())));
        while (dataset.getServedRunsCount() > SERVED_KEPT) {
            dataset.removeServedRuns(0);
        }
    }

    /** The runs that a restored export lacks count again, unless their patches have stayed on top of it. Those that it has don't. */
    private static void takeBack(Dataset.Builder dataset, long through, long version) {
        List<ServedRun> runs = Stream.concat(dataset.getServedRunsList().stream(), dataset.getUndoneRunsList().stream())
                .sorted(Comparator.comparingLong(ServedRun::getVersion))
                .toList();
        dataset.clearServedRuns().clearUndoneRuns();
        for (ServedRun run : runs) {
            boolean has = wasServedIn(run, through)
                    || States.currentVersion(dataset).getPatchesList().contains(run.getPushId());
            boolean mayHave = has || through == UNKNOWN_VERSION;
            ServedRun.Builder next = run.toBuilder().setInDoubt(run.getInDoubt() || has != mayHave);
            if (mayHave != wasServedIn(run, version)) {
                next.addTurns(version);
            }
            if (mayHave) {
                dataset.addServedRuns(next);
            } else {
                dataset.addUndoneRuns(next);
            }
        }
        while (dataset.getUndoneRunsCount() > SERVED_KEPT) {
            dataset.removeUndoneRuns(0);
        }
    }

    private static boolean wasServedIn(ServedRun run, long version) {
        return run.getVersion() <= version
                && run.getTurnsList().stream().filter(turn -> turn <= version).count() % 2 == 0;
    }

    private static Optional<Push> running(DatasetOrBuilder dataset, String run) {
        return dataset.getPushesList().stream()
                .filter(push -> !run.isEmpty() && push.getRun().equals(run) && States.running(push))
                .findFirst();
    }
}
