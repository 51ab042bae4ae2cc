package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** H2071. A trickle needs half a minute for a chunk, and over five for the data. */
class SlowDonorTest {
    private static final List<String> KEYS = Rig.keys(200);
    private static final String VALUE = "x".repeat(100_000);
    private static final long TRICKLE = 60_000;

    private Rig rig;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private static List<Map.Entry<String, byte[]>> rows() {
        return KEYS.stream().map(key -> Map.entry(key, VALUE.getBytes(UTF_8))).toList();
    }

    /** Returns the version. */
    private long load(boolean inBase) {
        if (inBase) {
            rig.pushVersion(101, rows(), "a", "b", "c", "w");
        } else {
            KEYS.forEach(key -> rig.put(key, VALUE));
        }
        rig.loop.runFor(2_000);
        return inBase ? 1 : 0;
    }

    private void rebuild(TestServer server, long version, long withinMs) throws IOException {
        server.wipe();
        server.start();
        rig.loop.runUntil(withinMs, () -> server.replica().getServing());
        assertThat(server.text(version, KEYS.getLast())).isEqualTo(VALUE);
    }

    @ParameterizedTest
    @CsvSource({
        "a, b, true",
        "a, b, false",
        "c, a, true",
        "c, a, false",
        "a, b c, true",
        "c, a b, true",
        "c, a b, false"
    })
    void aRebuildLeavesNeighboursThatTrickle(String wiped, String slow, boolean inBase) throws IOException {
        long version = load(inBase);
        List.of(slow.split(" ")).forEach(name -> rig.server(name).sendsPerSecond = TRICKLE);
        double before = rig.server(wiped).logBytes();

        rebuild(rig.server(wiped), version, 20_000);

        assertThat(rig.server(wiped).logBytes() - before).as("heartbeats alone").isLessThan(VALUE.length());
    }

    @Test
    void soDoesAPushLeaveItsLeader() {
        rig.server("a").sendsPerSecond = TRICKLE;

        rig.push(101, rows());

        rig.loop.runUntil(
                9_000, () -> rig.server("c").replica().getReadyPushesList().contains(101L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aServerWhoseOwnLinkIsSlowWastesLittleOfIt(boolean inBase) throws IOException {
        long version = load(inBase);
        TestServer server = rig.server("c");
        server.receivesPerSecond = 5 * TRICKLE;
        long bytes = (long) KEYS.size() * VALUE.length();

        rebuild(server, version, 1000 * bytes / server.receivesPerSecond * 10 / 7);

        assertThat(server.transferredBytes).isBetween(bytes, bytes * 10 / 7);
    }
}
