package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads that a server can't answer yet. */
class RefusedReadsTest {
    private static final String KEY = Rig.keys(1).getFirst();

    private Rig rig;
    private TestServer server;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        server = rig.server("a");
        rig.put(KEY, "saved");
        rig.loop.runFor(2_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    /** Slow work has the rank SPARE, so on a core that refusals fill it gets next to no time. Holding it stands in for them. */
    @Test
    void aRestartThatReadsWaitForNeedsNoSpareTime() {
        rig.replicas().forEach(TestServer::stop);
        server.slowWorkHeld = true;
        server.start();
        rig.loop.runFor(30_000);
        boolean servedWithoutSpareTime = server.replica().getServing();

        server.slowWorkHeld = false;
        rig.loop.runFor(5_000);
        assertThat(server.text(0, KEY)).isEqualTo("saved");
        assertThat(servedWithoutSpareTime)
                .as("whether the only replica that is up serves")
                .isTrue();
    }

    /** A client takes OVERLOADED for a cutoff, and then keeps other reads back. */
    @Test
    void aReadWhoseTimeEndsAsItWaitsForItsSessionIsNoSignOfAnOverload() {
        assertThat(readAheadOfTheServer(100)).isEqualTo("BEHIND");
        assertThat(readAheadOfTheServer(10)).as("what an idle server says").isNotEqualTo("OVERLOADED");
    }

    /** Asks for the wait of 20 ms that a client's retry does, and returns the outcome or the error's code. */
    private String readAheadOfTheServer(int timeoutMs) {
        byte[][] keys = {KEY.getBytes(UTF_8)};
        long[] session = {rig.logEnd() + 1_000};
        GetRequest get = new GetRequest(
                Rig.DATASET, 0, keys, session, 20, null, false, timeoutMs, 0, false, GetRequest.NONE_HELD);
        return rig.await(server.serveTogether(List.of(get))
                .getFirst()
                .thenApply(reply -> reply.outcomes()[0].name())
                .exceptionally(failure -> TarnException.from(failure).code().name()));
    }
}
