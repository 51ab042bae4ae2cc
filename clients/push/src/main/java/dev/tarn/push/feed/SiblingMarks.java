package dev.tarn.push.feed;

import dev.tarn.proto.KeptLoss;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.rules.FeedRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A backup's marks, by partition of the stream. The rows of a grown dataset have several partitions for each of those, which were saved at
 * different positions. The feeds go back to the lowest. Each higher set of marks is a <em>step</em> with an {@linkplain
 * dev.tarn.protocol.control.Origins origin}, so that a message which is sent again counts only in the partitions that lack it.
 *
 * @param steps by partition of the stream: the different sets of marks, lowest first
 * @param reached by partition of the rows: the index of its set
 */
record SiblingMarks(Map<Integer, List<List<Mark>>> steps, Map<Integer, Integer> reached) {
    /** Empty unless each partition of the stream has marks, and those of its siblings follow from each other. */
    static Optional<SiblingMarks> of(int streamPartitions, List<KeptMarks> saved) {
        SiblingMarks all = new SiblingMarks(new TreeMap<>(), new TreeMap<>());
        List<KeptMarks> byPosition = saved.stream()
                .sorted(Comparator.comparingLong(kept -> kept.getMarks().getBelow()))
                .toList();
        for (KeptMarks kept : byPosition) {
            List<Mark> own = kept.getMarks().getMarksList().stream()
                    .filter(mark -> mark.getFeed() < FeedRules.MOST_FEEDS)
                    .toList();
            List<List<Mark>> steps =
                    all.steps.computeIfAbsent(kept.getPartition() % streamPartitions, unused -> new ArrayList<>());
            List<Mark> last = steps.isEmpty() ? List.of() : steps.get(steps.size() - 1);
            if (!kept.hasMarks() || !covers(own, last)) {
                return Optional.empty();
            }
            if (steps.isEmpty() || !own.equals(last)) {
                steps.add(own);
            }
            all.reached.put(kept.getPartition(), steps.size() - 1);
        }
        // Parts from before and after a growth number their partitions in different ways.
        int count = saved.size();
        boolean isOfOneSize = count % streamPartitions == 0
                && Integer.bitCount(count / streamPartitions) == 1
                && IntStream.range(0, count).allMatch(all.reached::containsKey);
        return Optional.of(all).filter(unused -> all.steps.size() == streamPartitions && (isOfOneSize || all.agree()));
    }

    private static boolean covers(List<Mark> later, List<Mark> earlier) {
        MarkTable table =
                new MarkTable().add(Marks.newBuilder().addAllMarks(later).build());
        return earlier.stream().noneMatch(table::admit);
    }

    /** Whether all siblings have the same marks, as when the feeds were idle. */
    boolean agree() {
        return steps.values().stream().allMatch(ofOne -> ofOne.size() == 1);
    }

    /** Whether a dataset with so many partitions of rows can keep the siblings apart. */
    boolean fit(int partitions) {
        return agree() || partitions % reached.size() == 0;
    }

    List<List<Mark>> lowest() {
        return steps.values().stream().map(ofOne -> ofOne.get(0)).toList();
    }

    List<Mark> all() {
        return steps.values().stream()
                .flatMap(List::stream)
                .flatMap(List::stream)
                .toList();
    }

    /** For each partition of the rows, the origins of the steps that it has. The first step above the lowest marks has the given one. */
    KeptLoss origins(long first) {
        KeptLoss.Builder origins = KeptLoss.newBuilder().addFrom(first);
        reached.values().forEach(step -> origins.addTo(first + step));
        return origins.build();
    }
}
