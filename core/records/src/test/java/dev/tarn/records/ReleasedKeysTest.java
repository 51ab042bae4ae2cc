package dev.tarn.records;

import static dev.tarn.records.Fixtures.record;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Found;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateRelay;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A duration in a key is spelled as by the release that stored it. */
class ReleasedKeysTest {
    private static final Found FOUND = Found.newBuilder().setLogId(1).build();

    private ClusterState state = ControlFold.EMPTY;

    @Test
    void aDatasetOfTheFirstReleaseKeepsItsCounts() {
        create("old", 1);
        assertThat(key("old", 60_000L)).as("during the upgrade").isEqualTo("60000");

        fold(ControlFold.record(FOUND.toBuilder().setKnownFormat(3).build(), 2));
        fold(ControlFold.RAISE_FORMAT);
        create("new", 2);

        assertThat(key("old", 60_000L)).isEqualTo("60000");
        assertThat(key("old", "60000")).isEqualTo("60000");
        assertThat(key("old", "PT1M")).isEqualTo("60000");
        assertThat(key("old", Duration.ofMinutes(1))).isEqualTo("60000");
        assertThat(keys("old").toJson("60000".getBytes(UTF_8)).longValue()).isEqualTo(60_000);
        assertThat(key("new", 60_000L)).isEqualTo("PT1M");
    }

    @Test
    void soDoesOneInAStateThatThatReleaseSent() {
        create("old", 1);
        ClusterState.Builder sent = state.toBuilder();
        sent.putDatasetsBuilderIfAbsent("old").getSpecBuilder().clearCountsDurations();
        state = new StateRelay(null, sent.build()).state();

        assertThat(key("old", 60_000L)).isEqualTo("60000");
    }

    @Test
    void oneThatTheSecondReleaseHasTakenOverKeepsItsText() {
        create("old", 1);
        fold(ControlFold.record(FOUND, 2));
        fold(ControlFold.RAISE_FORMAT);

        assertThat(key("old", 60_000L)).isEqualTo("PT1M");
        assertThat(keys("old").toJson("60000".getBytes(UTF_8)).longValue())
                .as("a key of the first release in an export")
                .isEqualTo(60_000);
    }

    @Test
    void soItsVersionsAreInDoubtUntilTheNextPush() {
        create("old", 1);
        fold(ControlFold.record(Command.newBuilder()
                .setDataset("old")
                .setOpenStream(Nothing.getDefaultInstance())
                .build()));
        byte[] stored = key("old", 60_000L).getBytes(UTF_8);
        ClusterState before = state;
        fold(ControlFold.record(FOUND, 2));
        fold(ControlFold.RAISE_FORMAT);
        create("new", 2);

        assertThat(keys("old").isSpeltAsRead(stored)).isFalse();
        assertThat(keys("old").isSpeltAsRead("PT1M".getBytes(UTF_8))).isTrue();
        assertThat(DurationKeys.doubtfulVersions(state.getDatasetsOrThrow("new")))
                .isEmpty();
        Dataset later = state.getDatasetsOrThrow("old").toBuilder()
                .addPushes(Push.newBuilder().setId(7).setOver(0))
                .addVersions(Version.newBuilder().setNumber(1).setPushId(7))
                .addPushes(Push.newBuilder().setId(8))
                .addVersions(Version.newBuilder().setNumber(2).setPushId(8))
                .build();
        assertThat(DurationKeys.doubtfulVersions(later))
                .as("the stream and its checkpoint")
                .containsOnly(0L, 1L);

        state = before;
        fold(ControlFold.record(FOUND.toBuilder().setKnownFormat(3).build(), 2));
        fold(ControlFold.RAISE_FORMAT);
        assertThat(DurationKeys.doubtfulVersions(state.getDatasetsOrThrow("old")))
                .as("if it has kept its counts")
                .isEmpty();
    }

    private void create(String name, long id) {
        Command.Builder create = Command.newBuilder().setDataset(name).setDatasetId(id);
        create.getCreateDatasetBuilder()
                .setSchema(record("Row", "id {'type':'long','logicalType':'duration-millis'}"))
                .getSpecBuilder()
                .addKeyColumns("id")
                .setPartitions(1);
        fold(ControlFold.record(create.build()));
    }

    private void fold(ControlRecord record) {
        state = ControlFold.apply(state, state.getNextOffset(), record).state();
    }

    private KeyCodec keys(String dataset) {
        return DatasetCodec.of(state.getDatasetsOrThrow(dataset)).keys();
    }

    private String key(String dataset, Object duration) {
        return new String(keys(dataset).fromJava(duration), UTF_8);
    }
}
