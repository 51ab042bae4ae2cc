package dev.tarn.protocol.rules;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.tarn.proto.Change;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetResult;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Edit;
import dev.tarn.proto.Push;
import dev.tarn.proto.Result;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Runs the rules for some requests on one controller's state, and gives what they changed as one record. From format 4 on only such
 * results reach the log, so a rule can change without a new format. See journal/control-results.md.
 *
 * <p>A request about a dataset rests on that dataset, and any other on what lies outside the datasets. Each also rests on whatever it
 * changes. A rule may read more, but that can be some seconds old.
 */
public final class Ruling {
    private final ClusterState base;
    private final Map<String, Long> terms = new TreeMap<>();
    private final Set<String> datasets = new TreeSet<>();
    private boolean aboutCluster;
    private ClusterState state;

    public Ruling(ClusterState base) {
        this.base = base;
        state = base;
    }

    /** Whether the log takes the request only as a result. The other records are plain facts, such as heartbeats and placements. */
    public static boolean isNeeded(ClusterState state, ControlRecord request) {
        Decision decision = request.getDecision();
        return States.inFormat(state, 4)
                && (request.hasCommand()
                        || decision.hasActivate()
                        || decision.hasAudit()
                        || decision.hasDeletedBatch());
    }

    /** The name of the dataset that the request is about, or "" for the cluster. */
    public static String subject(ClusterState state, ControlRecord request) {
        Decision decision = request.getDecision();
        if (request.hasCommand()) {
            return switch (request.getCommand().getActionCase()) {
                case DRAIN_REGION, DRAIN_SERVER, REMOVE_SERVER, SET_MEMBERS -> "";
                default -> request.getCommand().getDataset();
            };
        }
        if (decision.hasActivate()) {
            return decision.getActivate().getDataset();
        }
        long id = decision.hasAudit()
                ? decision.getAudit().getDatasetId()
                : decision.getDeletedBatch().getDatasetId();
        return States.dataset(state, id)
                .map(dataset -> dataset.getSpec().getName())
                .orElse("");
    }

    /** Throws the rules' refusal, and is then as it was. A refusal stands only if the log accepts the record. */
    public Ruling add(ControlRecord request) {
        String subject = subject(state, request);
        if (subject.isEmpty()) {
            aboutCluster = true;
        } else {
            datasets.add(subject);
            datasets.addAll(request.getCommand().getMembersList());
            datasets.addAll(
                    Groups.names(Groups.members(state, dataset(state, subject).getGroup())));
        }
        ClusterState.Builder next = state.toBuilder();
        Command command = request.getCommand();
        if (request.hasCommand()) {
            ControlFold.command(next, Results.OWN_OFFSET, command);
            if (command.getTerm() != 0) {
                terms.put(command.getTermRegion(), command.getTerm());
            }
        } else {
            ControlFold.decision(next, Results.OWN_OFFSET, request.getDecision());
            terms.put(request.getDecision().getRegion(), request.getDecision().getTerm());
        }
        ClusterState after = next.build();
        changedDatasets(state, after).forEach(name -> PushState.checkSteps(dataset(state, name), dataset(after, name)));
        state = after;
        return this;
    }

    /** No further request may then be added, so that each version stands in some state, with an offset of its own. */
    public boolean makesVersion() {
        return datasets.stream()
                .map(name -> dataset(state, name))
                .anyMatch(dataset -> dataset.getVersionsCount() > 0
                        && States.newestVersion(dataset).getActivatedOffset() == Results.OWN_OFFSET);
    }

    public ControlRecord record() {
        Result.Builder result = Result.newBuilder()
                .setBase(Lineage.position(base))
                .setBaseHeartbeats(base.getHeartbeats())
                .putAllTerms(terms)
                .addAllChanges(own(state.getChangesList()))
                .addAllDeletions(own(state.getDeletionsList()))
                .addAllRetiredIds(Iterables.skip(state.getRetiredIdsList(), base.getRetiredIdsCount()));
        Sets.union(datasets, changedDatasets(base, state)).forEach(name -> addDataset(result, name));
        ClusterState.Builder values = ClusterState.newBuilder();
        Edit edit = Edits.between(outsideDatasets(base), outsideDatasets(state), values);
        if (aboutCluster || !Edits.isEmpty(edit)) {
            result.setClusterEdit(edit).setClusterValues(values);
        }
        return ControlRecord.newBuilder().setFormat(4).setResult(result).build();
    }

    private void addDataset(Result.Builder result, String name) {
        Dataset before = dataset(base, name);
        Dataset after = dataset(state, name);
        DatasetResult.Builder added = result.addDatasetsBuilder().setDataset(name);
        if (before.getId() == after.getId()) {
            added.setEdit(Edits.between(before, after, added.getValuesBuilder()));
        } else if (state.containsDatasets(name)) {
            added.setEdit(Edits.ADDED).setValues(after);
            result.addNewIds(after.getId());
        } else {
            added.setEdit(Edits.REMOVED);
        }
        after.getPushesList().stream()
                .map(Push::getId)
                .filter(id -> States.push(before, id).isEmpty())
                .forEach(result::addNewIds);
    }

    private static Set<String> changedDatasets(ClusterState before, ClusterState after) {
        return new TreeSet<>(Sets.filter(
                Sets.union(
                        before.getDatasetsMap().keySet(), after.getDatasetsMap().keySet()),
                name -> !dataset(before, name).equals(dataset(after, name))));
    }

    private static Dataset dataset(ClusterState state, String name) {
        return state.getDatasetsOrDefault(name, Dataset.getDefaultInstance());
    }

    private static List<Change> own(List<Change> changes) {
        return changes.stream()
                .filter(change -> change.getOffset() == Results.OWN_OFFSET)
                .toList();
    }

    private static ClusterState outsideDatasets(ClusterState state) {
        return state.toBuilder()
                .clearDatasets()
                .clearChanges()
                .clearDeletions()
                .clearRetiredIds()
                .build();
    }
}
