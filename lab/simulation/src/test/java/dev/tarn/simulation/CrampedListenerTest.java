package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Write;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.EmbeddedCore;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.Row;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.TaskWriter;
import dev.tarn.verify.traffic.FreshCut;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The listener of a reader with little room has the reader's rows, or is among its troubles. */
class CrampedListenerTest {
    private static final String NAME = "cramped";
    private static final int ROOM_BYTES = 4 << 20;

    private final Map<Byte, Byte> told = new HashMap<>();

    @TempDir
    private Path dir;

    private Quiet quiet;
    private EmbeddedCore reader;
    private boolean swapped;
    private boolean fails;

    private final ChangeListener listener = new ChangeListener() {
        @Override
        public void onSwap(long version) {
            swapped = true;
        }

        @Override
        public void onChanges(List<Row> rows) {
            if (fails) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The index is away");
            }
            rows.forEach(CrampedListenerTest.this::apply);
        }
    };

    /** W1906. */
    @Test
    void itGoesOnAfterTheRollbackOfAPatchThatNeverFitted() {
        play(DatasetSpec.newBuilder(), () -> {
            load(PushOptions.DEFAULT.asPatch(), 2 * ROOM_BYTES);
            quiet.runFor(3_000);
            assertThat(reader.status().version()).isOne();
            quiet.await(quiet.admin().versions(NAME, Duration.ofMinutes(1)).rollBack(null, false));
            settle();
            assertThat(reader.status().version()).isEqualTo(3);

            put(7);

            assertThat(told).containsEntry((byte) 0, (byte) 7);
        });
    }

    @Test
    void aFailureThatLastsIsATroubleUntilItEnds() {
        play(DatasetSpec.newBuilder(), () -> {
            fails = true;
            put(7);
            assertThat(reader.status().troubles()).singleElement().asString().contains("The index is away");

            fails = false;
            settle();

            assertThat(reader.status().troubles()).isEmpty();
            assertThat(told).containsEntry((byte) 0, (byte) 7);
        });
    }

    @Test
    void itIsATroubleOnceTheReadersVersionIsNoLongerKept() {
        play(DatasetSpec.newBuilder().setRetireMs(1_000), () -> {
            load(PushOptions.DEFAULT.asPatch(), 2 * ROOM_BYTES);
            quiet.runFor(20_000);
            assertThat(States.version(States.requireDataset(quiet.admin().state(), NAME, 0), 1))
                    .isEmpty();

            put(7);

            assertThat(reader.status().troubles()).anyMatch(trouble -> trouble.contains("A listener is behind"));
        });
    }

    private void play(DatasetSpec.Builder spec, Runnable script) {
        Quiet.play(world -> {
            quiet = world;
            quiet.await(quiet.admin()
                    .createDataset(spec.setName(NAME).setPartitions(1).build(), null));
            load(PushOptions.DEFAULT, 1);
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
            application.start();
            reader = application.embed(
                    application.process(),
                    application.client(),
                    EmbeddedOptions.of(NAME, dir).withMaxDiskBytes(ROOM_BYTES));
            reader.listen(listener);
            quiet.await(reader.ready());
            put(1);
            script.run();
            quiet.await(reader.close());
        });
    }

    private void apply(Row row) {
        told.compute(row.keyBytes()[0], (_, _) -> row.valueBytes() == null ? null : row.valueBytes()[0]);
    }

    private void put(int value) {
        quiet.await(quiet.client.tarn().raw(NAME).writeAsync(List.of(Write.put(new byte[] {0}, new byte[] {(byte) value
                }))))
                .requireSaved();
        settle();
    }

    /** The simulation can't wait for a scan within a listener's call. */
    private void settle() {
        quiet.runFor(10_000);
        if (swapped) {
            swapped = false;
            told.clear();
            reader.scan(this::apply, quiet::await);
        }
    }

    private void load(PushOptions options, int bytes) {
        var cut = quiet.await(FreshCut.take(quiet.client.tarn(), NAME));
        PushJob job = quiet.await(PushJob.begin(quiet.client.tarn(), NAME, cut, 0, options));
        TaskWriter writer = job.newTask(1 << 20);
        byte[] value = new byte[bytes];
        new Random(1).nextBytes(value);
        quiet.await(writer.putAsync(new byte[] {1}, value));
        quiet.await(job.seal(List.of(quiet.await(writer.finish()))));
        quiet.await(job.awaitDone());
    }
}
