package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.VotePlan.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node's name begins with the letter of its region. */
class VotePlanTest {
    private static final String THREE = "c1 e1 w1";
    private static final String NINE = "c1 c2 c3 e1 e2 e3 w1 w2 w3";

    @Test
    void newVotersGoRoundTheRegionsSoThatOneHasHalfTheVotesForOneStep() {
        assertThat(steps(THREE, NINE, "")).containsExactly("+c2", "+e2", "+w2", "+c3", "+e3", "+w3");
        assertThat(steps(NINE, THREE, "")).containsExactly("-c2", "-e2", "-w2", "-c3", "-e3", "-w3");
    }

    @Test
    void noRegionGetsHalfTheVotesUntilAllAreReady() {
        assertThat(steps(THREE, NINE, "w3")).isEmpty();
        assertThat(steps(THREE, NINE, "w1")).isEmpty();
        assertThat(steps(THREE, "c1 e2 w1", "e2")).isEmpty();
        assertThat(steps(THREE, "c1 e2 w1", "w1")).isEmpty();
        assertThat(steps(THREE, "c1 e2 w1", "")).containsExactly("+e2", "-e1");
        assertThat(steps(THREE, "c1 e2 w1", "e1")).containsExactly("+e2", "-e1");
    }

    @Test
    void aRegionWithHalfTheVotesLosesThatInWhicheverWayIsOpen() {
        assertThat(steps("c1 e1 e2 w1", NINE, "c2 c3 w3 e3")).containsExactly("+w2");
        assertThat(steps("c1 e1 e2 w1", NINE, "c2 c3 w2 w3 e2")).containsExactly("-e2");
        assertThat(steps("c1 e1 e2 e3 w1", NINE, "c2 c3 w2 w3")).containsExactly("-e1", "-e2");
    }

    @Test
    void aRegionWhoseVotersAreBeingRebuiltCostsTheOthersNoVote() {
        assertThat(steps("c1 c2 c3 w1 w2 w3", NINE, "e1 e2 e3")).isEmpty();
        assertThat(steps("c1 w1", THREE, "e1")).isEmpty();
    }

    @Test
    void aClusterOfTwoRegionsCanMoveAVoteToo() {
        assertThat(steps("c1 e1", "c1 e2", "")).containsExactly("+e2", "-e1");
    }

    @Test
    void aLostRegionKeepsItsVoteUntilItsSuccessorHasOne() {
        assertThat(steps(THREE, "c1 e1 n1", "n1 w1")).isEmpty();
        assertThat(steps(THREE, "c1 e1 n1 w1", "w1")).containsExactly("+n1");
        assertThat(steps(THREE, "c1 e1 n1", "w1")).containsExactly("+n1", "-w1");
    }

    @Test
    void aLeaderWithAnOldRecordGivesAndTakesNothing() {
        List<Seat> seats = new ArrayList<>(seats(names(THREE), names(THREE), Set.of()));
        seats.add(new Seat(1, "n", true, false, true, true));
        assertThat(new VotePlan(seats).next()).isEmpty();
        seats.set(3, new Seat(1, "n", false, true, true, false));
        assertThat(new VotePlan(seats).next()).isEmpty();
    }

    private static List<String> steps(String from, String to, String down) {
        Set<String> voters = names(from);
        List<String> steps = new ArrayList<>();
        while (steps.size() < 20) {
            Optional<Seat> next = new VotePlan(seats(voters, names(to), names(down))).next();
            if (next.isEmpty()) {
                break;
            }
            String name = next.get().region() + next.get().id() % 10;
            steps.add((voters.remove(name) || !voters.add(name) ? "-" : "+") + name);
        }
        return steps;
    }

    private static List<Seat> seats(Set<String> voters, Set<String> wanted, Set<String> down) {
        return Stream.concat(voters.stream(), wanted.stream())
                .distinct()
                .sorted()
                .map(name -> new Seat(
                        name.charAt(0) * 10 + name.charAt(1) - '0',
                        name.substring(0, 1),
                        voters.contains(name),
                        wanted.contains(name),
                        !down.contains(name),
                        wanted.contains(name) && !down.contains(name)))
                .toList();
    }

    private static Set<String> names(String list) {
        return new TreeSet<>(List.of(list.split(" ", -1)));
    }
}
