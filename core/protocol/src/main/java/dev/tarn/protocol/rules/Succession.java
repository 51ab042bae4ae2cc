package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.batch.KeySketch;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * How a new version follows the one that it replaces. That is decided once, for all members of a group, and gives the version its
 * place in {@code --keep} and its way back. The larger changes come first.
 */
enum Succession {
    /** It brings other fully pushed rows. No other kind takes a place of its own. */
    NEW_PUSH,
    PATCH,
    /** It has the served push's rows again, but drops patches or, as a restore, writes. So the replaced version stays for a rollback by name. */
    REPEAT,
    /** It has the served push's rows again, and takes the replaced version's place. */
    TWIN,
    /** It has the same layers under another number. */
    RENUMBERING;

    /** @param pushes by dataset, all that are served in one record */
    static Succession of(ClusterStateOrBuilder state, Map<String, Push> pushes) {
        return pushes.entrySet().stream()
                .map(each -> of(state, state.getDatasetsOrThrow(each.getKey()), each.getValue()))
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Succession of(ClusterStateOrBuilder state, DatasetOrBuilder dataset, Push push) {
        if (PushKind.of(push) != PushKind.FULL) {
            return push.getPatch() ? PATCH : RENUMBERING;
        }
        Version current = States.currentVersion(dataset);
        Push served = States.pushBeneath(dataset, current.getPushId()).orElse(null);
        if (served == null || !States.inFormat(state, 4) || !sameRows(served, push)) {
            return NEW_PUSH;
        }
        // A controller of 0.4.0 takes all versions with one first number to read the same.
        if (!States.inFormat(state, 5)
                && (current.getFirstNumber() != 0 || push.getRestored() || served.getRestored())) {
            return NEW_PUSH;
        }
        if (!push.getRestored()
                && Patches.prospect(dataset, push).getPatchesList().equals(current.getPatchesList())) {
            return TWIN;
        }
        // A rollback of the first restore must bring back what that discarded.
        return isRestore(push) && !isRestore(served) ? NEW_PUSH : REPEAT;
    }

    /** Gives a numbered version its place in the history, as the successor of the dataset's current one. */
    Version.Builder place(ClusterStateOrBuilder state, Dataset.Builder dataset, Version.Builder version) {
        if (States.inFormat(state, 5)) {
            KeptVersions.recordPlaces(dataset);
            version.setPlace(
                    this == NEW_PUSH
                            ? version.getNumber()
                            : States.currentVersion(dataset).getPlace());
            if (this != NEW_PUSH) {
                KeptVersions.setBeforeFullPush(dataset, version, RollbackRules.previousPush(dataset));
            }
        }
        Version current = States.currentVersion(dataset);
        boolean grouped = !dataset.getGroup().isEmpty();
        long ownNumber = grouped || version.getPatchesCount() > 0 || this == REPEAT ? version.getNumber() : 0;
        version.setFirstNumber(this == TWIN || this == RENUMBERING ? current.getFirstNumber() : ownNumber)
                .setGroupNumber(this != NEW_PUSH ? current.getGroupNumber() : grouped ? version.getNumber() : 0)
                .clearPreviousPush();
        wayBack(dataset, current).ifPresent(before -> version.setPreviousPush(KeptVersions.identity(before)));
        return version;
    }

    private Optional<Version> wayBack(Dataset.Builder dataset, Version current) {
        return switch (this) {
            case NEW_PUSH, PATCH -> Optional.of(current);
            case REPEAT -> RollbackRules.previousPush(dataset).or(() -> Optional.of(current));
            case TWIN -> RollbackRules.previousPush(dataset);
            case RENUMBERING -> RollbackRules.previous(dataset, current);
        };
    }

    /**
     * Whether a version with a place of its own may yet have the fully pushed rows of the one before. That is so for a first restore, and
     * for the same keys under a schema that came in between, since the checksum is of the stored bytes.
     */
    static boolean mayHaveSameRows(DatasetOrBuilder dataset, Version earlier, Version later) {
        Push first = States.pushBeneath(dataset, earlier.getPushId()).orElse(null);
        Push second = States.pushBeneath(dataset, later.getPushId()).orElse(null);
        if (first == null || second == null || !later.hasPlace() || first.getId() == second.getId()) {
            return false;
        }
        boolean unknownDeltas = first.getRestored() && !first.hasDeltasChecksum();
        return (unknownDeltas ? sameRows(first.getManifest(), second.getManifest()) : sameRows(first, second))
                ? isRestore(second) || dataset.getGroup().isEmpty()
                : second.getSchemasCount() == 0
                        && second.getSchemasOver()
                                != (first.getSchemasCount() > 0 ? first.getSchemas(0) : first.getSchemasOver())
                        && KeySketch.isOne(second.getKeySketch())
                        && first.getKeySketch().equals(second.getKeySketch())
                        && first.getLabel().equals(second.getLabel());
    }

    private static boolean isRestore(Push push) {
        return push.getRestored() || push.getOfRestore();
    }

    private static boolean sameRows(Push first, Push second) {
        return first.getLabel().equals(second.getLabel())
                && sameRows(first.getManifest(), second.getManifest())
                && deltasChecksum(first) == deltasChecksum(second);
    }

    /** A checksum of the rows covers the erased ones too, which the counts of keys leave out. */
    private static boolean sameRows(Manifest first, Manifest second) {
        boolean sameKeys = States.keys(first) == States.keys(second);
        return (rowsChecksum(first) == rowsChecksum(second) && (second.hasRowsChecksum() || sameKeys))
                || (first.hasFormerRowsChecksum() != second.hasFormerRowsChecksum()
                        && formerChecksum(first) == formerChecksum(second)
                        && sameKeys);
    }

    /** For when one of two pushers is of release 0.4.0. */
    private static long formerChecksum(Manifest manifest) {
        return manifest.hasFormerRowsChecksum() ? manifest.getFormerRowsChecksum() : rowsChecksum(manifest);
    }

    /** Earlier releases recorded none, so their restores equal no other push. */
    private static long deltasChecksum(Push push) {
        return push.getRestored() && !push.hasDeltasChecksum() ? push.getId() : push.getDeltasChecksum();
    }

    private static long rowsChecksum(Manifest manifest) {
        return manifest.hasRowsChecksum()
                ? manifest.getRowsChecksum()
                : manifest.getPartitionsList().stream()
                        .mapToLong(PartitionManifest::getChecksum)
                        .sum();
    }
}
