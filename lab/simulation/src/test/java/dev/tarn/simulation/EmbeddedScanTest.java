package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.verify.history.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmbeddedScanTest {
    @Test
    void givesAllRowsOrFailsWhileItsStoreIsFetchedAgain() {
        Quiet.play(quiet -> {
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
            List<Long> keys = Arrays.stream(application.keys).boxed().toList();
            keys.forEach(key -> quiet.put(key, 1));
            application.start();
            quiet.world.scheduler.await(5_000, application::behind);
            assertThat(scan(quiet, application).orElseThrow()).containsExactlyInAnyOrderElementsOf(keys);

            Faults faults = new Faults(quiet.world);
            faults.cut("from the reader", (from, _) -> from.equals(application.machine()), 5_000);
            for (int flips = 0; flips < 50; flips++) {
                application.disk.flipByte();
            }
            var _ = application.raw().getAllAsync(keys.stream().map(Keys::bytes).toList(), ReadOptions.DEFAULT);
            quiet.runFor(2_000);
            assertThat(scan(quiet, application)).isEmpty();

            quiet.runFor(10_000);
            assertThat(scan(quiet, application).orElseThrow()).containsExactlyInAnyOrderElementsOf(keys);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageThatOnlyAScanMeetsIsRepaired(boolean pushed) {
        Quiet.play(quiet -> {
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
            if (pushed) {
                quiet.push(quiet.cut(), 1_000);
            } else {
                Arrays.stream(application.keys).forEach(key -> quiet.put(key, 1));
            }
            application.start();
            quiet.world.scheduler.await(5_000, application::behind);
            List<Long> keys = scan(quiet, application).orElseThrow();
            assertThat(keys).isNotEmpty();

            application.disk.flipBytes(pushed ? "blocks" : ".seg", 50);
            assertThat(scan(quiet, application)).isEmpty();
            quiet.runFor(10_000);
            assertThat(scan(quiet, application).orElseThrow()).containsExactlyInAnyOrderElementsOf(keys);
        });
    }

    /** Empty if it is refused. */
    private static Optional<List<Long>> scan(Quiet quiet, SimApplication application) {
        List<Long> keys = new ArrayList<>();
        try {
            application.reader().scan(row -> keys.add(row.key().asLong()), opening -> {
                quiet.await(opening.handle((_, _) -> true));
                return TarnClient.await(opening);
            });
            return Optional.of(keys);
        } catch (TarnException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            return Optional.empty();
        }
    }
}
