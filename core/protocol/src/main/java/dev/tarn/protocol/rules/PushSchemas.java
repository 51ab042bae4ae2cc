package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;
import java.util.Collections;
import java.util.List;

/**
 * The fold's rules, from format 3 on, for a schema that a push brings. Servers need it to load the push, so it gets its
 * id at once, but a push that isn't served must change no read, so it is shown only with the activation.
 */
public final class PushSchemas {
    private PushSchemas() {}

    /** The id of the newest schema that is shown, or 0. */
    public static int newestShown(DatasetOrBuilder dataset) {
        int id = dataset.getSchemasCount();
        while (dataset.getUnshownSchemasList().contains(id)) {
            id--;
        }
        return id;
    }

    /** Whether another schema has been shown since the push's were derived. They must then be joined before it is served. */
    public static boolean outdated(DatasetOrBuilder dataset, Push push) {
        return !Collections.disjoint(push.getSchemasList(), dataset.getUnshownSchemasList())
                && push.getSchemasOver() != newestShown(dataset);
    }

    /** The dataset as it would be if the push were served. */
    public static Dataset preview(Dataset dataset, long pushId) {
        return States.push(dataset, pushId)
                .map(push -> showing(dataset, push.getSchemasList()))
                .orElse(dataset);
    }

    /** For a reader that has met one of these schemas in a value, which it may do before it hears that they are shown. */
    public static Dataset showing(Dataset dataset, List<Integer> ids) {
        if (Collections.disjoint(ids, dataset.getUnshownSchemasList())) {
            return dataset;
        }
        Dataset.Builder shown = dataset.toBuilder();
        show(shown, ids);
        return shown.build();
    }

    static void add(ClusterStateOrBuilder state, Dataset.Builder dataset, Command command) {
        if (command.hasRestoredAsShown()) {
            restore(dataset, command);
            return;
        }
        FirstCanary.requireNoneBeside(dataset, command.getSchemaOfPush());
        int before = dataset.getSchemasCount();
        int shown = newestShown(dataset);
        int over = command.hasExtendsShown() ? command.getExtendsShown() : shown;
        DatasetRules.addSchema(dataset, command.getAddSchema(), command.getSchemasChecked());
        int id = dataset.getSchemasList().indexOf(command.getAddSchema()) + 1;
        boolean unshown = dataset.getUnshownSchemasList().contains(id);
        if (id <= before && !unshown) {
            return;
        }
        if (id > before) {
            AbandonedSchemas.drop(dataset, command.getDropsSchemasList());
        }
        if (command.getSchemaOfPush() == 0 || (dataset.getStreamed() && showsFirstAtOnce(state, shown))) {
            if (over != shown) {
                throw changedMeanwhile();
            }
            show(dataset, List.of(id));
            return;
        }
        Push push = PushRules.notAborted(dataset, command.getSchemaOfPush());
        if (push.getSchemasList().contains(id)) {
            return;
        }
        if (id < before || !States.running(push)) {
            throw changedMeanwhile();
        }
        if (!unshown) {
            dataset.addUnshownSchemas(id);
            AbandonedSchemas.noteUnwritten(state, dataset, id);
        }
        PushRules.replace(dataset, push.toBuilder().addSchemas(id).setSchemasOver(over));
    }

    /** A backup's values name their schemas by id, so the history must come back as it was. */
    private static void restore(Dataset.Builder dataset, Command command) {
        if (dataset.getSchemasList().contains(command.getAddSchema())) {
            return;
        }
        if (!States.neverLoaded(dataset)) {
            throw Rejections.conflict("The dataset was written to while its schemas were restored; try again");
        }
        DatasetRules.addSchema(dataset, command.getAddSchema(), command.getSchemasChecked());
        if (!command.getRestoredAsShown()) {
            dataset.addUnshownSchemas(dataset.getSchemasCount());
        }
    }

    private static RuntimeException changedMeanwhile() {
        return Rejections.conflict("The dataset got another schema while the rows were read; try again");
    }

    /** A control log from before format 4 holds commands, which must fold as they did then. */
    private static boolean showsFirstAtOnce(ClusterStateOrBuilder state, int shown) {
        return shown == 0 && !States.inFormat(state, 4);
    }

    static void openStream(ClusterStateOrBuilder state, Dataset.Builder dataset) {
        FirstCanary.requireNone(dataset);
        if (showsFirstAtOnce(state, newestShown(dataset))) {
            show(dataset, List.of(dataset.getSchemasCount()));
        }
        dataset.setStreamed(true);
    }

    static void show(Dataset.Builder dataset, List<Integer> ids) {
        List<Integer> rest = dataset.getUnshownSchemasList().stream()
                .filter(id -> !ids.contains(id))
                .toList();
        dataset.clearUnshownSchemas().addAllUnshownSchemas(rest);
    }
}
