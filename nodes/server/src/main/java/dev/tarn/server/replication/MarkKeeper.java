package dev.tarn.server.replication;

import dev.tarn.log.MarkRecords;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.store.stream.StoredMarks;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Judges feeds' writes for a {@link StreamWriter}, under its lock. Each mark that moves becomes an entry, and now and then
 * an entry has them all. So a follower pays nothing until it leads, and then reads back only to the last of those.
 */
final class MarkKeeper {
    private static final int LEAST_RECORDS_PER_SUMMARY = 1_024;
    private static final int RECORDS_PER_SUMMED_MARK = 8;

    private final StreamStore store;
    private MarkTable table = new MarkTable();
    /** The table has judged exactly the records below this offset, or else it is -1. */
    private long judgedBelow = -1;

    private long summedBelow;
    /** From the log, for a store that hasn't come as far as the note. */
    private volatile @Nullable Marks fetchedNote;

    MarkKeeper(StreamStore store) {
        this.store = store;
    }

    void useNote(Marks note) {
        fetchedNote = note;
    }

    /** A chunk begins. The one before may have come from a peer, or may never have been stored. */
    Judge judge(StreamChunkBuilder chunk, RecordScreen screen) {
        boolean loaded = judgedBelow == store.state().position();
        judgedBelow = -1;
        return new Judge(chunk, screen, loaded);
    }

    /** The marks below an offset that the store has reached. Empty if that takes the log's note, or a newer control state. */
    Optional<MarkTable> below(long end, Dataset dataset, int partition) {
        StreamState state = store.state();
        MarkTable found = new MarkTable();
        boolean[] whole = {false};
        for (long to = end, span = LEAST_RECORDS_PER_SUMMARY; to > state.trim() && !whole[0]; to -= span, span *= 2) {
            StoredMarks.COUNTED.read(store, Math.max(state.trim(), to - span), to, marks -> {
                found.add(marks);
                whole[0] |= marks.hasBelow();
            });
        }
        if (whole[0] || state.trim() == 0) {
            return Optional.of(found);
        }
        long trim = dataset.getTrim(partition);
        if (trim < state.trim() || trim > end) {
            return Optional.empty();
        }
        long offset = FeedRules.noteOffset(dataset, partition);
        return offset == 0 ? Optional.of(found) : note(offset, trim).map(found::add);
    }

    private Optional<Marks> note(long offset, long trim) {
        if (offset >= store.state().position()) {
            return Optional.ofNullable(fetchedNote).filter(note -> note.getBelow() == trim);
        }
        List<Marks> stored = new ArrayList<>();
        StoredMarks.NOTED.read(store, offset, offset + 1, stored::add);
        return stored.stream()
                .filter(note -> note.getBelow() == trim)
                .findAny()
                .or(() -> Optional.of(MarkRecords.lost(trim)));
    }

    /** For the records of one chunk. */
    final class Judge {
        private final StreamChunkBuilder chunk;
        private final RecordScreen screen;
        private boolean loaded;

        private Judge(StreamChunkBuilder chunk, RecordScreen screen, boolean loaded) {
            this.chunk = chunk;
            this.screen = screen;
            this.loaded = loaded;
        }

        boolean canJudge(StreamRecord record) {
            if (!loaded && record.getMarksCount() + record.getLostMarksCount() > 0) {
                below(store.state().position(), screen.dataset(), screen.partition())
                        .ifPresent(found -> {
                            table = found;
                            summedBelow = 0;
                            loaded = true;
                        });
                return loaded;
            }
            return true;
        }

        /** Whether the record's write, if it has one, may count. */
        boolean admit(StreamRecord record, long offset) {
            if (record.hasNotedMarks()) {
                StoredMarks.NOTED.add(chunk, offset, record.getNotedMarks());
            }
            if (record.getMarksCount() + record.getLostMarksCount() == 0) {
                return true;
            }
            if (!canJudge(record)) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The replica lacks its feeds' marks");
            }
            Marks.Builder moved = Marks.newBuilder();
            if (record.getLostMarksCount() > 0) {
                table.add(moved.addAllLost(record.getLostMarksList()).build());
            }

            for (Mark mark : record.getMarksList()) {
                if (mark.hasMarksFrom()) {
                    moved.mergeFrom(table.takeOver(mark));
                } else if (!Generations.outdates(screen.dataset(), mark, offset) && table.admit(mark)) {
                    moved.addMarks(mark.toBuilder().clearPrevious());
                }
            }
            if (moved.getMarksCount() + moved.getLostCount() == 0) {
                return false;
            }
            boolean sums =
                    offset - summedBelow >= Math.max(LEAST_RECORDS_PER_SUMMARY, RECORDS_PER_SUMMED_MARK * table.size());
            summedBelow = sums ? offset + 1 : summedBelow;
            StoredMarks.COUNTED.add(chunk, offset, sums ? table.toMarks(offset + 1) : moved.build());
            return true;
        }

        /** For a write that it has admitted. */
        List<Long> lostCopies(StreamRecord write) {
            return write.getMarksCount() == 0 ? List.of() : table.lostCopies(write.getMarks(0));
        }

        void stored(long position) {
            judgedBelow = loaded ? position : -1;
        }
    }
}
