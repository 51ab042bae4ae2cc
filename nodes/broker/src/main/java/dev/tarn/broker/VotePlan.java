package dev.tarn.broker;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the next change of the quorum's voters. It does no I/O.
 *
 * <p>Kafka changes one voter at a time, so from one voter a region, the way leads through a quorum in which one region
 * has half the votes. That is entered only once all who should vote are ready, so that it lasts for one step. If the
 * next step fails all the same, the last is taken back.
 *
 * @param seats every node that votes or should
 */
record VotePlan(List<Seat> seats) {
    /**
     * @param wanted whether the members give it a vote
     * @param caughtUp with the leader, a moment ago
     * @param willing whether it too finds that it should vote. Either side's record of the members may be old
     */
    record Seat(int id, String region, boolean votes, boolean wanted, boolean caughtUp, boolean willing) {
        boolean isReady() {
            return caughtUp && (votes || willing);
        }
    }

    /** The most votes that one region has, the best first. */
    private enum Share {
        MINORITY,
        HALF,
        MAJORITY
    }

    /** The seat whose vote is to be given or taken. */
    Optional<Seat> next() {
        Multiset<String> votes = regions(where(Seat::votes));
        boolean allVote = where(Seat::wanted).stream().allMatch(Seat::votes);
        Comparator<Seat> fewestVotes = Comparator.comparingInt(seat -> votes.count(seat.region()));
        Comparator<Seat> leastUse = Comparator.comparing(Seat::caughtUp).thenComparing(fewestVotes.reversed());
        Stream<Seat> forward = allVote
                ? where(seat -> seat.votes() && !seat.wanted() && !seat.willing()).stream()
                        .sorted(leastUse)
                : where(seat -> !seat.votes() && seat.wanted() && seat.isReady()).stream()
                        .sorted(fewestVotes);
        return forward.filter(this::isSafe)
                .min(Comparator.comparing(seat -> share(after(seat))))
                .or(() -> wayBack().min(leastUse.thenComparing(Seat::wanted)));
    }

    private boolean isSafe(Seat seat) {
        Share share = share(after(seat));
        boolean passable = share == Share.HALF || share(where(Seat::wanted)) != Share.MINORITY;
        return hasQuorum(after(seat))
                && (share == Share.MINORITY
                        || (passable && where(Seat::wanted).stream().allMatch(Seat::isReady)));
    }

    /** The votes without which the largest region would have a smaller share. With two regions, none would help. */
    private Stream<Seat> wayBack() {
        return where(Seat::votes).stream()
                .filter(seat -> share(where(Seat::wanted)) == Share.MINORITY
                        && share(after(seat)).compareTo(share(where(Seat::votes))) < 0
                        && hasQuorum(after(seat)));
    }

    private List<Seat> after(Seat changed) {
        return where(seat -> seat.votes() != seat.equals(changed));
    }

    private static boolean hasQuorum(List<Seat> voters) {
        return 2 * voters.stream().filter(Seat::caughtUp).count() > voters.size();
    }

    private static Share share(List<Seat> voters) {
        Multiset<String> votes = regions(voters);
        int twice = 2 * votes.stream().mapToInt(votes::count).max().orElse(0);
        return twice < votes.size() ? Share.MINORITY : twice == votes.size() ? Share.HALF : Share.MAJORITY;
    }

    private static Multiset<String> regions(List<Seat> voters) {
        return voters.stream().map(Seat::region).collect(ImmutableMultiset.toImmutableMultiset());
    }

    private List<Seat> where(Predicate<Seat> test) {
        return seats.stream().filter(test).toList();
    }
}
