package dev.tarn.protocol.rules;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetResult;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Result;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import java.util.List;

/** Applies what a {@link Ruling} recorded. Every node does this, so unlike the rules it can change only with the format. */
final class Results {
    /** Stands for a result's own offset, which nobody knows until it is saved. It counts only in a field whose name ends in "offset". */
    static final long OWN_OFFSET = Long.MAX_VALUE - 0x0FF5E7;

    /** The rules also read the regions' health and room, which change too often to be compared. This many heartbeats of each take 10 s. */
    private static final int OLDEST_BASE_HEARTBEATS = 20;

    private Results() {}

    static void apply(ClusterState.Builder state, long offset, Result result) {
        requireCurrent(state, offset, result);
        if (result.hasClusterEdit() && (!Edits.isEmpty(result.getClusterEdit()) || result.getChangesCount() > 0)) {
            changeCluster(state, offset, result);
        }
        for (DatasetResult dataset : result.getDatasetsList()) {
            if (!Edits.isEmpty(dataset.getEdit())
                    || (result.getChangesCount() > 0 && state.containsDatasets(dataset.getDataset()))) {
                changeDataset(state, offset, dataset);
            }
        }
        result.getChangesList().forEach(change -> Preconditions.note(state, stamped(change, offset)));
        result.getDeletionsList().forEach(deletion -> Revisions.noteDeletion(state, deletion.getTarget(), offset));
        result.getRetiredIdsList().forEach(state::addRetiredIds);
    }

    private static void requireCurrent(ClusterState.Builder state, long offset, Result result) {
        LogPosition base = result.getBase();
        long from = base.getNextOffset();
        if (from > offset
                || base.getResumedOffset() != state.getResumedOffset()
                || Lineage.conflict(state, base).isPresent()
                || state.getHeartbeats() - result.getBaseHeartbeats()
                        > (long) OLDEST_BASE_HEARTBEATS * state.getRegionsCount()
                || (result.hasClusterEdit() && state.getUnchangedFrom() > from)
                || result.getDatasetsList().stream()
                        .anyMatch(dataset -> changedSince(state, dataset.getDataset(), from))) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The control state keeps changing under this command; try again");
        }
        result.getTermsMap().forEach((region, term) -> RegionRules.checkTerm(state, region, term));
        result.getNewIdsList().forEach(id -> DatasetRules.checkNewId(state, id));
    }

    private static boolean changedSince(ClusterState.Builder state, String name, long from) {
        return state.containsDatasets(name)
                ? state.getDatasetsOrThrow(name).getUnchangedFrom() > from
                : Revisions.mayHaveBeenDeleted(state, name, from);
    }

    private static void changeCluster(ClusterState.Builder state, long offset, Result result) {
        ClusterState before = state.build();
        state.clear()
                .mergeFrom(Edits.apply(before, result.getClusterEdit(), stamped(result.getClusterValues(), offset)))
                .setUnchangedFrom(offset + 1);
        // A retired region's controller may have placed a dataset since the base.
        before.getRegionsMap().keySet().stream()
                .filter(region -> !state.containsRegions(region))
                .forEach(region -> MemberRules.retire(state, region));
    }

    private static void changeDataset(ClusterState.Builder state, long offset, DatasetResult result) {
        String name = result.getDataset();
        if (result.getEdit().equals(Edits.REMOVED)) {
            state.removeDatasets(name);
            return;
        }
        Dataset values = stamped(result.getValues(), offset);
        Dataset changed = result.getEdit().equals(Edits.ADDED)
                ? values
                : Edits.apply(state.getDatasetsOrThrow(name), result.getEdit(), values);
        Dataset.Builder dataset = changed.toBuilder().setUnchangedFrom(offset + 1);
        state.putDatasets(
                name, (state.containsDatasets(name) ? VersionRules.stamped(state, dataset, offset) : dataset).build());
    }

    @SuppressWarnings("unchecked") // A message's builder builds its own type.
    private static <T> T stamped(T value, long offset) {
        if (value instanceof List<?> list) {
            return (T) list.stream().map(element -> stamped(element, offset)).toList();
        }
        Message message = (Message) value;
        Message.Builder stamped = message.toBuilder();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                // A manifest is large, and its offsets are another log's.
                if ((field.isRepeated() || message.hasField(field)) && !(message.getField(field) instanceof Manifest)) {
                    stamped.setField(field, stamped(message.getField(field), offset));
                }
            } else if (field.getName().endsWith("offset")
                    && message.getField(field).equals(OWN_OFFSET)) {
                stamped.setField(field, offset);
            }
        }
        return (T) stamped.build();
    }
}
