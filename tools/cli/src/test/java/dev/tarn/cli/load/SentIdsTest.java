package dev.tarn.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Write;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.push.write.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SentIdsTest {
    private static final long MINUTE_MS = 60_000;

    private record Logged(String key, String id, long sentMs) {}

    private final List<Logged> log = new ArrayList<>();
    private long nowMs = 100 * MINUTE_MS;
    private int fullReads;

    @Test
    void aRecentRowIsLostAfterAnOldOneOfItsKeyWhateverCameFirst() {
        sent("ann", "old", 30);
        sent("ann", "recent", 2);
        sent("bob", "recent", 2);
        SentIds ids = begin(100);

        assertThat(lost(ids, "cy", "new")).isFalse();
        assertThat(lost(ids, "ann", "old")).isFalse();
        assertThat(lost(ids, "bob", "recent")).isFalse();
        assertThat(lost(ids, "ann", "recent")).isTrue();
    }

    @Test
    void aRerunThatBeganInTimeMayFallBehind() {
        sent("ann", "first", 9);
        sent("bob", "first", 9);
        sent("ann", "second", 4);
        sent("bob", "second", 4);
        SentIds ids = begin(100);

        assertThat(lost(ids, "ann", "first")).isFalse();
        nowMs += 2 * MINUTE_MS;
        assertThat(lost(ids, "ann", "second")).isFalse();
        assertThat(lost(ids, "bob", "first")).isFalse();
        assertThat(lost(ids, "bob", "second")).isTrue();
        assertThat(fullReads).isZero();
    }

    @Test
    void newRowsRerunsAndLateDuplicatesLoseNothing() {
        sent("ann", "first", 2);
        sent("ann", "second", 1);
        SentIds ids = begin(100);

        for (String id : List.of("first", "second", "third", "fourth", "third")) {
            assertThat(lost(ids, "ann", id)).isFalse();
        }
        assertThat(fullReads).isZero();
        assertThat(lost(ids, "ann", "second")).as("a late duplicate").isFalse();
    }

    @Test
    void pastItsLimitItWatchesASampleOfTheKeys() {
        List<String> keys = IntStream.range(0, 1_000).mapToObj(i -> "k" + i).toList();
        keys.forEach(key -> sent(key, "old", 30));
        keys.forEach(key -> sent(key, "recent", 2));
        SentIds ids = begin(90);

        keys.forEach(key -> assertThat(lost(ids, key, "old")).isFalse());
        assertThat(keys.stream().filter(key -> lost(ids, key, "recent"))).hasSize(30);
    }

    @Test
    void anOldAdditionUndoesARecentDeleteButNoOtherAddition() {
        sent("ann", "old", 30);
        sent("ann", "recent", 2);
        sent("ann", "gone", 1);
        SentIds ids = begin(100);

        for (String id : List.of("old", "recent")) {
            byte[] key = "ann".getBytes(UTF_8);
            Change add = new Change(Change.Kind.ADD, key, Write.add(key, FieldUpdates.getDefaultInstance()), 0, id);
            assertThat(ids.wouldBeLost(List.of(add))).isFalse();
        }
        assertThat(lost(ids, "ann", "gone")).isTrue();
    }

    private void sent(String key, String id, int minutesAgo) {
        log.add(new Logged(key, id, nowMs - minutesAgo * MINUTE_MS));
    }

    private SentIds begin(int limit) {
        SentIds ids = new SentIds(() -> nowMs, Duration.ofSeconds(590), limit, (_, reader) -> {
            fullReads++;
            log.forEach(write -> reader.take(write.key.getBytes(UTF_8), write.id, false, write.sentMs));
        });
        log.stream()
                .filter(write -> nowMs - write.sentMs < 11 * MINUTE_MS)
                .forEach(write -> ids.addRecent(write.key.getBytes(UTF_8), write.id, false, write.sentMs));
        return ids;
    }

    private boolean lost(SentIds ids, String key, String id) {
        boolean lost =
                ids.wouldBeLost(List.of(Change.delete(key.getBytes(UTF_8)).withId(id)));
        sent(key, id, 0);
        return lost;
    }
}
