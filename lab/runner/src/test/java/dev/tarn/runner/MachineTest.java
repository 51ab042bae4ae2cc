package dev.tarn.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachineTest {
    private final Machine machine = new Machine(List.of(4, 5, 6, 7), 1e12);

    private static Cost shared(double cores) {
        return new Cost(1, cores, 1, false, false);
    }

    private static Cost exclusive(int cores) {
        return new Cost(1, cores, 1, false, true);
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
        Machine small = new Machine(List.of(0, 1, 2, 3), 8L << 30);
        small.admit(new Cost(1, 1, 4000, false, false));
        assertThat(small.hasRoom(new Cost(1, 1, 3000, false, false))).isFalse();
        assertThat(small.hasRoom(new Cost(1, 1, 2000, false, false))).isTrue();
    }

    @Test
    void aJobFillsTheMachineWhileItStartsOrUsesMoreThanItsBooking() {
        Machine.Place place = machine.admit(shared(1));
        assertThat(machine.hasRoom(shared(2))).isFalse();
        use(place, 1, 20);
        assertThat(machine.hasRoom(shared(2))).isTrue();

        use(machine.admit(shared(1)), 2.5, 20);
        assertThat(machine.hasRoom(shared(1))).isFalse();
    }

    @Test
    void onlyAGuessedBookingShrinksToWhatTheJobUses() {
        Machine.Place measured = machine.admit(shared(3));
        use(measured, 0.5, 60);
        assertThat(machine.hasRoom(shared(2))).isFalse();
        machine.release(measured);

        use(machine.admit(shared(3).asGuess()), 0.5, 60);
        assertThat(machine.hasRoom(shared(2))).isTrue();
    }

    @Test
    void coresThatOtherProgramsUseAreNotFree() {
        use(machine.admit(shared(2).asGuess()), 1, 60);
        keepBusy(0.25);
        assertThat(machine.hasRoom(shared(2))).isTrue();
        keepBusy(1);
        assertThat(machine.hasRoom(shared(1))).isFalse();
    }

    private void keepBusy(double share) {
        for (int second = 0; second < 20; second++) {
            machine.observe(Map.of(0, 1.0, 4, share, 5, share, 6, share, 7, share));
        }
    }

    private void use(Machine.Place place, double cores, int seconds) {
        for (int second = 1; second <= seconds; second++) {
            machine.observe(place, new Usage(second, cores * second, 1));
        }
    }
}
