package dev.tarn.controller;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.AsOfRefusals;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.PartitionCount;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.stream.Stream;

/**
 * Keeps commands from growing the control state, which every node and client holds, past its {@link Limits}. These are
 * checked before a command is appended, so those that run at the same moment may pass a limit together.
 */
final class Bounds {
    private static final int COMMAND_BYTES = 4 << 20;
    private static final int SMALL_COMMAND_BYTES = 64 << 10;

    private Bounds() {}

    static void check(ClusterState state, Command command) {
        boolean large = switch (command.getActionCase()) {
            case CREATE_DATASET, ADD_SCHEMA, PIN_CUT, BEGIN_PUSH, SEAL_PUSH, RESEAL_PUSH, SET_MEMBERS -> true;
            default -> false;
        };
        Limits.check(
                "The command's size in bytes",
                command.getSerializedSize(),
                large ? COMMAND_BYTES : SMALL_COMMAND_BYTES);
        if (command.getCreateDataset().getSpec().hasRewindMs()
                || command.getSetSettings().hasRewindMs()) {
            throw AsOfRefusals.rewind(command.getDataset());
        }
        if (command.hasCreateDataset() && !state.containsDatasets(command.getDataset())) {
            checkDataset(state, command.getCreateDataset().getSpec());
            checkSchema(state, command.getCreateDataset().getSchemaBytes().size());
        }
        if (command.hasGrowTo()) {
            States.dataset(state, command.getDataset())
                    .ifPresent(dataset -> checkAdded(state, (long) command.getGrowTo() - Partitions.placed(dataset)));
        }
        if (command.hasAddSchema()
                && States.dataset(state, command.getDataset())
                        .filter(dataset -> !dataset.getSchemasList().contains(command.getAddSchema()))
                        .isPresent()) {
            checkSchema(state, command.getAddSchemaBytes().size());
        }
    }

    private static void checkDataset(ClusterState state, DatasetSpec spec) {
        Limits.check("The size in bytes of a dataset's settings", spec.getSerializedSize(), Limits.SPEC_BYTES);
        Limits.check("The number of datasets", state.getDatasetsCount() + 1L, Limits.DATASETS);
        int added = spec.getPartitions() == 0 ? PartitionCount.of(spec) : spec.getPartitions();
        Limits.check("The number of partitions", added, Limits.PARTITIONS);
        checkAdded(state, (long) added << spec.getDoublings());
    }

    private static void checkAdded(ClusterState state, long partitions) {
        Limits.check(
                "The number of all datasets' partitions",
                datasets(state).mapToLong(Partitions::placed).sum() + partitions,
                Limits.ALL_PARTITIONS);
    }

    private static void checkSchema(ClusterState state, int bytes) {
        long held = datasets(state)
                .flatMap(dataset -> dataset.getSchemasList().stream())
                .mapToLong(String::length)
                .sum();
        if (bytes > 0) {
            Limits.check("The size in bytes of all datasets' schemas", held + bytes, Limits.ALL_SCHEMA_BYTES);
        }
    }

    private static Stream<Dataset> datasets(ClusterState state) {
        return state.getDatasetsMap().values().stream();
    }
}
