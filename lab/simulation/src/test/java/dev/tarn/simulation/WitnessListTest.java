package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Server;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.rules.WitnessRules;
import org.junit.jupiter.api.Test;

class WitnessListTest {
    @Test
    void aLargeRegionNamesItsWitnessesAndReplacesOneThatIsDown() {
        Schedules.check(1, 1, _ -> Shape.of(32, 1), simulation -> {
            simulation.runFor(10_000);
            WitnessList first = WitnessRules.of(simulation.world.truth.state(), "east");
            assertThat(first.getAlone()).isTrue();
            String lost = first.getServers(0).getName();
            simulation.world.servers("east").stream()
                    .filter(server -> server.config.name().equals(lost))
                    .forEach(server -> simulation.faults.crash(server, 10_000));
            simulation.runFor(8_000);
            assertThat(WitnessRules.of(simulation.world.truth.state(), "east").getServersList())
                    .extracting(Server::getName)
                    .hasSize(15)
                    .doesNotContain(lost);
        });
    }
}
