package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Found;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each command is made from the state of its time, and may be folded much later. */
class RevisionsTest {
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    private ClusterState state;
    private long ids;

    @BeforeEach
    void start() {
        start(4);
    }

    private void start(int format) {
        state = ControlFold.EMPTY;
        Found.Builder found = Found.newBuilder().setLogId(1);
        found.getMembersBuilder().addServingRegions("east");
        assertThat(fold(ControlFold.record(found.build(), format))).isNull();
    }

    @Test
    void aLateCreationBringsNoDeletedDatasetBack() {
        Command late = create("d");
        Command other = create("other");
        run(create("d"));
        run(delete("d"));

        assertOutdated(late);
        run(other);
        run(create("d"));
    }

    @Test
    void norDoesItOnceTheDeletionIsForgotten() {
        Command late = create("d");
        for (int i = 0; i < 300; i++) {
            String name = i == 0 ? "d" : "d" + i;
            run(create(name));
            run(delete(name));
        }

        assertOutdated(late);
        run(create("d"));
    }

    @Test
    void aLateDeletionSparesADatasetThatWasDefinedSince() {
        run(create("d"));
        Command beforeSchema = delete("d");
        run(addSchema("first"));
        Command beforeRenewal = delete("d");
        run(on("d").setRenewRevision(NOTHING).build());

        assertOutdated(beforeSchema);
        assertOutdated(beforeRenewal);
        assertThat(state.containsDatasets("d")).isTrue();
    }

    @Test
    void aLateSchemaTakesNoLaterOneBack() {
        run(create("d"));
        Command late = addSchema("late");
        run(addSchema("later"));

        // A controller checks it against the schemas of the time when it comes.
        assertOutdated(late.toBuilder().setSchemasChecked(1).build());
        assertThat(state.getDatasetsOrThrow("d").getSchemasList()).containsExactly("later");
    }

    @Test
    void aResendIsNoConflict() {
        runTwice(create("d"));
        runTwice(addSchema("first"));
        runTwice(delete("d"));
    }

    @Test
    void format3FoldsAsItsReleaseDid() {
        start(3);
        Command late = create("d");
        run(create("d"));
        run(delete("d"));
        run(late);
        assertThat(state.getDeletionsList()).isEmpty();
    }

    private Command.Builder on(String name) {
        return Command.newBuilder()
                .setDataset(name)
                .setDatasetId(States.dataset(state, name).map(d -> d.getId()).orElseGet(() -> ++ids))
                .setIfRevision(Revisions.of(state, name));
    }

    private Command create(String name) {
        return on(name).setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1).addKeyColumns("id")))
                .build();
    }

    private Command delete(String name) {
        return on(name).setDeleteDataset(NOTHING).build();
    }

    private Command addSchema(String schema) {
        return on("d").setAddSchema(schema)
                .setSchemasChecked(state.getDatasetsOrThrow("d").getSchemasCount())
                .build();
    }

    private void assertOutdated(Command command) {
        assertThat(fold(ControlFold.record(command))).hasMessageContaining("since its revision was read");
    }

    private void runTwice(Command command) {
        run(command);
        run(command);
    }

    private void run(Command command) {
        assertThat(fold(ControlFold.record(command))).isNull();
    }

    private TarnException fold(ControlRecord record) {
        ControlFold.Outcome outcome = ControlFold.apply(state, state.getNextOffset(), record);
        state = outcome.state();
        return outcome.rejection();
    }
}
