package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An export is pushed back over a later push. Then comes an event that it lacks, and that the later push had. */
class ExportedEventsTest {
    private static final long KEY = 1;
    private static final Exported LINES =
            Exported.newBuilder().setWrites(SavedWrites.getDefaultInstance()).build();

    @Test
    void jsonLinesAreRefusedOnceTheDatasetTakesEventTimes() {
        Quiet.play(quiet -> {
            RecordWrite add = RecordWrite.add(KEY, Map.of("whole", 1L));
            quiet.push(quiet.ago(Duration.ofHours(1)), 5);
            save(quiet, add);
            quiet.push(quiet.cut().withEventsOf(LINES), 6);

            save(
                    quiet,
                    add.at(Instant.ofEpochMilli(
                                    States.currentVersion(quiet.dataset()).getAsOfMs())
                            .plusSeconds(60)));
            assertThatThrownBy(() -> quiet.push(quiet.cut().withEventsOf(LINES), 5))
                    .hasStackTraceContaining("JSON Lines can't say which events");
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT)).isEqualTo(7);
        });
    }

    @Test
    void aFirstEventThatJsonLinesMayHaveIsRefusedAndALaterOneCounts() {
        Quiet.play(quiet -> {
            quiet.push(quiet.ago(Duration.ofHours(3)), 5);
            Instant exported =
                    Instant.ofEpochMilli(States.currentVersion(quiet.dataset()).getAsOfMs());
            quiet.push(quiet.ago(Duration.ofHours(1)), 6);
            quiet.push(quiet.cut().withEventsOf(LINES), 5);

            RecordWrite add = RecordWrite.add(KEY, Map.of("whole", 1L));
            assertThatThrownBy(() -> save(quiet, add.at(exported.plus(Duration.ofHours(1)))))
                    .hasMessageContaining("JSON Lines");
            save(quiet, add.at(exported.plus(Duration.ofHours(4))));
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT)).isEqualTo(6);
        });
    }

    @Test
    void soIsOneOfACopyInANewDataset() {
        Quiet.play(quiet -> {
            quiet.push(quiet.ago(Duration.ofHours(1)).withEventsOf(LINES), 5);
            Instant asOf =
                    Instant.ofEpochMilli(States.currentVersion(quiet.dataset()).getAsOfMs());
            assertThatThrownBy(() -> save(
                            quiet, RecordWrite.add(KEY, Map.of("whole", 1L)).at(asOf.minusSeconds(60))))
                    .hasMessageContaining("JSON Lines");
        });
    }

    private static void save(Quiet quiet, RecordWrite write) {
        quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(write)))
                .requireSaved();
        quiet.runFor(5_000);
    }

    @Test
    void anAvroExportTakesALateEventThatItLacks() {
        Quiet.play(quiet -> {
            quiet.push(quiet.ago(Duration.ofHours(3)), 5);
            Version exported = States.currentVersion(quiet.dataset());
            Exported mark = AsOf.eventsOf(quiet.admin().state(), quiet.dataset(), exported.getPushId())
                    .setAsOfMs(exported.getAsOfMs())
                    .setWrites(SavedWrites.getDefaultInstance())
                    .build();
            quiet.push(quiet.ago(Duration.ofHours(1)), 6);
            quiet.push(quiet.cut().withEventsOf(mark), 5);

            RecordWrite late = RecordWrite.add(KEY, Map.of("whole", 1L))
                    .at(Instant.ofEpochMilli(exported.getAsOfMs()).plus(Duration.ofHours(1)));
            save(quiet, late);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT))
                    .as("the sum after the late event")
                    .isEqualTo(6);
        });
    }

    /** W523. */
    @Test
    void aBackupWithoutPositionsKeepsTheIdsFromBeforeItsTime() {
        Quiet.play(quiet -> {
            putWithId(quiet, 1);
            quiet.runFor(2_000);
            long timeMs = quiet.await(Cut.logTime(quiet.client.tarn(), quiet.dataset()))
                    .toEpochMilli();
            Exported.Builder backup = Exported.newBuilder().setAsOfMs(timeMs);
            backup.getWritesBuilder().setDatasetId(quiet.dataset().getId()).setBeforeMs(timeMs);
            quiet.runFor(2_000);
            putWithId(quiet, 2);
            quiet.push(quiet.beginRestore(backup.build()), 5);
            putWithId(quiet, 1);
            putWithId(quiet, 2);
            quiet.runFor(2_000);

            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(5);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(9);
        });
    }

    @Test
    void aBackupsWriteStaysARepeatHoweverLongItIsRetried() {
        Quiet.play(quiet -> {
            putWithId(quiet, 1);
            quiet.put(1, 5);
            quiet.runFor(2_000);
            SimBackup backup = quiet.backUp();
            quiet.runFor(400_000);
            putWithId(quiet, 1);
            quiet.runFor(400_000);
            quiet.restore(backup);
            putWithId(quiet, 1);
            quiet.runFor(2_000);

            assertThat(quiet.read(1, ReadOptions.DEFAULT))
                    .as("a write that the backup has")
                    .isEqualTo(5);
        });
    }

    private static void putWithId(Quiet quiet, long key) {
        RecordWrite put = RecordWrite.put(key, Rows.fields(9)).withId("once");
        quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(put)))
                .requireSaved();
    }
}
