package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedWrites;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The guards of a push hold after a restore too. */
class RestoredPushTest {
    private final Operator tarn = new Operator();

    private void restore(Exported.Builder export) {
        tarn.serve("a", tarn.hold("a", "backup", 0, begin -> begin.clearAsOf().setExported(export)));
    }

    private Exported.Builder export(long asOfMs) {
        return Exported.newBuilder()
                .setAsOfMs(asOfMs)
                .setWrites(SavedWrites.newBuilder()
                        .setDatasetId(tarn.dataset("a").getId())
                        .setBeforeMs(490));
    }

    /** S1601. */
    @Test
    void anExportOfAPushThatGaveNoTimeTakesNoOlderPatch() {
        restore(export(0).setStreamed(false).setBegunMs(300));
        assertThatThrownBy(() -> tarn.patch("a", "old", 299)).hasMessageContaining("counts as of its start");
        tarn.patch("a", "new", 300);

        tarn.serve(
                "b",
                tarn.hold(
                        "b",
                        "of the last release",
                        400,
                        begin -> begin.clearAsOf().getExportedBuilder().setAsOfMs(100)));
        assertThatThrownBy(() -> tarn.patch("b", "old", 399)).hasMessageContaining("counts as of its start");
    }

    @Test
    void norDoesSuchAPushWhileItIsStillBeingWritten() {
        tarn.begin("a", 300, BeginPush.Builder::clearAsOf);
        assertThatThrownBy(() -> tarn.patch("a", "old", 299)).hasMessageContaining("counts as of its start");
    }

    @Test
    void aRewindThatADatasetHasStoredDatesNoPush() {
        tarn.edit("a", dataset -> dataset.getSpecBuilder().setRewindMs(1_000));
        tarn.serve("a", tarn.hold("a", "first", 700, BeginPush.Builder::clearAsOf));
        assertThat(tarn.dataset("a").getPushes(0).hasEventsFromMs()).isFalse();

        tarn.edit("a", dataset -> dataset.setStreamed(true));
        assertThatThrownBy(() -> tarn.begin("a", 800, BeginPush.Builder::clearAsOf))
                .hasMessageContaining("--as-of");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPushOverRestoredWritesMustSayHowRecentItIs(boolean ofLastRelease) {
        Exported.Builder export = ofLastRelease ? export(500) : export(500).setStreamed(true);
        restore(export);
        restore(export);
        assertThatThrownBy(() -> tarn.begin("a", 0, BeginPush.Builder::clearAsOf))
                .hasMessageContaining("--as-of");
        assertThatThrownBy(() -> tarn.begin("a", 0, begin -> begin.clearAsOf().setPatch(true)))
                .hasMessageContaining("--as-of");
        assertThatThrownBy(() -> restore(export(400))).as("an older export").hasMessageContaining("--as-of");
        tarn.push("a", "tonight", 600);
        assertThat(tarn.served("a")).isEqualTo("tonight");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredDatasetThatWasOnlyPushedNeedsNoTime(boolean ofLastRelease) {
        restore(ofLastRelease ? export(100) : export(500).setStreamed(false));
        tarn.serve("a", tarn.hold("a", "tonight", 0, BeginPush.Builder::clearAsOf));
        assertThat(tarn.served("a")).isEqualTo("tonight");
    }

    @Test
    void onlyTheRunsThatABackupLacksCountAgain() {
        tarn.serve("a", tarn.hold("a", "night", 100, begin -> begin.setRun("night")));
        tarn.serve(
                "a", tarn.hold("a", "hour", 200, begin -> begin.setRun("hour").setPatch(true)));
        tarn.serve(
                "a",
                tarn.hold(
                        "a",
                        "backup",
                        200,
                        begin -> begin.setExported(export(100).setVersion(1))));

        assertThat(JobRuns.served(tarn.dataset("a"), "night")).isPresent();
        tarn.serve(
                "a", tarn.hold("a", "hour", 200, begin -> begin.setRun("hour").setPatch(true)));
        assertThat(tarn.served("a")).isEqualTo("backup+hour");
    }

    @Test
    void aRunIsRefusedIfNothingTellsWhetherTheBackupHasIt() {
        tarn.serve("a", tarn.hold("a", "night", 100, begin -> begin.setRun("night")));
        restore(export(100));

        assertThatThrownBy(() -> JobRuns.served(tarn.dataset("a"), "night")).hasMessageContaining("another id");
        tarn.serve("a", tarn.hold("a", "night", 100, begin -> begin.setRun("night again")));
        assertThat(tarn.served("a")).isEqualTo("night");
    }

    @Test
    void aRunComesAndGoesWithTheBackupsThatHaveIt() {
        tarn.push("a", "monday", 100);
        tarn.serve("a", tarn.hold("a", "tuesday", 200, begin -> begin.setRun("tuesday")));

        // Each restore makes a version, from 3 on.
        for (int version : List.of(1, 2, 3, 4, 5)) {
            restore(export(100).setVersion(version));
            assertThat(JobRuns.served(tarn.dataset("a"), "tuesday").isPresent())
                    .as("whether it is served after the backup of version %d", version)
                    .isEqualTo(version % 2 == 0);
        }
    }
}
