package dev.tarn.protocol.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OnlyWritersTest {
    private final DatasetSpec.Builder ordered =
            DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("at");
    private final Command.Builder open = Command.newBuilder().setOpenStream(Operator.NOTHING);
    private Operator operator = new Operator(5, ordered);

    @Test
    void nothingIsKnownOfTheWritersBeforeTheUpgrade() {
        operator = new Operator(4, ordered);
        put(0, "t@group", "east/a", 1);
        operator.run("a", open);
        operator.fold(ControlRecord.newBuilder()
                .setFormat(5)
                .setRaiseFormat(Operator.NOTHING)
                .build());

        put(0, "t@group", "east/a", 2);
        put(1, "t@later", "east/a", 1);
        assertThat(onlyWriters()).isEmpty();
    }

    @Test
    void aStreamThatNoFeedOpenedHasAnotherWriter() {
        operator.run("a", open);
        put(0, "t@group", "east/a", 1);
        assertThat(onlyWriters()).isEmpty();
    }

    @Test
    void theGroupsOfOneTopicAreAloneUntilAnotherFeedBegins() {
        put(0, "t@group", "east/a", 1);
        operator.run("a", open);
        operator.checkpoint("a", 1_000);
        put(1, "t@later", "east/b", 1);
        put(2, "t@refused", "west/a", 0);
        assertThat(onlyWriters()).containsExactly("t@group", "t@later");

        put(2, "t@refused", "west/a", 1);
        put(2, "", "", 0);
        assertThat(onlyWriters()).isEmpty();
    }

    @Test
    void aPushEndsThatOnceItIsSealed() {
        long push = operator.begin("a", 1_000, begin -> {});
        put(0, "t@group", "east/a", 1);
        operator.seal("a", push, "monday", seal -> {});
        assertThat(onlyWriters()).isEmpty();
    }

    private void put(int index, String name, String source, long rounds) {
        operator.run(
                "a",
                Command.newBuilder()
                        .setPutFeed(PutFeed.newBuilder()
                                .setIndex(index)
                                .setBefore(FeedRules.at(operator.dataset("a"), index))
                                .setAfter(Feed.newBuilder()
                                        .setName(name)
                                        .setSource(source)
                                        .setEpoch(1)
                                        .setRounds(rounds))));
    }

    private Stream<String> onlyWriters() {
        return operator.dataset("a").getFeedsList().stream()
                .filter(Feed::getOnlyWriter)
                .map(Feed::getName);
    }
}
