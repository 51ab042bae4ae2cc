package dev.tarn.protocol.control;

import dev.tarn.proto.Activate;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import java.util.List;

/**
 * The fold's rules, from format 3 on, for a schema that a push brings. Servers need it to load the push, so it gets its
 * id at once, but a push that fails must change no read, so it is shown only later.
 */
final class PushSchemas {
    private PushSchemas() {}

    static void add(Dataset.Builder dataset, long offset, Command command) {
        int before = dataset.getSchemasCount();
        DatasetRules.addSchema(dataset, command.getAddSchema(), command.getSchemasChecked());
        int id = dataset.getSchemasList().indexOf(command.getAddSchema()) + 1;
        long pushId = command.getSchemaOfPush();
        if (id > before) {
            abortOthers(dataset, offset, pushId);
        }
        // Without a first schema no server could read a key.
        if (pushId == 0 || id == 1) {
            show(dataset, List.of(id));
            return;
        }
        Push push = PushRules.notAborted(dataset, pushId);
        boolean unshown = dataset.getUnshownSchemasList().contains(id);
        if (push.getSchemasList().contains(id) || (id <= before && !unshown)) {
            return;
        }
        if (id < before || !States.running(push)) {
            throw Rejections.conflict("The dataset got another schema while the rows were read; try again");
        }
        if (!unshown) {
            dataset.addUnshownSchemas(id);
        }
        PushRules.replace(dataset, push.toBuilder().addSchemas(id));
    }

    /** The new schema was derived without theirs, and would hide their columns for good. */
    private static void abortOthers(Dataset.Builder dataset, long offset, long pushId) {
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (push.getId() != pushId && States.running(push) && States.awaitsSchemas(dataset, push)) {
                PushRules.abort(
                        dataset,
                        offset,
                        push.getId(),
                        PushFailure.newBuilder()
                                .setMessage("The dataset got another schema while the push was loaded; try again")
                                .build());
            }
        }
    }

    static void showHeld(ClusterState.Builder state, Activate loaded) {
        Dataset.Builder dataset = States.requireDataset(state, loaded.getDataset(), 0).toBuilder();
        show(dataset, PushRules.notAborted(dataset, loaded.getPushId()).getSchemasList());
        state.putDatasets(loaded.getDataset(), dataset.build());
    }

    static void show(Dataset.Builder dataset, List<Integer> ids) {
        List<Integer> rest = dataset.getUnshownSchemasList().stream()
                .filter(id -> !ids.contains(id))
                .toList();
        dataset.clearUnshownSchemas().addAllUnshownSchemas(rest);
    }
}
