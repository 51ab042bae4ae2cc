package dev.tarn.protocol.rules;

import dev.tarn.proto.BeginRewrite;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules for a <em>rewrite</em>: a push, made by the servers, of another push's rows without the erased ones, and in all of the dataset's partitions. It takes the place
 * of that push's topic and files, and of nothing else. So versions, deltas and rollbacks go on naming the original.
 * A rewrite also writes back a layer whose topic the log has lost. It then leaves no erased row out, and may be of a checkpoint.
 */
public final class Rewrites {
    private Rewrites() {}

    /** The push whose topic and files have this one's rows. */
    public static Push storage(DatasetOrBuilder dataset, Push push) {
        return push.getStoredAs() == 0
                ? push
                : States.push(dataset, push.getStoredAs()).orElseThrow();
    }

    /** The id under which a replica reports that it holds the push. */
    public static long storedId(DatasetOrBuilder dataset, long pushId) {
        return States.push(dataset, pushId)
                .map(push -> storage(dataset, push).getId())
                .orElse(pushId);
    }

    /** The pushes of rows that the dataset needs. A checkpoint's keys come from the stream, and so go with a trim. */
    public static List<Push> layers(DatasetOrBuilder dataset) {
        return States.neededPushes(dataset).stream()
                .filter(push -> !push.hasOver() && push.getRewrites() == 0)
                .toList();
    }

    /**
     * The last erasure that a patch may leave out. A patch's row hides those beneath it, which would show if it went first and the log then lost
     * the erasure. A patch that the dataset doesn't have yet lies over all others.
     */
    public static long omittedBeneath(DatasetOrBuilder dataset, long patchId) {
        Set<Long> beneath = States.withFormer(dataset).stream()
                .map(Version::getPatchesList)
                .flatMap(patches -> patches.stream().limit(Math.max(0, patches.indexOf(patchId))))
                .collect(Collectors.toSet());
        boolean isNew = States.push(dataset, patchId).isEmpty();
        long omitted = layers(dataset).stream()
                .filter(push -> isNew || !push.getPatch() || beneath.contains(push.getId()))
                .mapToLong(push -> storage(dataset, push).getOmitsThrough())
                .reduce(dataset.getStreamed() ? dataset.getLedger().getTrimmedThrough() : Long.MAX_VALUE, Math::min);
        return Math.max(omitted, dataset.getLedger().getPurgedThrough());
    }

    /** The last erasure that a rewrite of the push may leave out. */
    public static long mayOmitThrough(DatasetOrBuilder dataset, Push push) {
        return push.getPatch()
                ? Math.max(storage(dataset, push).getOmitsThrough(), omittedBeneath(dataset, push.getId()))
                : Long.MAX_VALUE;
    }

    /** The newest from before the dataset grew that may be rewritten now. Each new partition holds all its parent's rows of it. */
    public static Optional<Push> unsplit(DatasetOrBuilder dataset) {
        return layers(dataset).stream()
                .filter(push -> Partitions.of(dataset, storage(dataset, push)) < Partitions.count(dataset))
                .filter(push -> mayRewrite(dataset, push))
                .reduce((earlier, later) -> later);
    }

    /** The layers, of any kind, whose rows only the servers still have. Oldest first. */
    public static List<Push> lost(DatasetOrBuilder dataset) {
        List<Long> topics = dataset.getLogFault().getLostPushesList();
        return topics.isEmpty()
                ? List.of()
                : served(dataset)
                        .filter(push -> topics.contains(storage(dataset, push).getId()))
                        .toList();
    }

    /** With erasures a rewrite drops the push's dictionary. Checkpoints that need it are replaced within the time for a purge. */
    public static boolean mayRewrite(DatasetOrBuilder dataset, Push push) {
        return push.getStage() == Push.Stage.ACTIVATED
                && States.neededPushes(dataset).stream()
                        .noneMatch(checkpoint -> dataset.hasLedger()
                                && checkpoint.getOver() == push.getId()
                                && !checkpoint.getWithoutDictionary()
                                && (!checkpoint.hasManifest() || States.keys(checkpoint.getManifest()) > 0));
    }

    public static Optional<Push> running(DatasetOrBuilder dataset) {
        return dataset.getPushesList().stream()
                .filter(push -> push.getRewrites() != 0 && States.running(push))
                .findFirst();
    }

    static void begin(ClusterState.Builder state, Dataset.Builder dataset, long offset, Command command) {
        BeginRewrite begin = command.getBeginRewrite();
        DatasetRules.checkNewId(state, begin.getPushId());
        Push original = original(dataset, begin.getRewrites(), begin.getWritesBack())
                .filter(push -> running(dataset).isEmpty())
                .orElseThrow(() -> Rejections.conflict("Another rewrite is running, or the push is no longer kept"));
        Push.Builder rewrite = Push.newBuilder()
                .setId(begin.getPushId())
                .setRewrites(begin.getRewrites())
                .setTopicId(command.getTopicId())
                .setStage(Push.Stage.WRITING)
                .addAllCut(States.currentVersion(dataset).getCutList())
                .addAllMinPosition(States.currentVersion(dataset).getCutList())
                .setCarriesErasures(!dataset.hasLedger())
                .setWithoutDictionary(dataset.hasLedger())
                .setTouchedOffset(offset);
        if (begin.getWritesBack()) {
            States.requireFormat(state, 5, "Writing a push back to the log");
            if (ErasureRules.awaitsMending(dataset)) {
                throw Rejections.conflict("The dataset's erasures have yet to be applied again");
            }
            Push lost = storage(dataset, original);
            // From there on a replica knows the erasures that the lost topic left out.
            List<Long> position =
                    VersionRules.highest(States.currentVersion(dataset).getMinPositionList(), States.minPosition(lost));
            rewrite.setWritesBack(true)
                    .setCarriesErasures(true)
                    .clearWithoutDictionary()
                    .setOmitsThrough(lost.getOmitsThrough())
                    .clearMinPosition()
                    .addAllMinPosition(position);
        }
        dataset.addPushes(rewrite);
    }

    static void finish(Dataset.Builder dataset, Push rewrite) {
        original(dataset, rewrite.getRewrites(), rewrite.getWritesBack())
                .ifPresent(push -> PushRules.replace(dataset, push.toBuilder().setStoredAs(rewrite.getId())));
        PushRules.replace(dataset, rewrite.toBuilder().setStage(Push.Stage.ACTIVATED));
    }

    static void mend(ClusterState.Builder state, Dataset.Builder dataset, SealPush mended) {
        States.requireFormat(state, 5, "Mending a rewrite");
        Push rewrite = PushRules.notAborted(dataset, mended.getPushId());
        if (rewrite.getRewrites() == 0 || !rewrite.hasManifest()) {
            throw Rejections.conflict("The push is no stored rewrite");
        }
        PushRules.replace(dataset, rewrite.toBuilder().setManifest(mended.getManifest()));
    }

    private static Optional<Push> original(DatasetOrBuilder dataset, long id, boolean writesBack) {
        if (writesBack) {
            return served(dataset).filter(push -> push.getId() == id).findFirst();
        }
        return layers(dataset).stream()
                .filter(push -> push.getId() == id && mayRewrite(dataset, push))
                .findFirst();
    }

    private static Stream<Push> served(DatasetOrBuilder dataset) {
        return States.neededPushes(dataset).stream()
                .filter(push -> push.getRewrites() == 0 && push.getStage() == Push.Stage.ACTIVATED);
    }
}
