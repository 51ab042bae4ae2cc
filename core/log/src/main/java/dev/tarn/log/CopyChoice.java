package dev.tarn.log;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;

/**
 * Which copy a cursor reads. It asks the leader, which names the copy in the cursor's region while that is in sync. A copy
 * that fails it is avoided. Both choices lapse, and it asks the leader again, unless the named copy is known to keep up.
 * One thread owns it.
 */
final class CopyChoice {
    private static final long LAPSE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long CONFIRMED_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long LONGEST_BACK_OFF_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int NONE = -1;
    private static final int UNDECIDED = -2;

    private final Set<Integer> avoided = new HashSet<>();
    private int named = UNDECIDED;
    private long lapseNanos = System.nanoTime();
    private long restUntilNanos = System.nanoTime();
    private OptionalLong refusedSinceNanos = OptionalLong.empty();

    private volatile long confirmedUntilNanos = System.nanoTime();

    /** Empty while there is none to ask. */
    Optional<Node> choose(PartitionInfo partition, long nowNanos) {
        if (named == UNDECIDED) {
            named = NONE;
        }
        if (nowNanos - lapseNanos >= 0 && (isDetour() || nowNanos - confirmedUntilNanos >= 0)) {
            reset();
        }
        if (named == NONE && avoided.isEmpty()) {
            return Optional.ofNullable(partition.leader()).filter(leader -> !leader.isEmpty());
        }
        Optional<Node> chosen = Stream.of(
                        Arrays.stream(partition.replicas()).filter(copy -> copy.id() == named),
                        Stream.ofNullable(partition.leader()),
                        Arrays.stream(partition.inSyncReplicas()),
                        Arrays.stream(partition.replicas()))
                .flatMap(copies -> copies)
                .filter(copy -> !copy.isEmpty() && !avoided.contains(copy.id()))
                .findFirst();
        if (chosen.isEmpty()) {
            reset();
            rest(Duration.ofSeconds(1));
        }
        return chosen;
    }

    /**
     * Spares the first question to the leader, if the metadata shows a copy in sync in this rack. Otherwise each server of a large
     * cluster would connect to the brokers of all regions.
     *
     * @param forGood whether the metadata alone, which is seldom renewed, may also keep it there
     */
    void preferRack(PartitionInfo partition, String rack, boolean forGood, long nowNanos) {
        if (named == UNDECIDED || forGood) {
            for (Node copy : partition.inSyncReplicas()) {
                if (rack.equals(copy.rack()) && (named == UNDECIDED || named == copy.id())) {
                    named = copy.id();
                    if (!isDetour()) {
                        lapseNanos = nowNanos + LAPSE_NANOS;
                    }
                }
            }
        }
    }

    /** While it is, a leader must answer for itself. */
    boolean isDetour() {
        return !avoided.isEmpty();
    }

    /** Any thread may call. */
    void confirm(long nowNanos) {
        confirmedUntilNanos = nowNanos + CONFIRMED_NANOS;
    }

    void follow(int brokerId) {
        named = brokerId;
        lapseNanos = System.nanoTime() + LAPSE_NANOS;
    }

    /** For when a copy can't answer. If it was only a detour, another is tried. */
    void askLeader(int failedBrokerId) {
        if (isDetour()) {
            avoided.add(failedBrokerId);
        }
        named = NONE;
    }

    void avoid(int brokerId) {
        avoided.add(brokerId);
        lapseNanos = System.nanoTime() + LAPSE_NANOS;
    }

    /** Notes a refusal, and returns a rest of a third of the time for which they have gone on. A new log may take many seconds to make. */
    Duration backOff(long nowNanos) {
        refusedSinceNanos = OptionalLong.of(refusedSinceNanos.orElse(nowNanos));
        return Duration.ofNanos(Math.min((nowNanos - refusedSinceNanos.getAsLong()) / 3, LONGEST_BACK_OFF_NANOS));
    }

    void served() {
        refusedSinceNanos = OptionalLong.empty();
    }

    void rest(Duration time) {
        restUntilNanos = System.nanoTime() + time.toNanos();
    }

    boolean isResting(long nowNanos) {
        return nowNanos - restUntilNanos < 0;
    }

    /** It asks the leader next. */
    void reset() {
        named = NONE;
        avoided.clear();
    }
}
