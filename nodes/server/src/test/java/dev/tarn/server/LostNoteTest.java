package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a server may vouch for a log node's disk. */
class LostNoteTest {
    @Test
    void anEmptiedServerIsAWitnessOnlyOnceItHasHeardFromARunningLog(@TempDir Path dir) throws IOException {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder())) {
            TestServer server = rig.server("b");
            rig.loop.runFor(3_000);
            rig.controllerUp = false;
            restart(rig, server);
            assertThat(server.report().getMayHaveLostNote())
                    .as("on its own disk")
                    .isFalse();

            server.stop();
            Files.delete(Path.of(server.node.dir(), "log-note.gz"));
            restart(rig, server);
            assertThat(server.report().getMayHaveLostNote())
                    .as("on a disk of an earlier release")
                    .isFalse();

            server.wipe();
            restart(rig, server);
            assertThat(server.report().getControlOffset()).as("from its peers").isPositive();
            assertThat(server.report().getMayHaveLostNote()).as("emptied").isTrue();
            restart(rig, server);
            assertThat(server.report().getMayHaveLostNote()).as("restarted").isTrue();

            rig.controllerUp = true;
            rig.loop.runFor(10_000);
            assertThat(server.report().getMayHaveLostNote()).as("caught up").isFalse();
        }
    }

    @Test
    void aServerWhoseNoteIsMissingIsNoWitness(@TempDir Path dir) throws IOException {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder())) {
            TestServer server = rig.server("b");
            rig.raiseFormat();
            rig.loop.runFor(3_000);
            rig.controllerUp = false;
            server.stop();
            Files.delete(Path.of(server.node.dir(), "log-note.gz"));

            restart(rig, server);
            assertThat(server.report().getMayHaveLostNote()).isTrue();
        }
    }

    /** A log node that is cut off goes on repeating its last note, which may be older than the one that was lost. */
    @Test
    void aNoteMakesNoWitnessOfAnEmptiedServer(@TempDir Path dir) throws IOException {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder())) {
            TestServer server = rig.server("b");
            rig.loop.runFor(3_000);
            rig.controllerUp = false;
            server.wipe();
            restart(rig, server);

            LogNote note =
                    LogNote.newBuilder().setMetadataEpoch(1).setMetadataEnd(50).build();
            rig.await(server.receive(Call.newBuilder().setKeepNote(note).build()));
            assertThat(server.report().getMayHaveLostNote()).isTrue();

            rig.controllerUp = true;
            rig.loop.runFor(10_000);
            rig.controllerUp = false;
            restart(rig, server);
            assertThat(server.report().getMayHaveLostNote()).as("caught up").isFalse();
            assertThat(server.report().getLogNote()).isEqualTo(note);
        }
    }

    private static void restart(Rig rig, TestServer server) {
        server.stop();
        rig.loop.runFor(2_000);
        server.start();
        rig.loop.runFor(10_000);
    }
}
