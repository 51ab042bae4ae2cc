package dev.tarn.protocol.get;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
    private static final Object A = new Object();
    private static final Object B = new Object();

    private final Arrivals<Line.Get> gets = new Arrivals<>();

    private Line.Get add(@Nullable Object connection, long nowNanos) {
        Line.Get get = new Line.Get(1, 0, 100, connection);
        get.joinedNanos = nowNanos;
        gets.add(get);
        return get;
    }

    private List<Line.Get> drain() {
        List<Line.Get> listed = List.copyOf(gets);
        List<Line.Get> left = new ArrayList<>();
        while (!gets.isEmpty()) {
            assertThat(gets.peek()).isSameAs(listed.get(left.size()));
            left.add(gets.remove());
        }
        assertThat(left).isEqualTo(listed);
        return left;
    }

    @Test
    void aConnectionsWaitingGetsLeaveTogether() {
        Line.Get firstOfA = add(A, 0);
        Line.Get firstOfB = add(B, 1);
        Line.Get secondOfA = add(A, 2);
        Line.Get secondOfB = add(B, 3);
        assertThat(drain()).containsExactly(firstOfA, secondOfA, firstOfB, secondOfB);
    }

    @Test
    void getsWithoutAConnectionLeaveAsTheyCame() {
        List<Line.Get> added = List.of(add(null, 0), add(A, 1), add(null, 2));
        assertThat(drain()).isEqualTo(added);
    }

    @Test
    void aBusyConnectionCannotKeepItsTurn() {
        add(A, 0);
        Line.Get second = add(A, 1);
        Line.Get quiet = add(B, 2);
        gets.remove();
        Line.Get third = add(A, 3);
        assertThat(drain()).containsExactly(second, quiet, third);
    }

    @Test
    void aGetIsPassedOnlyByThoseThatCameSoonAfterIt() {
        Random random = new Random(1);
        List<Object> connections = List.of(A, B, new Object(), new Object());
        List<Line.Get> added = new ArrayList<>();
        List<Line.Get> left = new ArrayList<>();
        for (long nowNanos = 0; added.size() < 2000; nowNanos += 1 + random.nextInt(500_000)) {
            added.add(add(connections.get(random.nextInt(connections.size())), nowNanos));
            if (random.nextInt(3) > 0) {
                left.add(gets.remove());
            }
        }
        left.addAll(drain());

        assertThat(left).containsExactlyInAnyOrderElementsOf(added);
        long latestNanos = 0;
        for (Line.Get get : left) {
            latestNanos = Math.max(latestNanos, get.joinedNanos);
            assertThat(latestNanos - get.joinedNanos).isLessThanOrEqualTo(Arrivals.SHARING_NANOS);
        }
        for (Object connection : connections) {
            assertThat(left.stream()
                            .filter(get -> connection.equals(get.connection))
                            .map(get -> get.joinedNanos))
                    .isSorted();
        }
    }
}
