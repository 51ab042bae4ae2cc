package dev.tarn.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.control.States;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogTurnsTest {
    private final LogTurns turns = new LogTurns();

    @Test
    void twoLogNodesServeTwoRebuildsUntilOneEndsOrFallsSilent() {
        assertThat(Stream.of("a", "b", "c", "a", "c").map(server -> ask(server, true, 0)))
                .containsExactly(true, true, false, true, false);
        assertThat(ask("a", false, 1)).isFalse();
        assertThat(ask("c", true, States.LOG_TURN_MS)).isTrue();
        assertThat(ask("d", true, States.LOG_TURN_MS)).isFalse();
        assertThat(ask("d", true, States.LOG_TURN_MS + 1)).isTrue();
    }

    private boolean ask(String server, boolean wants, long nowMs) {
        ServerReport.Builder report = ServerReport.newBuilder().setWantsLogTurn(wants);
        report.getServerBuilder().setName(server);
        return turns.grant(report.build(), 2, nowMs) > 0;
    }
}
