package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnheardSchemaTest {
    @Test
    @KnownBug(value = "H1240", failsWith = "the saved write")
    void aWriteIsReadThoughAllControllersDiedBeforeAnyServerHeardOfItsSchema() {
        Quiet.play(quiet -> {
            quiet.put(1, 10);
            List<Machine> servers =
                    quiet.servers().stream().map(SimNode::machine).toList();
            List<Machine> controllers =
                    quiet.world.controllers.stream().map(SimNode::machine).toList();
            Faults faults = new Faults(quiet.world);
            faults.cut(
                    "to servers",
                    (from, to) -> controllers.contains(from) && servers.contains(to),
                    Faults.UNTIL_HEALED);
            faults.ask(quiet.admin().addSchema(Rows.DATASET, Rows.schema(1)));
            quiet.runFor(10_000);
            faults.stopControllers(Faults.UNTIL_HEALED);

            quiet.put(1, 11);
            quiet.runFor(15_000);

            assertThat(quiet.ask(quiet.servers().getFirst(), 1).stamp())
                    .as("the saved write")
                    .isEqualTo(11);
        });
    }
}
