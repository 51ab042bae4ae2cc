package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** An export is pushed back over a later push. Then comes an event that it lacks, and that the later push had. */
class ExportedEventsTest {
    private static final long KEY = 1;

    @Test
    void anAvroExportTakesALateEventThatItLacks() {
        playLateEvent(UnaryOperator.identity());
    }

    @Test
    @KnownBug(value = "S65", failsWith = "the sum after the late event")
    void soDoJsonLines() {
        playLateEvent(mark -> Exported.newBuilder().setWrites(mark.getWrites()).build());
    }

    /** @param format leaves what a file can say of its export */
    private static void playLateEvent(UnaryOperator<Exported> format) {
        Quiet.play(quiet -> {
            quiet.push(AsOf.age(Duration.ofHours(3)), 5);
            Version exported = States.currentVersion(quiet.dataset());
            Exported mark = AsOf.eventsOf(quiet.admin().state(), quiet.dataset(), exported.getPushId())
                    .setAsOfMs(exported.getAsOfMs())
                    .setWrites(SavedWrites.getDefaultInstance())
                    .build();
            quiet.push(AsOf.age(Duration.ofHours(1)), 6);
            quiet.push(AsOf.NOW.withEventsOf(format.apply(mark)), 5);

            RecordWrite late = RecordWrite.add(KEY, Map.of("whole", 1L))
                    .at(Instant.ofEpochMilli(exported.getAsOfMs()).plus(Duration.ofHours(1)));
            quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(late)))
                    .requireSaved();
            quiet.runFor(5_000);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT))
                    .as("the sum after the late event")
                    .isEqualTo(6);
        });
    }
}
