package dev.tarn.input.kafka;

import com.google.common.hash.Hashing;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Binds a confirmation to one incident, since its name may stay in a service's command line. A run without the name records the doubt at
 * which it stops, and the name lifts only a recorded doubt. So a dataset that has lost the record stops too.
 */
final class Doubts {
    /** The feed in the cluster, and its topic. */
    interface Store {
        /** As this process last saw it. */
        Feed feed();

        /** Returns the feed as the controllers have it afterwards. */
        Feed change(Consumer<Feed.Builder> change);

        /** The dataset's id, and the feed's epoch and generation. */
        List<Long> era();

        /** Of the topic's partitions, now. */
        List<Long> ends();
    }

    private final Confirmed confirmed;
    private final Store store;

    Doubts(Confirmed confirmed, Store store) {
        this.confirmed = confirmed;
        this.store = store;
    }

    /** For checks that a user lifts for good, by saying what the topic is like. */
    Confirmed confirmed() {
        return confirmed;
    }

    /**
     * Empty if the feed may go on. Otherwise it must stop, and this is the option that ends its advice.
     *
     * @param incident differs from that of any other which this check can meet in one epoch
     */
    Optional<String> stopAt(Check check, Object incident) {
        return stop(check, id(incident), _ -> true, _ -> {});
    }

    /** The same for a message. One confirmation covers all that the topic has when it is first used, until the group is moved. */
    Optional<String> stopAt(Check check, int partition, long offset) {
        return stop(check, id(""), covering(check, partition, offset), feed -> {
            for (Feed.Doubt.Builder doubt : feed.getDoubtsBuilderList()) {
                if (doubt.getCheck().equals(check.label()) && doubt.getEndsCount() == 0) {
                    doubt.addAllEnds(store.ends()).setRounds(feed.getRounds());
                }
            }
        });
    }

    /** Whether a confirmation is already known to cover the message. */
    boolean covers(Check check, int partition, long offset) {
        return confirmed.equals(Confirmed.ALL)
                || (confirmed.has(check) && lifts(store.feed(), check, id(""), covering(check, partition, offset)));
    }

    private Optional<String> stop(Check check, long id, Predicate<Feed> covered, Consumer<Feed.Builder> use) {
        if (!confirmed.has(check)) {
            var _ = store.change(feed -> record(feed, check, id));
            return Optional.of(check.flag());
        }
        if (confirmed.equals(Confirmed.ALL)
                || lifts(store.feed(), check, id, covered)
                || lifts(store.change(use), check, id, covered)) {
            return Optional.empty();
        }
        return Optional.of(check.flag() + ". This run has that name, but it answers only one stop of a run without it."
                + " Take it out, and add it again once the feed has stopped here");
    }

    private static Predicate<Feed> covering(Check check, int partition, long offset) {
        return feed -> find(feed, check)
                .filter(doubt -> doubt.getRounds() == feed.getRounds()
                        && partition < doubt.getEndsCount()
                        && offset < doubt.getEnds(partition))
                .isPresent();
    }

    private static boolean lifts(Feed feed, Check check, long id, Predicate<Feed> covered) {
        return find(feed, check).filter(doubt -> doubt.getIncident() == id).isPresent() && covered.test(feed);
    }

    private static Optional<Feed.Doubt> find(Feed feed, Check check) {
        return feed.getDoubtsList().stream()
                .filter(doubt -> doubt.getCheck().equals(check.label()))
                .findAny();
    }

    private static void record(Feed.Builder feed, Check check, long id) {
        List<Feed.Doubt> others = feed.getDoubtsList().stream()
                .filter(doubt -> !doubt.getCheck().equals(check.label()))
                .toList();
        feed.clearDoubts()
                .addAllDoubts(others)
                .addDoubts(Feed.Doubt.newBuilder().setCheck(check.label()).setIncident(id));
    }

    private long id(Object incident) {
        return Hashing.murmur3_128()
                .hashUnencodedChars(store.era() + " " + incident)
                .asLong();
    }
}
