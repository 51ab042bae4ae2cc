package dev.tarn.input;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.push.feed.TopicReads;
import java.util.List;

/** Takes the files that several runs of {@code tarn export --part} have written as one export. */
final class ExportParts {
    private ExportParts() {}

    /** Throws unless the marks are those of each part of one version, once. */
    static Exported join(List<Exported> marks) {
        Exported first = marks.stream().filter(Exported::hasPart).findFirst().orElseThrow();
        if (!marks.stream().allMatch(mark -> whole(mark).equals(whole(first)))) {
            throw refusal("are of different datasets or versions, or were cut into different numbers of parts");
        }
        Multiset<Integer> numbers = HashMultiset.create();
        marks.forEach(mark -> numbers.add(mark.getPart().getNumber()));
        for (int number = 1; number <= first.getPart().getCount(); number++) {
            if (numbers.count(number) != 1) {
                throw refusal((numbers.contains(number) ? "repeat" : "lack") + " part " + number + "/"
                        + first.getPart().getCount());
            }
        }
        return marks.stream().reduce(first, ExportParts::join);
    }

    /** What all parts of one export share. */
    private static List<Object> whole(Exported mark) {
        return List.of(
                mark.getPart().toBuilder().clearNumber().build(),
                mark.getWrites().getDatasetId(),
                mark.getLossesAccepted());
    }

    private static Exported join(Exported one, Exported other) {
        Exported.Builder both = (one.getAsOfMs() >= other.getAsOfMs() ? one : other).toBuilder();
        both.getWritesBuilder()
                .setBeforeMs(Math.min(
                        one.getWrites().getBeforeMs(), other.getWrites().getBeforeMs()));
        if (one.getWrites().hasTopics() && other.getWrites().hasTopics()) {
            both.getWritesBuilder()
                    .setTopics(TopicReads.furthest(
                            one.getWrites().getTopics(), other.getWrites().getTopics()));
        } else {
            both.getWritesBuilder().clearTopics();
        }
        // A part has -1 for the partitions of the others. The dataset may have grown between the two.
        both.clearEnds();
        for (int partition = 0; partition < Math.max(one.getEndsCount(), other.getEndsCount()); partition++) {
            both.addEnds(Math.max(
                    Partitions.at(one.getEndsList(), partition), Partitions.at(other.getEndsList(), partition)));
        }
        return both.build();
    }

    private static TarnException refusal(String fault) {
        return new TarnException(
                ErrorCode.INVALID, "The exported files " + fault + ". Give each part of one export once");
    }
}
