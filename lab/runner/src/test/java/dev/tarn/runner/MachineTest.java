package dev.tarn.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MachineTest {
    private final Machine machine = new Machine(List.of(4, 5, 6, 7), 1e12);

    private static Cost shared(double cores) {
        return new Cost(1, cores, false);
    }

    private static Cost exclusive(int cores) {
        return new Cost(1, cores, true);
    }

    @Test
    void noOtherJobGetsAnExclusiveJobsCoresUntilItEnds() {
        Machine.Place timed = machine.admit(exclusive(3));
        assertThat(timed.cores()).containsExactly(4, 5, 6);
        assertThat(machine.admit(shared(1)).cores()).containsExactly(7);
        assertThat(machine.hasRoom(shared(1))).isFalse();

        machine.release(timed);
        assertThat(machine.hasRoom(exclusive(1))).isFalse();
        assertThat(machine.admit(shared(3)).cores()).containsExactlyInAnyOrder(4, 5, 6, 7);
        assertThat(machine.hasRoom(shared(0.5))).isFalse();
    }

    @Test
    void aJobThatIsTooLargeRunsAlone() {
        for (Cost large : List.of(exclusive(24), shared(24))) {
            Machine.Place place = machine.admit(large);
            assertThat(place.cores()).hasSize(4);
            assertThat(machine.hasRoom(shared(1))).isFalse();
            machine.release(place);
        }
    }

    @Test
    void littleMemoryLeavesCoresIdle() {
        Machine small = new Machine(List.of(0, 1, 2, 3), 6e9);
        small.admit(shared(2));
        assertThat(small.hasRoom(shared(1))).isFalse();
    }
}
