package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Command;
import dev.tarn.proto.TryPush;
import dev.tarn.protocol.control.States;
import java.util.List;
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
    @ValueSource(strings = {"a writer", "a writer with ids", "another push", "another schema"})
    void nothingElseUsesAFirstCanarysSchemaSoItGoesWithAnAbort(String user) {
        long id = holdFirstPush();
        tryInEast(id);
        assertThat(List.of(shownIn("east"), shownIn("west"))).containsOnly(1);
        assertThatThrownBy(() -> useBy(user)).hasMessageContaining("First end that trial");

        tarn.run("a", Operator.abort(id));
        assertThat(List.of(shownIn("east"), shownIn("west"))).containsOnly(0);
        useBy(user);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a writer", "a writer with ids", "another push", "another schema"})
    void othersMayUseItOnceItIsActivated(String user) {
        long id = holdFirstPush();
        tryInEast(id);
        tarn.serve("a", id);
        useBy(user);
        assertThat(shownIn("west")).isEqualTo(user.equals("another schema") ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a writer", "another push"})
    void besideEarlierUsersATrialNeedsASchemaThatStays(String user) {
        long id = holdFirstPush();
        useBy(user);
        assertThatThrownBy(() -> tryInEast(id)).hasMessageContaining("First give it a schema");

        tarn.run("a", Command.newBuilder().setAddSchema("stray").setSchemasChecked(1));
        tryInEast(id);
        tarn.run("a", Operator.abort(id));
        assertThat(List.of(shownIn("east"), shownIn("west"))).containsOnly(1);
    }

    private long holdFirstPush() {
        long id = tarn.begin("a", 200, begin -> {});
        tarn.run("a", Command.newBuilder().setAddSchema("stray").setSchemaOfPush(id));
        tarn.seal("a", id, "stray", seal -> {});
        return id;
    }

    private void tryInEast(long id) {
        tarn.run(
                "a",
                Command.newBuilder()
                        .setTryPush(TryPush.newBuilder().setPushId(id).setRegion("east")));
        tarn.load("a", List.of(id));
    }

    private void useBy(String user) {
        switch (user) {
            case "a writer" -> tarn.run("a", Command.newBuilder().setOpenStream(Operator.NOTHING));
            case "a writer with ids" -> tarn.run("a", Command.newBuilder().setTakeIds(Operator.NOTHING));
            case "another push" -> tarn.begin("a", 300, begin -> {});
            default -> tarn.run("a", Command.newBuilder().setAddSchema("other").setSchemasChecked(1));
        }
    }

    private int shownIn(String region) {
        return PushSchemas.newestShown(States.asServedIn(tarn.dataset("a"), region));
    }
}
