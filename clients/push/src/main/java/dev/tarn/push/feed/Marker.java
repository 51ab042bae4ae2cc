package dev.tarn.push.feed;

import com.google.common.primitives.Longs;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.MarkTable;
import dev.tarn.push.write.Change;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Marks the writes of one source, which must come in the order of their positions. All of the source's messages before the
 * first must be saved. For one thread at a time.
 */
public final class Marker {
    private final KeyPlacement placement;
    private Mark source;
    private final Map<Integer, List<Long>> lastByPartition = new HashMap<>();
    private List<Long> last = List.of();

    public Marker(DatasetSpec dataset, int feed, long epoch, int source) {
        placement = KeyPlacement.of(dataset);
        this.source = Mark.newBuilder()
                .setFeed(feed)
                .setEpoch(epoch)
                .setSource(source)
                .build();
    }

    /** For a sender that starts over after a loss. Its first write to a partition would otherwise move the mark past the lost ones. */
    public Marker onlyIn(long generation) {
        source = source.toBuilder().setGeneration(generation).build();
        return this;
    }

    /**
     * A message makes at most one write of each kind, in the order of the kinds. Their places would not tell them apart,
     * since a column that joins the schema can put a set before the others.
     */
    public Change mark(Change change, long... message) {
        Mark.Builder mark = source.toBuilder()
                .addAllPosition(Longs.asList(message))
                .addPosition(
                        switch (change.kind()) {
                            case WHOLE -> 0;
                            case SET -> 1;
                            case ADD -> 2;
                            case APPEND -> 3;
                        });
        last = mark.getPositionList();
        List<Long> previous = lastByPartition.put(placement.partition(change.key()), last);
        return change.with(change.write()
                .withMark(mark.addAllPrevious(previous == null ? List.of() : previous)
                        .build()));
    }

    /** The position that the source has reached. Empty at first. */
    public List<Long> last() {
        return last;
    }

    /** The source has no more writes below this position. */
    public void reach(long... position) {
        last = Collections.max(List.of(last, Longs.asList(position)), MarkTable.ORDER);
    }

    /** What moves a partition's mark up to where the source is, unless it is there. */
    public Optional<Mark> passing(int partition) {
        List<Long> previous = lastByPartition.getOrDefault(partition, List.of());
        return previous.equals(last)
                ? Optional.empty()
                : Optional.of(source.toBuilder()
                        .addAllPosition(last)
                        .addAllPrevious(previous)
                        .build());
    }
}
