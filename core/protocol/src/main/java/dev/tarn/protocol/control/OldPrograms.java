package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Push;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.proto.Version;
import dev.tarn.proto.VersionOrBuilder;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses clients and nodes from before release 0.3.0. Their hellos and batches look like that release's, so they are known
 * by the control format that their calls name. See journal/old-programs.md.
 */
public final class OldPrograms {
    private static final int OLDEST_FORMAT = 3;

    /** Past every real state, so that a client never leaves the one that has it. */
    private static final long LAST_OFFSET = Long.MAX_VALUE / 2;

    private OldPrograms() {}

    /** What the dataset has that a client of 0.3.0 would misread, if anything. */
    public static @Nullable String newerFeature(DatasetOrBuilder dataset) {
        if (dataset.getGenerationsCount() > 0) {
            return "had a loss accepted";
        }
        if (dataset.getSpec().getDoublings() > 0) {
            return "partitions that were added later";
        }
        return dataset.getGroup().isEmpty() ? null : "a group";
    }

    /** The same for an embedded reader of 0.3.0, which folds the stream itself. */
    public static @Nullable String newerFeatureOfFeed(Dataset dataset) {
        if (!dataset.getSpec().getOrderBy().isEmpty()) {
            // It knows neither a tombstone's bound nor a resealed push.
            return "an order column";
        }
        if (States.readableVersions(dataset).stream().anyMatch(version -> isRestored(dataset, version))) {
            return "a restored backup";
        }
        return States.readableVersions(dataset).stream().anyMatch(OldPrograms::isLayered)
                ? "patches, labels or a group"
                : newerFeature(dataset);
    }

    /** Refuses a program of 0.3.0, unless the feature is null. Clients try no other replica after an INVALID. */
    public static void refuse(DatasetOrBuilder dataset, @Nullable String feature) {
        if (feature != null) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Dataset " + dataset.getSpec().getName() + " has " + feature
                            + ", which a program of release 0.3.0 would misread. Upgrade it");
        }
    }

    /**
     * The state for a program of 0.3.0. An embedded reader needs no feed to take a patched version for the push beneath it. But
     * it answers for no version whose push it lacks, so such versions name one that no server has.
     */
    static ClusterState asSeenByLastRelease(ClusterState state) {
        ClusterState.Builder seen = state.toBuilder();
        state.getDatasetsMap().forEach((name, dataset) -> {
            Dataset.Builder changed = dataset.toBuilder();
            changed.getVersionsBuilderList().forEach(version -> keepFromEmbedded(changed, version));
            if (dataset.hasCanary()) {
                keepFromEmbedded(changed, changed.getCanaryBuilder());
            }
            if (dataset.getGenerationsCount() > 0) {
                // Its writers take offsets for positions, and this keeps them out.
                changed.getLogFaultBuilder()
                        .setKind(LogFault.Kind.STREAM_LOST)
                        .setMessage(
                                "it has accepted a loss, which a program of release 0.3.0 would misread. Upgrade that");
            }
            seen.putDatasets(name, changed.build());
        });
        return seen.build();
    }

    private static void keepFromEmbedded(Dataset.Builder dataset, Version.Builder version) {
        if (isLayered(version) || isRestored(dataset, version) || newerFeature(dataset) != null) {
            long twin = ~version.getPushId();
            // Exports still need what the push says about its rows.
            States.push(dataset, version.getPushId())
                    .filter(unused -> States.push(dataset, twin).isEmpty())
                    .ifPresent(push -> dataset.addPushes(0, neverWhole(push).setId(twin)));
            version.setPushId(twin);
        }
    }

    /** A reader would take an empty partition for loaded without asking any server. */
    private static Push.Builder neverWhole(Push push) {
        Push.Builder changed = push.toBuilder();
        changed.getManifestBuilder()
                .getPartitionsBuilderList()
                .forEach(partition -> partition.setEndOffset(Math.max(1, partition.getEndOffset())));
        return changed;
    }

    private static boolean isRestored(DatasetOrBuilder dataset, VersionOrBuilder version) {
        return States.push(dataset, version.getPushId())
                .filter(push -> push.getRestoredDeltas() != 0 || push.getDiscardsCount() > 0)
                .isPresent();
    }

    private static boolean isLayered(VersionOrBuilder version) {
        return version.getPatchesCount() > 0 || !version.getLabel().isEmpty() || version.getGroupNumber() != 0;
    }

    /** Whether the holder of that position is such a program. */
    public static boolean isOne(LogPosition holder) {
        return holder.getKnownFormat() < OLDEST_FORMAT;
    }

    /** It is a CONFLICT, since a client of 0.2.0 whose polls get that refuses its own writes, with this message. */
    public static TarnException refusal() {
        return new TarnException(
                ErrorCode.CONFLICT,
                "This program is from before release 0.3.0, and the cluster no longer serves it. Upgrade it");
    }

    /** For a program that finds the cluster older than itself. */
    public static TarnException oldNode(String node) {
        return new TarnException(
                ErrorCode.INVALID,
                node + " is from before release 0.3.0, which this release can't work with. Upgrade the cluster to"
                        + " 0.3.0 first, or stop all of its nodes and start them on this release");
    }

    /**
     * A client of 0.1.0 writes on by the state that it has, whatever its polls get. So it is first given one without
     * datasets. That isn't fresh, so a server of that release deletes nothing for it.
     */
    static Reply answer(SyncState sync) {
        if (sync.hasPosition() || sync.getNextOffset() == 0 || sync.getNextOffset() >= LAST_OFFSET) {
            throw refusal();
        }
        return Reply.newBuilder()
                .setStateUpdate(StateUpdate.newBuilder()
                        .setSnapshot(ControlFold.EMPTY.toBuilder()
                                .setNextOffset(LAST_OFFSET)
                                .setPartial(true)
                                .build()
                                .toByteString()))
                .build();
    }
}
