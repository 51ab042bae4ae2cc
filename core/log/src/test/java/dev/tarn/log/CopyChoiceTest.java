package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.junit.jupiter.api.Test;

class CopyChoiceTest {
    @Test
    void restsGrowWhileRefusalsGoOn() {
        CopyChoice route = new CopyChoice();

        assertThat(route.backOff(0)).isZero();
        assertThat(route.backOff(TimeUnit.SECONDS.toNanos(3))).hasSeconds(1);
        assertThat(route.backOff(TimeUnit.SECONDS.toNanos(60))).hasSeconds(2);
        route.served();
        assertThat(route.backOff(TimeUnit.SECONDS.toNanos(61))).isZero();
    }

    @Test
    void aCursorOnALargeTopicStartsInItsOwnRackOnlyIfThatCopyIsInSync() {
        Node[] copies = {new Node(1, "leader", 1, "west"), new Node(2, "near", 1, "east")};
        for (int inSync = 1; inSync <= 2; inSync++) {
            PartitionInfo partition = new PartitionInfo("t", 0, copies[0], copies, Arrays.copyOf(copies, inSync));
            CopyChoice route = new CopyChoice();

            route.preferRack(partition, "east", false, System.nanoTime());
            assertThat(route.choose(partition, System.nanoTime())).contains(copies[inSync - 1]);

            route.askLeader(2);
            route.preferRack(partition, "east", true, System.nanoTime());
            assertThat(route.choose(partition, System.nanoTime())).contains(copies[0]);
        }
    }

    @Test
    void aCursorStaysWithItsCopyOnlyWhileThatKeepsUp() {
        Node[] copies = {new Node(1, "leader", 1), new Node(2, "near", 1)};
        PartitionInfo partition = new PartitionInfo("t", 0, copies[0], copies, copies);
        CopyChoice route = new CopyChoice();
        route.follow(2);
        long laterNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);

        route.confirm(laterNanos);

        assertThat(route.choose(partition, laterNanos + TimeUnit.SECONDS.toNanos(1)))
                .contains(copies[1]);
        assertThat(route.choose(partition, laterNanos + TimeUnit.SECONDS.toNanos(4)))
                .contains(copies[0]);
    }
}
