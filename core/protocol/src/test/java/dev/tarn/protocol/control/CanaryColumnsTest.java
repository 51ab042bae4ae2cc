package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.Command;
import dev.tarn.proto.TryPush;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CanaryColumnsTest {
    private final Operator tarn = new Operator();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCanarysSchemaShowsOnlyInItsRegionUntilItIsActivated(boolean activated) {
        tarn.run("a", Command.newBuilder().setAddSchema("narrow"));
        tarn.push("a", "good", 100);
        long id = tarn.begin("a", 200, begin -> {});
        tarn.run(
                "a",
                Command.newBuilder().setAddSchema("wide").setSchemasChecked(1).setSchemaOfPush(id));
        tarn.seal("a", id, "stray", seal -> {});
        tarn.run(
                "a",
                Command.newBuilder()
                        .setTryPush(TryPush.newBuilder().setPushId(id).setRegion("east")));
        tarn.load("a", List.of(id));
        assertThat(List.of(shownIn("east"), shownIn("west"))).containsExactly(2, 1);

        if (activated) {
            tarn.serve("a", id);
        } else {
            tarn.run("a", Operator.abort(id));
        }
        assertThat(List.of(shownIn("east"), shownIn("west"))).containsOnly(activated ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nobody", "a writer", "another push"})
    void aFirstSchemaGoesWithItsCanaryUnlessOthersMayHaveUsedIt(String user) {
        abortFirstCanaryBeside(user);
        assertThat(List.of(shownIn("east"), shownIn("west"))).containsOnly(user.equals("nobody") ? 0 : 1);
    }

    @Test
    @KnownBug(value = "W54", failsWith = "the schema that reads show")
    void itsColumnsGoThoughTheDatasetTookWrites() {
        abortFirstCanaryBeside("a writer");
        assertThat(shownIn("west")).as("the schema that reads show").isNotEqualTo(1);
    }

    private void abortFirstCanaryBeside(String user) {
        long id = tarn.begin("a", 200, begin -> {});
        tarn.run("a", Command.newBuilder().setAddSchema("stray").setSchemaOfPush(id));
        tarn.seal("a", id, "stray", seal -> {});
        tarn.run(
                "a",
                Command.newBuilder()
                        .setTryPush(TryPush.newBuilder().setPushId(id).setRegion("east")));
        tarn.load("a", List.of(id));
        if (user.equals("a writer")) {
            tarn.run("a", Command.newBuilder().setOpenStream(Operator.NOTHING));
        } else if (user.equals("another push")) {
            tarn.begin("a", 300, begin -> {});
        }

        tarn.run("a", Operator.abort(id));
    }

    private int shownIn(String region) {
        return PushSchemas.newestShown(States.asServedIn(tarn.dataset("a"), region));
    }
}
